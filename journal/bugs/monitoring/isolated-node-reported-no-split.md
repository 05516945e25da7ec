# An isolated node reported a running split as completed

**Found by** an independent, model-run test of splits.

**How it showed.** `GET /collections/{name}/split` returned `null` through a node without a metadata quorum, while the others said `preparing`.

**Cause.** `find_in_recent_map` repeats a read linearizably only if its closure fails, and the absence of a split was no failure.

**Fix.** An answer other than a running split needs the current map. The three other callers of that function return only things that exist.

**Test.** `isolated_node_does_not_report_a_running_split_as_ended`.
