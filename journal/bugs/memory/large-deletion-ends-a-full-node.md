# A large deletion ends a full node (open)

**Found by** an independent, model-run test on real processes.

**How it shows.** A node whose points have an indexed array of 30 values answers 507 with the advice to delete points. One request for every tenth id then ended it in 5 of 5 runs, with
384 MiB, 512 MiB and 1 GiB. With 384 MiB, its replay ended both restarts. The same deletion passes by filter, or in requests of 100 ids.

**The upserts alone can end the node too,** at 384 MiB and 165,000 to 326,000 points, and more often since the superseded views are charged:

| Build | Runs that the upserts ended |
| --- | --- |
| 0.4.0 | 2 of 3 |
| Two builds before "Charge superseded views, empty replicas, send queues and copied indexes" | 1 of 13 |
| Four builds after it | 8 of 15 |

The machine was busy, and fixes of backups landed between those builds too. The cause is not traced. The requests of 100 ids also ended the node in 2 of the 20 runs that reached them.

**Cause, by reading.** The published view keeps the old index while the entry copies nearly all of its leaves, and deletions have no memory admission.

**No fix has been tried.** With three replicas, all would apply the same entry; that was not run.

**Test.** `memory/large_deletion_on_full_node`, an expected failure.
