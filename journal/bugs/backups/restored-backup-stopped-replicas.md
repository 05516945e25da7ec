# A restored backup made its replicas panic at every start

**Found by** an independent, model-run test of suspected bugs. It changed five bytes of a payload in the store so that the
CRC-32 stayed equal. The restore succeeded, and one update of that point ended all three nodes, also after restarts.

**Cause.** A restore verified only the CRC-32 of each chunk, and only uploads had their records parsed.

**Fix.** A download from the store verifies the BLAKE3 hash, also in a rebuild, which then takes that file from a replica.
A forger can recompute the hashes, so each replica also parses all records before it reports its install. Large payloads
now reserve the memory for that parse, also in uploads.

**Tests.** `invalid_payload_in_a_backup_aborts_its_restore` and `damage_that_preserves_the_chunk_checksums_aborts_a_restore`
failed before the fix. `upload_is_refused_without_the_memory_to_parse_a_payload` was written after it.

**Cost.** Each replica of a restored backup reads its records once more. That was not measured. Nodes of earlier releases
validate nothing.
