# One `order_by` scroll over an array field ended the node

**Found by** an independent, model-run test of clients. A node of 1 GiB held 80,000 points with 200 indexed integers each.
One scroll with `order_by`, `limit` 10 and a selective unindexed filter made the kernel kill it.

**Cause.** Each round of the traversal reserved one entry per row, and created one per value. The range of a round grew by a
factor of 4 without a bound, and included all ties of its last rank. Each entry also read its row's payload again.

**Fix.** A round selects at most 65,536 entries after the last tested one, so it can end within a run of ties. It reserves them
first, and its cost estimate counts values. Rows that their payloads rejected are skipped in later rounds. The matches, and the heap of
a field whose index is incomplete, are reserved as they grow.

| Rejected option | Reason |
| --- | --- |
| Reserve one entry per value | The scroll above needs 900 MB for 10 results, and would get 422. |
| Beyond the bound, verify all rows once and sort the matches | A filter that matches 1 row in 10,000 would read all payloads instead of 100,000. |

**Test.** `order_by_an_array_field_stays_within_the_budget` in `crates/query/tests/reference/isolation.rs` counts the allocations of 5
reads, and compares their results with the expected order. Before the fix, they peaked at 139 MB under a budget of 64 MiB.

**Cost.** Each round enumerates the ties of its first rank again. That matters only if an unindexed filter rejects most rows of a long run of
ties. It was not measured.
