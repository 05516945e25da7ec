# What limits searches on 120 machines

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

`search-phases.md`, `vector-scan-plans.md`, `part-batching.md` and `read-routing.md` describe the parts of the search path.
This entry has what only the whole cluster showed. All figures are single runs; `docs/capacity.md` has the current ones.

## The first run

With 4 vCPUs per node and 3 million points, `f0b4feb` completed at most 10,500 searches/s, and had a p50 of 69 ms at 5,000.
The servers used 1.4 cores. The wrong guess had been that bytes would limit the network: nodes sent only 14 MB/s, but
13,800 packets/s, to all 119 peers, because covers changed every 20 ms.

The next wrong guess was a hard limit near that packet rate. A program that only exchanged TCP frames with fixed peers
gave these median round trips on the same machines:

| Peers | Packets/s | MB/s | Median node, ms | Slowest node, ms |
| --- | --- | --- | --- | --- |
| 40 | 4,200 | 0.8 | 3.3 | 12 |
| 40 | 9,100 | 1.6 | 4.0 | 23 |
| 40 | 14,100 | 2.4 | 5.1 | 51 |
| 40 | 24,600 | 4.7 | 10.5 | 53 |
| 118 | 8,700 | 1.6 | 6.7 | 46 |
| 10 | 9,500 | 1.6 | 2.2 | 12 |
| 40 | 4,200 | 48 | 3.8 | 47 |
| 40 | 6,900 | 79 | 6.2 | 135 |
| 40 | 9,200 | 118 | 8.8 | 1,015 |

A few machines degrade long before the others, and a search waits for the slowest of 40. Kept covers and a flush interval
that follows the latency then gave 26,000 searches/s without errors on such machines, with only 200,000 points.

## Roofline

At 50,000 searches/s with 8 vCPUs, a search cost 9.25 ms of server time with its share of the writes, and 136 kB. That is
159 µs for each of its 58 parts, or 231 µs per node of a cover of 40. Between 20,000 and 50,000 searches/s, a further search cost 6.6 ms.

80,000 searches/s would need 5.5 server cores on the mean node, and 8.7 cores in all on the busiest, which has 8. They would
also need 91 MB/s per node, where the slowest machines queue for over 100 ms. At saturation the mean node used 5.5 cores
and the busiest 6.8, and hosts took up to 2.2 from some. Both limits are thus close, and they were not separated. The profile of
this run was recorded before the load began, so the 6.6 ms have no breakdown.

## Refusals below the capacity

`6cd7872` was offered 50,000 searches/s for 80 s, and later completed 54,800 per second under overload. After one slow second,
41 coordinators declared overload and never left it. 12% of the window's searches were refused, while the servers used 3.4 cores.

Their logs showed base latencies of about 60 ms, although searches had taken 150 ms for half a minute. The limit did not
learn its base while the backlog was above its initial value, even if the backlog was stable. It now learns whenever no
request is queued. In a unit test with 600 requests/s of 140 ms and one slowdown, about 315 per second succeeded afterwards
without the fix, and all with it. Learning takes about 20 s, so the same can still happen just after a start: 9 coordinators
declared overload in the first seconds of this run, and 7 stayed in it.

The earlier fix for steps in the load restarted the limit whenever one interval's throughput doubled. With few slow requests
that is noise, and a simulated backlog of large reads was never refused. A doubling now counts only while the latency is below
twice its initial value. The limit has gained several such conditions, and should be replaced before it gains another.

## Not measured

- A rate that lasts 60 s without errors, and the rate with vectors outside the page cache.
- The loss of a node and of a rack on 120 machines, and the final check of all their points.
