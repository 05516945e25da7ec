# Repairing corrupt files

## Problem

Checksums detected corruption, but nothing repaired it. A corrupt record made a compaction retry forever
and stopped the node in the apply loop, again after every restart. Unread data was never verified.

## Options

They were compared by reasoning; only the chosen ones were built.

| Option | Cost for one flipped bit | Verdict |
| --- | --- | --- |
| Rebuild the replica under a new id | The whole shard over the network, and a spare node | Impossible with three replicas on three nodes |
| Stage a checkpoint and reuse intact files | Reads the whole local replica; the apply loop may wait that long | Fallback |
| Download the file and rename it | One file; open handles keep the corrupt inode | Needs a restart of the replica |
| Overwrite the chunk in place | One chunk (1 MiB) over the network | First choice |

Overwriting an immutable file is safe because the new bytes are verified against the descriptor first,
and a torn write damages only a chunk that was already corrupt. It also repairs a file that has a
different corrupt chunk on every replica. The fallback is necessary because replicas take checkpoints at
different indexes, so their row files and newest record files differ.

Every failed read already built its error in one function, `StoredFile::report_error`. That function now
marks the file as a suspect, so no reader needs to know about repairs. A suspect is verified before it is
changed, so a transient read error normally causes no write.

The apply loop cannot skip an entry, so it retries. A leader that waits for a second hands over through
the existing stall detection.

## Scrub schedule

A cursor in memory never reaches the last files on a node that restarts more often than the interval,
and a stored cursor is another file format. Instead, a file's content hash gives its time within the
interval. A file that is due while the node is down waits for the next interval.

## Corrupt WAL

Truncating at the damage would forget votes and acknowledged entries. The node takes the path of an old
disk instead: a new incarnation. That cannot be undone, and it needed `--rejoin-if-wal-corrupt` at first, so one bad
sector beside two intact replicas needed an operator. These rules for a default were compared by reasoning:

| Rule | Verdict |
| --- | --- |
| Always rejoin, and let the join's own check refuse | The node has given up its id by then, although its log might be repairable. |
| The local map shows a majority without the node | The map may predate a collection with two replicas, and two corrupt nodes each count the other. |
| **The current map, and a report from each counted replica (chosen)** | A corrupt, dead or unconfirmed replica does not count. The read of the map proves the metadata quorum. |
| Wait for that evidence without a timeout | The node answers heartbeats meanwhile, so no other node would take its replicas. It exits after 30 s. |

The independent check found a circular wait in the chosen rule. After a power loss on all nodes, the intact replicas
waited for the corrupt node's report, and it waited for them. A peer that waits only for this node now counts. If all
other metadata voters are such peers, the newest of their maps replaces the current one, and the join checks again.

By reading, three nodes with disks more than half full could never finish: the files in `outdated/`
waited for the rebuild, which waited for their space. They are now deleted in that case, provided that each affected
shard has an operational majority. The first version looked only for a placement problem, and missed a rebuild that the
controller had started although it did not fit; the simulated test found that.

The start verifies every batch, so an opening replica meets only later damage. Its votes are in memory by then, and a
peer's checkpoint replaces the entries. A file that stays unreadable for 10 s at the start counts as corrupt.

## What the scrub missed

A check on real processes once failed to see a repair, and its script was lost. A new script used three
nodes, 12,000 points and `--scrub-interval 1s`. It damaged each of 7 kinds of file in 6 ways: an inverted
first, middle or last byte, truncation, extension and deletion. In two runs, 72 of 84 cases were repaired.

- The other 12 were the manifest, which the scrub did not read. An idle replica never rewrites it, so an only
  copy was lost at the next restart, although all its content was in memory. A bad manifest now makes a
  checkpoint due. Rewriting it directly would race with a checkpoint.
- One vector file took 5.5 s instead of at most 1.1 s, because the scrub read only the files of the last
  checkpoint. It now also reads the record files that were written since.

Either could explain the lost script's failure.

## Derived files

Point, field and posting files are encoded from memory, so a checkpoint now rewrites the suspect ones. Before,
a corrupt one that no peer had caused a reinstall, or was never repaired in an only copy.

At open, an unreadable posting file leaves its rows unindexed: at most 262,144, which searches scan exactly
until they are encoded again. An unreadable field file drops that field's index, because a partial one would
give wrong results. Both used to keep the replica from opening.

## Not done

A sole node with a corrupt WAL could continue from its last checkpoints.
