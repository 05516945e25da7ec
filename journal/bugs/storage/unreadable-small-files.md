# An unreadable codebook or stamp file kept a node from starting

**Found by** an independent, model-run test of storage.

**Symptom.** Every start exited, for a codebook with only `Input/output error`.

**Cause.** Both loaders returned the error, although the node starts if either file is missing.

**Fix.** A codebook that is unreadable for 2 s is deleted, and fetched or trained again. A `wal-stamps` that is corrupt, or
unreadable for 10 s, counts as missing.

**Cost.** Without its stamps, the start counts as a reboot, and the node has forgotten the log positions of its peers.

**Test.** `node_starts_with_an_unreadable_codebook_or_stamp_file` fails without the fix.
