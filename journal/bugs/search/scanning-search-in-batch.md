# A scanning search delayed the searches of other clients

**Found by** an independent, model-run test of reads.

**Symptom.** Beside `match.value` on a field with a text index, 1% of the unfiltered searches on 24 nodes exceeded a timeout of 1 s.

**Cause.** A filter joined a batch if its field had any index, and a batch ends with its slowest search.

**Fix.** The index's type must decide the predicate. The map shows no unfinished index, so a node also fails a batch in which one
search tests over 1,024 payloads, and its searches then run alone.

**Cost.** While such a field is being indexed, the other searches of those batches run twice.

**Test.** `filter_is_indexed_only_if_the_index_type_decides_it`.
