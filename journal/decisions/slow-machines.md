# Wide searches on machines of unequal speed

## Problem

On [120 virtual machines](time-use.md), a typical part took 9 ms and a typical round of 40 parts took 66 ms. A quarter of the machines lost over 1.5 of their 8 vCPUs to their hosts,
and still got 73% to 86% of a healthy machine's parts. Three things hid them from [the routing](read-routing.md):

- A coordinator learned latencies only from its own parts, over 32 of them, and forgot them with a half-life of 2 s. At 2.5 searches/s it learned nothing. A delegate's turn ends after 500 ms.
- A node reported only its process's CPU time. At saturation all used 2.5 to 2.8 cores, while 4.4 were idle on the healthy machines and 1.3 on the slowest.
- A hedge came after four times the mean latency, or 56 ms.

## Changes

| Change | Rule | Rejected |
| --- | --- | --- |
| Weights by round trips | Each node averages the heartbeats of each peer. A replica's weight falls with the tenth power of its round trip plus 1 ms, relative to the nearest replica. The exponent falls to zero as that replica's utilization goes from 40% to 75%. | A service time that each node reports: it needs a new message, an unused node has none, and all coordinators would react to the same value at once. Not built. |
| Stolen time counts as utilization | The existing CPU weights then equalize the idle time. | |
| Early hedges | A part of a wide read is hedged from 1.5 times the mean latency, and at least 8 ms, once five sixths of its round have returned. They have a budget of 10%, and stop at a utilization of 50%. | A lower delay for all parts. An expensive query or a stalled coordinator delays all 40, whose hedges would be as slow. Not built. |
| No delegates for searches of over 20 nodes | With 33 to 40 nodes per search, delegation raised the p50 from 92 to 141 ms, and halved the throughput under overload. With 13 it saves a third of the CPU time. The bound between them is a guess. | A bound on a delegate's bytes. At 175 searches/s per delegate, frames would hold 1.4 parts. Not built. |

## Simulation

72 nodes with 24 shards and links of 1 ms pause for 3%, 12%, 28% or 50% of the time, in the proportions of the real machines, and for 12 ms on average. The simulator has no CPU time, so it shows
only the latency of a light load, and not the effect of the stolen time in the utilization. One binary had temporary switches. Cells have seeds 1, 2 and 3, of 1,000 searches each, in virtual ms.
The ignored test in `testing/fault-tests/tests/slow_machines.rs` repeats the measurement.

| Variant | p50 | p99 | Hedges per search |
| --- | --- | --- | --- |
| Before | 37, 41, 30 | 113, 110, 88 | 1.3 |
| Weights by round trips alone | 31, 30, 28 | 97, 93, 85 | 1.2 |
| Early hedges alone | 37, 38, 25 | 111, 97, 87 | 3.3 |
| Forwarding alone | 38, 44, 30 | 105, 123, 91 | 1.3 |
| All three | 26, 25, 25 | 81, 90, 89 | 3.1 |

**Forwarding lost.** A coordinator whose utilization was 25 points above that of a random other node sent it the whole search, so that its own pauses would delay one call instead of two rounds.
The additional call cost as much. The commit "Forward the searches of a busy coordinator, and concentrate none of over 20 nodes" has it, and the next one removes it.

With one seed, these gained nothing beyond the noise: early hedges of the second round, and hedges from the mean latency for a third of the parts, which doubled their number. An exponent of 14 instead of 6 lowered the p50 from 33 to 29 ms.

## On 72 machines

