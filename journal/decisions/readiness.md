# Readiness and shutdown

## Problem

In release 0.1.0, `/readyz` succeeded at the latest 30 s after a node reached a majority, and never failed again before
SIGTERM. An isolated node stayed in the load balancer. A rollout with loads of 55 s stopped the second replica while the
first was still loading, and all writes failed for 93 s. A test of `init` found a third case: after a crash, a node judged
its replicas by a cached map that did not have them yet, and was ready at once.

## One endpoint, two questions

A load balancer asks whether this node serves as well as the others. A StatefulSet asks whether it may stop the next
node. Kubernetes has one readiness probe for both, so separate endpoints would not help. The first question is checked
for the whole life of the process, and the second only until it first holds.

| Rule for a replica that has not caught up | Assessment |
| --- | --- |
| A longer timeout | Some load or reinstall is always slower. |
| Wait forever | One corrupt only copy, or one shard without a majority, takes healthy coordinators out of service. |
| Stop waiting if its shard is unavailable | A loading only replica makes its own shard unavailable. |
| The same, once the replica has opened or failed to open | Chosen. The reports of all nodes must show the outage for 10 s. |

A node that waits for the confirmation of its disk is not ready. If that shard has a replica on every remaining node, no
node would be ready although other shards work. So the node becomes ready if every reachable node has such a replica and
one of its own has caught up.

A node that has lost its disk joins without replicas and is ready at once. Waiting for its predecessor's rebuilds would
keep a working coordinator out of service for up to 100 minutes, also if those rebuilds go to other nodes.
[readiness-after-disk-loss.md](../bugs/monitoring/readiness-after-disk-loss.md) reverses this decision.

## Shutdown

The listeners closed milliseconds after `/readyz` first failed, before any load balancer had noticed. Waiting until
requests stop arriving was considered. A quiet period cannot be told from low traffic, and clients that ignore readiness
would always reach the upper bound. The delay is therefore fixed. Its default of 5 s overlaps the shutdown checkpoint and
fits in the 10 s of `docker stop`. HTTP/1 responses carry `Connection: close` meanwhile, because closing an idle connection
races with its next request.
