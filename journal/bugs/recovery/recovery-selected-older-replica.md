# A shard recovery selected an older former replica

**Found by** an independent, model-run test of the recovery from former replicas.

**How it showed.** `recover shard` restored 100 of 199 points and a deleted one, although a running node had a former replica with every write.

**Cause.** The candidates were ranked by the index of their checkpoint, although the recovery also replays their logs.

**Fix.** They are ranked by their last log index. A former leader with a long uncommitted tail can still outrank a later replica, since an exported
log without entries has no term to compare.

**Test.** `recovery_continues_from_the_former_replica_with_the_longest_log`.
