# A restore of many shards ended its node repeatedly

**Found by** an independent, model-run test of backups.

**Symptom.** A node of 1 GiB was killed 12 times while it restored 128 shards of 10 MiB. Each start resumed the restore.

**Cause.** All replicas of a restore downloaded at once, each with about 20 MiB of buffers. Transfers and reinstalls have limits; restores had none.

**Fix.** A node downloads as many as fit in an eighth of its memory. The permits of reinstalls were not reused, because a slow backup
store would then delay repairs.

**Cost.** On a node with little memory, a restore can wait for another one.

**Test.** `node_with_little_memory_downloads_few_shards_at_a_time` fails without the fix.
