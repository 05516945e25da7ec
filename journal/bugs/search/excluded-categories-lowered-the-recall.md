# A filter that excluded the nearest categories had a recall of 0.92

**Found by** an independent, model-run test with 1.05 million mixed passages of 64 dimensions in 200 categories.

**Cause.** The later lists of a round still had enough matches, so it did not [start over](../../decisions/displaced-searches.md). Its results lay 60 to 200 rows deep, while its budget assumed 11.

**Fix.** A round also starts over if its nearest 8 lists, or as many as should have 50 matches, have less than half of those.

Recall@10 of 200 queries each, on one node with a budget of 93. The CPU time is that of 10 excluded categories, on an overloaded machine.

| Option | 10 excluded | 20 | 40 | CPU ms |
| --- | --- | --- | --- | --- |
| Before | 0.935 | 0.935 | 0.920 | 4.9 |
| The lists of a filter with the nearest lists' density | 0.943 | 0.940 | 0.930 | 5.4 |
| The same without an early end, and with three times the codes | 0.940 | 0.933 | 0.920 | 5.3 |
| Start over below 0.4 | 0.957 | 0.965 | 0.945 | 6.2 |
| Start over below 0.5 (chosen) | 0.965 | 0.974 | 0.950 | 7.3 |
| Start over below 0.7 | 0.979 | 0.976 | 0.950 | 8.1 |

More lists of the shared ranking hardly helped. A higher threshold risks that small lists alone start an even filter over. The threshold was chosen on these queries.
A filter that excludes nothing kept its recall and its time.

**Test.** `recall_holds_if_a_filter_excludes_only_the_nearest_rows` has 0.81 without the fix, and 0.99 with it. With only the nearest 4,000 of its 200,000 rows excluded, it has 0.83 and 0.947.
