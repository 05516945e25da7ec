# A split by a large factor ended all nodes of its shard

**Found by** an independent, model-run test.

**Symptom.** A split of 400,000 points into 32 shards killed three nodes of 512 MiB within 2 s of each other, and again after each restart.

**Cause.** A child keeps its arrays at the size of its whole parent, but the estimate counted only live rows. So every further child seemed to fit.
Each child could also hold an uncharged backlog of 1/8 of the memory, and a child of a decided split reserved nothing.

**Fix.**

- The estimate includes vacant rows: 16 bytes, 12 per log and 8 per field index. This also covers deleted points.
- A child reserves the estimate of its running parent, instead of the lower one from the files. A failure cancels an undecided split, as does exhausted memory.
- After the decision, a child is charged regardless of the limit, and waits only while the measured memory is less than its size.
- The backlogs of all children share `MemoryConsumer::SplitBacklogs`.

Renumbering a child's rows would remove the waste, but all postings, columns and index files refer to rows.

**Cost.** A split by 2 needs 2.6 times the memory of its shard within 42/64, so a node with one shard can split up to 16/64 of points, instead of about 20/64.
A deletion frees about 80% of a small point at once, instead of all. The request and `--dry-run` still accept a split that will cancel itself, because the
planner does not know a node's memory.

**Tests.** `split_is_cancelled_if_the_rows_of_its_children_do_not_fit` and `feeds_have_no_gap_and_end_at_the_limit_of_their_node`.
