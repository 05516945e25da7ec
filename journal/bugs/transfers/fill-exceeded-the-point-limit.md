# A fill took a small node above its limit for points

**Found by** an independent, model-run test. A node of 256 MiB joined three of 2 GiB, and got 11 replicas with 155 MiB against a limit of 137. Then 31 of 40 inserts got 507.

**Cause.** The first plan had 8 moves. The next one used a report from before the last three had ended, and planned three more. The first guess was a low estimate of the indexes, but the estimate
already had the source's charge.

**Fix.** The balancer counts the replicas that the map has and the report lacks, as the scheduler does. The same run then ended at 127 MiB.

**Test.** `fill_leaves_memory_for_new_points`.