In [the second run](time-use.md#second-run-5b61e71-on-72-machines), all nodes switched between variants every 6 s. A cell has one value per turn: the median of its last three or four seconds' percentiles, in ms.

| Searches/s | Variant | p50 | p99 | Server CPU ms per search |
| --- | --- | --- | --- | --- |
| 2,000 | Before | 61, 88 | 185, 309 | 26 to 27 |
| | Weights, stolen time and early hedges | 35, 47, 67 | 82, 146, 188 | 25 |
| | The same with forwarding | 48, 56, 45 | 114, 130, 106 | 25 to 26 |
| | The same with delegates, for 24 nodes per search | 49, 68, 56 | 123, 190, 133 | 18 to 19 |
| 10,000 | Before | 177, 137, 158 | 494, 316, 327 | 16 to 17 |
| | Weights, stolen time and early hedges | **228, 256, 200** | **524, failed, 486** | 16 |

**The changes help under a light load, and lost all three turns at 10,000 searches/s**, with 581 failed searches against 96. The healthy machines reported a utilization of only about 30% there, because the tunnel's CPU time is not the process's.
So the weights still concentrated the load, and early hedges added three parts per search. Wrong guess: that a machine has capacity to spare up to a reported 40% or 50%. The three changes were not separated, and turns of 6 s include
the movement of the covers after each switch: without switching, 12,000 searches/s had a p50 of 141 ms and no error.

The weights therefore now end between 12% and 30% instead of 40% and 75%, and early hedges at 20% instead of 50%. That should keep the rules of the light load and the earlier ones at 10,000/s, but **was not measured**.

Forwarding and delegates were within the noise of the latency. With a third of the bytes of the first run, delegates saved 28% of the CPU time, so the bound of 20 nodes may now be too low. [It was later removed](search-delegation.md#the-third-design-searches-of-40-nodes).

## What remains

Wrong guess: that choosing the best of three replicas would bring a round near the latency of one part, 5 ms here. It stays at 18 ms. A [read barrier](read-barrier.md) needs two of the three replicas, so a part is as slow as the
second best. With a quarter of the machines slow, that is a slow one in 16% of the groups, and thus in almost every search. Only leases would avoid it, and they need clocks.

A slow machine's heartbeats still time out after 300 ms under overload, which closes its connections. A timeout that grows with the round trip was not built, because it would also delay the detection of real failures.

## A starved machine

The weights by round trips, the stolen time and the early hedges above are [replaced](read-routing.md#one-cost-without-the-barrier). They did not prevent [an outage](../bugs/network/starved-survivor.md).

### Measuring slowness

| Measure | Result |
| --- | --- |
| A node's own median round trip | Not built. Under a CPU quota, a node sends heartbeats only while it runs, and so misses most of its pauses. |
| The median of what its peers measure | Chosen. A heartbeat carries the sender's measurement, and its response the median. Of two reports it takes the lower one. |

Each measurement is a peak with a half-life of 5 s, which is the only backoff. A leader hands over to a voter whose value is a third of its own, after 10 ms are subtracted. It does not set `avoids_leadership`:
that delays a candidate by 250 to 500 ms, and would refuse the handover of a leader that shuts down. So elections are unchanged.

### Each change's own gain

`slow_machines/measure_starved_node.py` starves the leader of a shard among 24 processes, and then cuts off one of its followers. [The manual](../../docs/slow-machines.md#measurements) has the setup, and compares the releases.
One debug binary had temporary switches. Each row is one run with one change switched off, on a machine with a load average above 100. The fault begins inside the window, so the p99 of the starved leader is mostly
that of the seconds before its handover, and is noisy. The p99 of the median second shows the later state.

| Switched off | Starved leader: p99, and p99 of the median second, in ms | Beside a dead replica: p50, p99 in ms | Failed requests | Packets of the starved node, in thousands |
| --- | --- | --- | --- | --- |
| Nothing, three runs | 107 to 175, 43 to 58 | 44 to 51, 80 to 103 | 0 | 20 to 21, 23 |
| Few barrier requests in flight | 721, 57 | Most failed | 63, 5,301 | 33, 88 |
| Handovers, and all other uses of the median | 182, 111 | 49, 145 | 0 | 43, 40 |
| The barrier's time in responses | 70, 46 | 48, 120 | 0 | 19, 24 |
| Forwarding the slow node's searches | 177, 83 | 48, 86 | 0 | 25, 28 |
| Suspect peers | 83, 48 | 49, 108 | 0 | 19, 23 |
| The longer heartbeat timeout | 66, 47 | 48, 86 | 0 | 19, 23 |

The last two [matter only once heartbeats are late](suspect-peers.md), which the other changes prevented in these runs. In the simulator, a survivor that pauses for 600 ms of each second fails the test without the first of them.
The barrier and suspect peers together, without the rest, already failed no request, at a p50 of 97 and a p99 of 327 ms beside the dead replica.

Forwarding lost above, where the coordinator was only busier than its delegate. From a node that is clearly slower, it saves a round trip and a fifth of its packets.

### Copies

A rebuild from or to a slow node restarts after three times the median time per byte of the last 32 copies. The controller needs no progress report for that, and wastes at most one usual copy. Aborting as soon as a node is slow was not built:
a copy that waits for its disk would lose its progress for nothing. A new node that the alignment of replica sets selects keeps its copy. **This was tested only in the simulator.**

### What remains

- **The search p99 beside one dead and one starved replica is 3 times the baseline, against a goal of 2.** A barrier must reach the starved node, and 30 ms plus a baseline of 26 to 35 is already about twice that. With only a CPU quota of 0.12, it was 3.6 times.
  The starved voter could promise to form no quorum without the healthy one, which could then read alone. But without clocks only the healthy one can release that promise, so its loss would stop the shard after the dead replica has returned. Not built.
  `search_latency_stays_under_twice_its_baseline_beside_a_dead_and_a_slow_replica` is an expected failure.
- **An overloaded node still fails its own clients' requests.** At 1,200 searches/s, the window in which the leader began to starve had 727 failed requests and a collection change of 6.7 s. Without client requests to that node,
  none failed, and a change needed 4.1 s to show on it. Release 0.4.0 failed 139 there, but as a release build, which the same CPU quota starves less; a regression is not ruled out. Beside the dead replica it failed 6,389, and this one none.
- **At 1,500 packets/s the starved node is as good as dead,** and the shard beside the dead replica is unavailable: 5,105 failed requests, against 5,933 with 0.4.0. The node needs about 1,200 packets/s without scans, presumably mostly heartbeats.
  Each peer that finds it late also has three others check it for a relay. Fewer heartbeats and checks for a slow peer were not tried.
