# Full disks

## Problem

A node wrote until the last byte was used. A deletion is itself a log entry, and compaction writes before
it frees, so nothing could free space from there. Followers refused all commands, so one uncommitted
upsert also blocked every deletion behind it.

## Options

They were compared by reasoning; only the chosen one was built.

- **A large reserve file alone.** It must hold a compaction, so every node of a development cluster
  writes hundreds of MB at its start. Once it is deleted, upserts consume it.
- **Followers refuse upserts below a threshold.** The log is ordered, so they refuse later deletions too.
- **The leader checks its own disk.** A leader with a large disk fills both followers.
- **The leader checks a quorum (chosen).** Followers report a `SpaceLevel` with each acknowledgement. An
  upsert is appended only if a live quorum is above the reserve, so every appended entry can commit. A
  follower that is nearly full and not needed receives no more data, and keeps room for the metadata log.

A 4 MiB reserve file covers the case that thresholds cannot: another program takes all free space.

## Compaction

The last checkpoint references the inputs of a compaction. Without further writes no checkpoint follows,
so compacting on a full disk would only consume space. Below the reserve, a replica therefore alternates
between one compaction and one checkpoint.

## What the first version got wrong

Both were found by the simulation tests.

- Compaction was throttled by the polled level. When the level returned to sufficient, compaction used
  all free space before the next poll, and the checkpoint that frees its inputs never fit again.
  Compaction now measures the space before each file.
- Single-point deletions take one 4 KiB block each, and the WAL grew into the released reserve file until
  no checkpoint fit. The WAL now purges eagerly when space is low, and adds no file to the last 2 MiB.
