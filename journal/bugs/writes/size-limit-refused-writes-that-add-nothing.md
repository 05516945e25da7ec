# A size limit refused writes that add nothing

**Found by** an independent, model-run test of clients. Release 0.4.0 has it too.

**How it showed.** At `max_collection_payload_size_bytes`, `clear_payload` and `update_vectors` got 400 with the advice to delete data. At `max_points_count`, so did
an upsert with `update_only`.

**Cause.** The estimate of a write's growth counted the two bytes of an empty payload, and every point of a conditional upsert as new.

**Fix.** These count as no payload and no point.

**Test.** `test_full_collection_accepts_writes_that_add_nothing`.
