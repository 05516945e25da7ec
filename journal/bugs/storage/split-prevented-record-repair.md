# After a split, replicas could not repair each other's records

**Found by** an independent, model-run test on real processes.

**How it showed.** Each replica of a new shard had corrupt records, of different points. The shard stayed `degraded`, and an update of those points blocked it.

**Cause.** Each node forks its child at its own log index, so the replicas share no later file and number their records differently. The last resort of the
repair asked for a record by its sequence.

**Fix.** From cluster version 5, it also asks by point id and vector name. The length and the checksum in the local file confirm the answer. A search by
checksum alone needs no new message, but among a million records of one size, one in 4,000 requests would match a wrong one.

**Cost.** One scan of the rows for each attempt to rewrite a corrupt file.

**Limit.** A peer that has overwritten the point cannot supply the old record. The replica then copies the checkpoint of that peer, once it is repaired.
Below version 5 the corrupt files are kept, as before.

**Test.** `children_of_different_checkpoints_repair_each_other_by_records`.
