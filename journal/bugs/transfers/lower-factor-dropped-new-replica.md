# A lower replication factor dropped the only replica that was not draining

**Found by** a model-run test of the operator's commands.

**How it showed.** A replica was moved to node 4 of four, the other three were drained, and the factor was set to 1 at once. In 6 of 10 runs that took over 20 s. The traced run
dropped the replica on node 4, and copied the shard there again.

**Cause.** The replica in the worst condition was dropped first. The new one was younger than its node's report, and so `Unreported`.

**Fix.** Beside a draining replica, a starting one does not count as impaired. The drop of the draining one then waits for its working majority, as every drop does.

**Test.** `lower_replication_factor_keeps_a_starting_replica_beside_draining_ones`.

**Cost.** Such a drain waits while the other replica loads.
