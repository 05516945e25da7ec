# A node in a crash loop was never rebuilt

**Found by** an independent, model-run test of transfers, on real processes.

**How it showed.** A node exited at each start and was restarted every 5 s. No rebuild began in five rebuild delays.

**Cause.** Downtime ran from the last heartbeat, and each process answered a few.

**Fix.** `CrashLoopDetector` keeps a node's outage open until the node has had all its replicas open for a quarter of the
rebuild delay. From the fourth failure within one outage, downtime counts from the first. It applies only while the node
is unreachable, so a node that keeps loading is not down, and one missed heartbeat during a long load starts no rebuild.

**Rejected.** The report suggested resetting the downtime at the first operational replica. A node that opens a small
replica and then runs out of memory would still never be rebuilt.

**Tests.** `node_in_a_crash_loop_is_rebuilt`, which fails without the fix, and
`node_that_keeps_loading_or_serves_between_restarts_is_not_rebuilt`.

**Cost.** A node whose network fails that often is rebuilt too. The count is in the metadata leader's memory, so a new
leader starts it again.
