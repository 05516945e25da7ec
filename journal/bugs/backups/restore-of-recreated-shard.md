# Restoring a lost shard succeeded and restored nothing

**Found by** an independent, model-run test of backups.

**Symptom.** `recover shard` had recreated a shard empty. A restore of that shard from a backup returned 200, and the shard stayed empty.

**Cause.** A snapshot with the collection's own id was always taken as a seed for one more replica of the live group.

**Fix.** The request compares the members in the snapshot's checkpoint with the shard's founders. Replica ids only rise,
so a snapshot whose members are all older is from a replaced group. The shard then takes the contents, or the request
gets 400 if the shard has been written. Emptiness alone would not do, because a live shard can be empty after deletions.

A first version read the manifest for every seed, and hung `stalled_seed_is_abandoned`. It is now read only if the map
leaves a replacement possible.

**Test.** `shard_that_was_recreated_empty_takes_the_contents_of_its_backup`, which failed before the fix.

**Cost.** Seeding a shard that was restored, or founded with one replica, fails if the snapshot's manifest is unreadable.

**Superseded** by [snapshot-hashes.md](../../decisions/snapshot-hashes.md).
