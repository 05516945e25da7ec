# Metrics, events and the console

## Problem

Monitoring must not slow searches, must work during the failures that it reports, and must scale to
120 nodes.

## Cluster gauges

The first plan put shard health and transfers into `/metrics`. They come from the cluster overview,
which asks every reachable node for a report and waits for the metadata leader. Scraping 120 nodes
would cost 120 × 120 = 14,400 calls per interval, and a paused peer would delay every node's latency
figures. So `/metrics` is local, and `/metrics/cluster` is a second route for two or three targets.

## Cost per request

Labels are enums, and all series are resolved at startup: `/metrics` has 238 series, whatever the
requests and collections. A collection label was rejected because a request for a missing name could
add series, and each request would need a hash lookup.

A loop of what a request adds (two clock reads, one histogram observation and one counter increment,
with `prometheus` 0.14) took these times per iteration, on a shared 32-core machine with a load average
near 180. Search throughput with and without metrics was not compared.

| Threads on one series | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 1 | 203 ns | 132 ns | 130 ns |
| 8 | 2,188 ns | 2,204 ns | 2,207 ns |

With 8 threads that do nothing else, one series saturates at 3.6 million requests per second, so
per-thread histograms were not tried.

## Events

A history in the shard map would be complete and the same on all nodes, but would enlarge the map that
every node stores, and could not record failures without a quorum. Each node instead compares
successive states, outside the simulated crates. The first version reported each joining node as
unreachable, because the map lists it before its first heartbeat; the first screenshot showed that.

## OpenAPI

The document is a static file, because several handlers build their JSON without types from which
schemas could be derived. One test compares its routes with the router's in both directions, and
another validates the responses of a real cluster against its schemas.
