# The last pass of an index build made writes wait for the disk

**Found by** a model's search of the code for permits that are held across I/O.

**Symptom.** With a disk latency of 5 s, a write of the shard completed only after the payload index did.

**Cause.** The last pass held `field_index_permit`, which writes need, while it read the payloads that had changed last.

**Fix.** The pass keeps the permit only if all those payloads are buffered. Otherwise it releases the permit, indexes
them and tries again, so a build can take more passes. The fix was written for the work in `not-shipped/`.

**Test.** `writes_do_not_wait_for_the_last_payload_read_of_a_field_index` fails without it.
