# A complete backup shared objects whose damage no read had recorded

**Found by** an independent, model-run test of the [damage markers](backup-reused-damaged-object.md). It corrupted the files
and the plan of an increment. The verification failed, the next backup was `complete`, and its restore failed.

**Cause.** A backup trusted each shared object that had the right size and no marker. A plan that cannot be decoded names no
object to mark. Damage that nothing had read had the same effect.

**Fix.** Before a backup completes, the holder of each shard reads the shared objects and compares their BLAKE3 hashes. It
uploads a damaged one to the same key and reads it again, which also repairs the earlier backups. If that fails, it writes a
marker, so the next backup uses new keys. Below cluster version 3, the coordinating node does these reads.

**Failed attempt.** Marking all uploaders after a decoding error was reverted, because it took the plan of a newer release
for a corrupt one. It also left unread damage unknown.

**Tests.** `backup_repairs_shared_objects_whose_damage_is_unrecorded` and `backup_after_one_with_a_corrupt_plan_is_restorable`.
Both failed before the fix.

**Cost.** An increment reads all its shared bytes from the store, so its duration and its download fees grow with the
collection. That was not measured. It reads nothing more from the nodes' disks. One new peer request.
