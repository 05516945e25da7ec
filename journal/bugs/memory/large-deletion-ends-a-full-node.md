# A large deletion, or the upserts before it, ended a full node (open in part)

**Found by** an independent, model-run test on real processes.

**How it showed.** A node whose points have an indexed array of 30 values answered 507 with the advice to delete points. One request for every tenth id then ended it in 5 of 5 runs, with
384 MiB, 512 MiB and 1 GiB. With 384 MiB, its replay ended both restarts. The upserts alone ended that node too:

| Build | Runs that the upserts ended |
| --- | --- |
| 0.4.0 | 2 of 3 |
| Two builds before "Charge superseded views, empty replicas, send queues and copied indexes" | 1 of 13 |
| Four builds after it | 8 of 15 |

**Causes.** The cgroup's memory was sampled beside the account and the page faults of each thread. No cause is from that commit, and the rise after it was not explained.

| Cause | Size on 384 MiB | Fix |
| --- | --- | --- |
| Each write copied nearly all leaves of the index. The node reached its shortage at a charge of 130 of 209 MiB, and stayed there | 90 MiB | [Patched leaves](../../decisions/leaf-patches.md) |
| A merge of vector postings had no limit below 2 million rows, and its estimate omitted the builder's 120 bytes per row | 45 MiB, estimated at 20 | A merge takes the memory above a shortage, or else its guaranteed share. During a long write, a larger segment keeps its garbage |
| A checkpoint's file had no limit below 262,144 rows, and the same error | 40 MiB | The same limit |
| A measurement of the recall scans all codes without a charge. The script's nearly collinear vectors all stay candidates | Up to 40 MiB | It ends at a shortage, and is repeated later |

A shortage leaves 60 MiB. So any two of the last three ended the node, or one of them beside a write. A training starts when the load slows down, and all three follow it.

**Result.** The script passed 20 of 20 runs of a debug build, six nodes at a time on a saturated machine. In six traced runs the load peaked at 308 to 328 MiB, and a deletion
of every second point or of all at 341 to 358 MiB. With keywords, with 16 shards and with 512 MiB, one or two runs each of earlier states of the fix survived. Of 12 starts on data that had ended the unfixed build, 11 survived. The other preceded the
fix of the reclaimer's lag.

**Cost.** A node near a shortage has more segments and index files, and checks its recall later. Their effect on searches was not measured. No format changed.

**Limits.** A start replays its log without waiting for memory. On the data of an earlier build, starts peaked at up to 371 MiB. The recall's search is still not charged.

**Tests.** `scattered_writes_on_a_full_node_copy_little_of_the_index_that_a_view_keeps`, `merges_and_index_files_stay_within_the_available_memory`,
`patched_snapshots_match_reference_set` and `memory/large_deletion_on_full_node.py`. The end of a measurement and the postponed garbage have no test of their own.

**Still open.** An independent, model-run test of the fix ended full nodes with five indexes by a deletion of a tenth of the points, after updates and beside two readers: 2 of 2 runs at 256 MiB and at 384 MiB,
and 1 of 1 at 512 MiB. Up to five restarts in a row died in the replay. Requests of up to 1,000 points did not, and its 24,681 checked reads were right. The unfixed build died earlier.
The cause was not profiled; the suspects are the arrays that a scattered write still copies, and the replay. No further fix was tried.
`memory/large_update_and_deletion_on_full_node.py` showed it in 3 of 3 runs. Without its readers and its repeated rounds, it did not.
