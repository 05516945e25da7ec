# A shard restore succeeded without its points after all replicas had returned to old disks

**Found by** an independent, model-run check of the fix in [restore-after-survivor-recovery.md](restore-after-survivor-recovery.md).

**Symptom.** Three nodes started from disk images. The restore of a later backup of 1,000 points returned 200, and left 100.

**Cause.** A shard with all of its three founders counted as complete. Only the log of an only replica was compared with the snapshot.

**Fix.** From cluster version 3, some replica must have committed the snapshot's last index. The term is not compared for several
replicas: logs purge it at their next checkpoint after an election, so most snapshots would be refused.

A first version required the manifest, and failed `stalled_seed_is_abandoned`. If it is unreadable, such a shard still counts as complete.

**Test.** `removals/restore_on_old_disks.py`.

**Cost.** Each such restore first reads the snapshot's manifest and a replica's log summary. A stalled snapshot delays it by 120 s.

**Remaining.** Old disks that have since accepted as many entries as they lost are not detected, nor are old disks beside an unreadable manifest.
Each election adds an entry too, so one more restart can suffice: `removals/restore_on_old_disks_after_election.py`.
Not tried: comparing the term whenever a log still has it.

**Superseded** by [snapshot-hashes.md](../../decisions/snapshot-hashes.md).
