# One large deferred row made an idle node refuse requests on its field

**Found by** an independent, model-run test of the [deferral of index terms](index-terms-exhausted-memory.md).

**Symptom.** A node of 1 GiB held 42 points of a million integers each, and deferred the terms of some. A count, a query and a
`set_payload` whose filter matched only a small point got 429, and so did `order_by`.

**Cause.** A deferred row is a possible match of every condition on its field. Reading it reserved a tree of its whole payload, here
170 MB. A request gets 28% of the available memory, and the terms had left too little: 117 to 165 MB.

**Options.** More headroom would only move the threshold, since a tree can take 40 times the memory of its text. Evaluating every filter
on the text would parse a payload once per condition.

**Fix.** `order_by` and facets read the elements at their path from the text, one at a time. A filter does so if the tree would take
over an eighth of the available memory. Both forms share the code of the predicates. Such a read reserves three times the size of the
payload, here 21 MB.

**Result.** All four requests succeed in 3 of 3 runs. In a debug build on a loaded machine, the count takes 2 s and `order_by` 4 to 5 s.

**Cost.** Without a tree, each condition parses the payload again. That also affects trees of 12.5 to 28% of the available memory, which
used to fit.

**Limits.** A payload that exceeds a third of the limit of a request is still refused. Formulas, groups, payload selectors and
`update_filter` still reserve a tree, for the points that they return, rank or write.

**Tests.** `reads_of_a_large_array_need_no_tree` was refused for 132 MB before the fix. `crates/model/tests/filters.rs` and
`indexes_never_contradict_the_reference` now compare both forms on each of their filters.
`text_matches_the_filters_of_its_tree` and `elements_have_the_terms_of_their_tree` do so on random payloads with escapes, JSON syntax in
strings, and malformed coordinates.
