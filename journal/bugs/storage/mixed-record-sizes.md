# With mixed record sizes, compaction filled the disk or freed nothing

**Found by** an independent, model-run test of storage, and a review.

**Symptom.** A planned file exceeded the free space, and the node filled its disk every 5 s. Deleting a few large records freed nothing.

**Cause.** The layout estimated sizes from a mean that included dead records, and counted garbage only by records.

**Fix.** It tracks the live bytes of each extent, and also collects one in which a third of the bytes are dead. A compaction starts
only if its output fits. Cuts keep the old estimate, up to twice the live size: nodes that cut differently during a rolling upgrade
would stop sharing their later files.

**Cost.** A length lookup per removed record, and per record at the start. An oversized file of an earlier release is not split.

**Test.** `dead_small_records_do_not_make_large_ones_fit_in_one_file`, `deletion_of_few_large_records_frees_their_bytes` and
`compaction_starts_only_if_its_output_fits` fail without the fix.
