# A shard logs the hashes of its snapshots

## Problem

A restore into a live shard only seeds a replica, so its status 200 claims that the shard has the snapshot's writes. Three
successive fixes inferred that from replica ids and log positions, and the inference failed in both directions:

- On old disks, one more election reached the snapshot's index. The restore returned 200 and left 100 of 1,000 points.
- An unreadable manifest skipped the check.
- A shard that had lost nothing refused its own snapshot after a move, a dropped replica or the restart of an only replica.

## Options

Only the last two were built, and none was timed.

| Option | Result |
| --- | --- |
| Also compare the term | Old disks and survivors reuse terms, and logs purge them. |
| A random id for each term | It needs no list of snapshots, but changes Raft's first entry of a term, grows with elections, and requires the manifest. |
| Accept a subset of the live files | A lost deletion passes, because the snapshot merely lacks that file. Merges also replace small files. |
| Keep the latest hashes only | Frequent snapshots would displace the hash of an existing backup. |
| Keep each hash while its snapshot or backup exists | Chosen. |
| Compare the id of the last request | Chosen for snapshots without a hash. |

## Decision

The capturing replica commits the manifest's hash, and then checks that it has applied that entry itself. Without that check,
a capture could succeed although a concurrent recovery had put its hash into another log. The snapshot's index has the
hash, so the proof reads no manifest, and a stalled seed no longer waits 120 s for one.

Every 5 minutes, a leader with more than 256 names lists the map's snapshots and the store's backups, and removes all but the
latest 256 deleted names. Those stay for downloaded archives. By its encoding, each name adds 70 to 105 bytes to every manifest.

An earlier snapshot contains the deduplication table, and so the id and the index of its last request. That id contains a process
id, which old disks do not repeat. A replica looks for it in its log and in its checkpoint's table. Identical files of points
also suffice. The request for a proof stores nothing, so it is sent to upgraded peers in cluster version 3 too.

**Tests.** `snapshots/history.rs`, `only_replica_that_reuses_the_log_id_of_its_backup_refuses_the_restore`.

## Cost

A capture commits one entry per shard. A snapshot without a hash is refused once the coordinator of its last write has written to
the shard again and all replicas have purged that entry. A comparison of every point could prove more of those, and was not built.
A restored shard starts without hashes, so after a write and a checkpoint it refuses the snapshot from which it was restored.
