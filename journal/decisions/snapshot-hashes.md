# A shard logs the hashes of its snapshots

## Problem

A restore into a live shard only seeds a replica, so its status 200 claims that the shard has the snapshot's writes. Three
successive fixes inferred that from replica ids and log positions, and the inference failed in both directions:

- On old disks, one more election reached the snapshot's index. The restore returned 200 and left 100 of 1,000 points.
- An unreadable manifest skipped the check.
- A shard that had lost nothing refused its own snapshot after a move, a dropped replica or the restart of an only replica.

## Options

Only the chosen ones were built, and none was timed.

| Option | Result |
| --- | --- |
| Also compare the term | Old disks and survivors reuse terms, and logs purge them. |
| A random id for each term | It needs no list of snapshots, but changes Raft's first entry of a term, grows with elections, and requires the manifest. |
| Accept a subset of the live files | A lost deletion passes, because the snapshot merely lacks that file. Merges also replace small files. |
| Keep the latest hashes only | Frequent snapshots would displace the hash of an existing backup. |
| Keep each hash while its snapshot or backup exists | Chosen. |
| Compare the id of the last request | Chosen for snapshots without a hash, but insufficient alone: one write and one checkpoint made a shard refuse what 0.3.0 accepted. |
| Require identical files of points | Built and removed. Any write defeats it. |
| Keep the rule of 0.3.0 for snapshots without a hash | It returns 200 on old disks. |
| Accept every point whose version is later than the snapshot | A payload update or a vector update copies the rest of a point, and so hides a lost write. |
| Take an equal record at an equal index as proof of the log before it | Built, and wrong. A client that repeats one write, such as a heartbeat, hid a lost insertion. With a lost deletion and a later vector update, 3 of 122 random histories on real processes returned 200. |
| Keep the sessions that an upgrade ends | Chosen. |
| Compare all points by their records | Chosen, for states that no lost write explains. |

## Decision

The capturing replica commits the manifest's hash, and then checks that it has applied that entry itself. Without that check,
a capture could succeed although a concurrent recovery had put its hash into another log. The snapshot's index has the
hash, so the proof reads no manifest, and a stalled seed no longer waits 120 s for one.

Every 5 minutes, a leader with more than 256 names lists the map's snapshots and the store's backups, and removes all but the
latest 256 deleted names. Those stay for downloaded archives. By its encoding, each name adds 70 to 105 bytes to every manifest.

A restored group starts with the hash of its source.

### Snapshots without a hash

1. **The holder.** A published snapshot is read from the disk of the replica that wrote it. If that replica is still a voter, its disk is not older.
2. **The last request.** The deduplication table has its id and index. The id contains a process id, which old disks do not repeat.
3. **A running member.** If one process has a session in both tables, and a request after the snapshot's index, its node had no old disk and
   would have rejected those of the others. The shard must keep a majority of the snapshot's voters, which excludes a lossy recovery.
4. **The records.** Each change of a point appends a payload record, and all replicas assign the same sequences. So each live record whose
   sequence the snapshot had allocated must be the same there: same point, version, length and checksum. Two sums of hashes compare
   them, with bitmaps and one point file in memory. Each other point of the snapshot must still exist with the same payload, and only a
   schema's only vector may differ. New points count only if the snapshot has one record per point, and so no deletion.

The restart for an upgrade replaces a node's session, and with it the evidence for 2 and 3. So a replica keeps the last request of the first
two sessions that it sees replaced for each node: in memory at cluster version 3, and in its checkpoints from version 4.

Upgraded replicas answer a request for the hash and for 1 to 3. A peer of 0.3.0 is not asked, and any failure counts as no proof. The
coordinator then captures the shard, with requests that 0.3.0 serves, and checks 2 to 4 itself. At first it refused the restore if all
replicas ran 0.3.0.

**Tests.** `snapshots/history.rs`, `removals/upgrade_refuses_seeding.py`, `only_replica_that_reuses_the_log_id_of_its_backup_refuses_the_restore`.

## Cost

A capture commits one entry per shard. A comparison of records forces a checkpoint, and reads the point files and footers of both sides.

## What remains

- Without 1 to 3, a shard refuses a backup after a deletion or a change of a payload, and after an insertion if it had any overwrite before.
  An old disk that lost a write can have the same files, and 0.3.0 accepted both states. This affects a backup from before the last
  restart on 0.3.0, and a shard whose writes were coordinated only by nodes without a replica. `backups/written_shard_refuses_old_backup.py` shows it.
  Accepting that state would answer 200 for the old disk too, so the refusal stays.
- The third proof relies on G8, so `--assume-current-disk` on a majority of old disks defeats it.

### An attempt to do without the third proof

Removing it ends that wrong status 200. It was tried, and 2 of the 13 tests in `snapshots/history.rs` then failed: a shard that has lost nothing refused a backup of cluster
version 3 once its points had been overwritten, and after an upgrade followed by any writes. So most written shards would refuse their backups from 0.3.0. The proof was kept, since it errs only after a majority of the disks was
rolled back under the flag, which has then already lost the writes.

Refusing it only while the flag is set was not built: the forked log outlasts the process that had the flag, and 0.3.0 records no such start. The states of the two
cases can be equal, because a later overwrite hides whether the shard ever had the snapshot's version of a point.
