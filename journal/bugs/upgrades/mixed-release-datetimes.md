# Shards read datetimes by different rules in cluster version 1

**Found by** a model-run check of the promises; see finding 18 of [promise-check.md](../../decisions/promise-check.md).

**Symptom.** Beside nodes of 0.1.0, and after a downgrade, a range matched `2024-03-01 12:00:00 UTC` on some shards only.

**Cause.** A new node wrote the timestamps of such values into files of version 1, and 0.1.0 trusted them. It did so because
a timestamp does not show its form. `order_by` had the same kind of fault: it included the new values on new nodes only.

**Fix.** For a row with values of both kinds, the index remembers the keys that 0.1.0 reads. In cluster version 1, files
and `order_by` have exactly those. No format changed. A formula is evaluated on one node, so it always had one rule.

**Limits.** Files that 0.2.0 wrote in cluster version 1 keep their timestamps until they are rewritten. This release does
not trust them, but 0.1.0 does. An `order_by` can use both rules in the moment in which the nodes learn of version 2.

**Tests.** `reads_do_not_depend_on_the_progress_of_the_conversion` ordered 75 datetimes instead of 45 before.
`a_row_of_version_1_has_exactly_the_timestamps_that_release_0_1_0_reads` covers the files. In a rolling upgrade
and downgrade of three real nodes, a count had risen from 100 to 300. It now stays at 100.
