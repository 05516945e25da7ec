# Saving or loading a text index needed five times its memory

**Found by** independent, model-run tests of extreme requests and of storage.

**Symptom.** A node of 1 GiB built a text index in 450 MiB, and was killed by its checkpoint, after every start. Another, of 720 MiB,
acknowledged its writes at 376 MiB, and was killed by the idle checkpoint.

**Cause.** A field file was limited to 262,144 rows, whatever their terms. The writer collected all terms and then their encoding. The
loader held the file, its terms and a sorted copy. All replicas did so at once.

**Fix.** A row counts once for every four terms, so a file has at most about a million terms, or 20 MB. Rows are encoded from an iterator
and decoded in batches, under the node's [working memory](../../decisions/node-wide-working-memory.md). The two nodes now peak at 494 and 372 MiB.

Cutting files by terms alone would have caused a new bug. The merge policy judges a file by its rows, so it would have taken every
full file for a small one, and rewritten the index at each checkpoint. It now uses the same weights.

**Cost.** A large text index has more files. Their format is unchanged. A larger file of an earlier release is still read whole, beside its index,
but one at a time.

**Tests.** `field_files_are_limited_by_their_terms_and_stay_unmerged_after_a_restart` fails without the fix.
`field_file_without_a_limit_on_terms_is_loaded` covers the batches.
