# Points can fill the memory of a node (open)

**Found by** the analysis of [index terms](index-terms-exhausted-memory.md), and confirmed by a model-run test.

**Symptom.** In `tests/known_issues/memory/points_fill_memory.py`, a node of 384 MiB is killed after 338,000 acknowledged points with 30
indexed integers each. A node of 512 MiB was killed after 1.6 million points of 16 dimensions, and again at its restart.

**Cause.** No budget covers ids, vector codes or rows with few terms.

**Failed attempt.** The leader delayed a growing write while less than 3/8 of its initial memory was available, and refused it after 20 s.
That is the earliest threshold that the sizing model allows, since it adds 60% to the steady use. Nodes of 512 MiB were still killed, before
any client got a refusal:

| Dimensions | Points at the kill | With the [limit on training samples](training-exhausted-memory.md) |
| --- | --- | --- |
| 16 | 1,344,000, and killed at the restart | 1,358,000, and killed at the restart |
| 256 | 482,800 and 532,800 | 618,000 |

In the script, a write outlasted the client's timeout of 60 s instead. The attempt was not merged.

**Why it fails.** Memory does not rise steadily. At 16 dimensions it jumped from about 300 MiB to the limit, and such peaks do not end when
writes stop. Their likely cause is work outside every budget: a merge of postings holds its inputs, a builder and its output for up to 2 million
rows, and four merges run at once. Even this threshold would delay loads that work: a node within the
sizing model used 570 of 640 MiB during its load, and 202 MiB afterwards.

**What a fix needs.**

1. Reservations for merges, reindexing and training, with segments that are small enough to fit.
2. An admission by the size of the persistent structures instead of the available memory.
3. Reports from followers, and the same admission for transfers and restores.
