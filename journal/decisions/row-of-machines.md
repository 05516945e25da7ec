# One row of the retailer's cluster

## Question

Forty machines with one replica, at 26,667 searches/s, have the load per node of 120 machines with three: 667 searches/s per coordinator and
26,667 parts/s per node. One machine cannot offer that load to more than a few of 40 nodes, and its loopback has no limit on bytes or packets.
Which rate does such a row sustain, and is its limit the scans, the messages or the network? How much do shared rounds of
[majority heartbeats](majority-delegation.md) and [short vectors](short-query-vectors.md) change that?

## Measurements

40 servers and 8 clients on shared virtual machines with 8 vCPUs, connected by a user-space tunnel with round trips of 2 ms or more. 10 million synthetic 1536-d points
in 64 shards with one replica, encrypted peers, and 15 writes per 80 searches, which is a third of the writes per node of 120 machines. "Mixed" is no filter and the four
filters in equal shares. Each row is one window of 8 to 10 s after 10 s of warm-up, of `liveshard-bench distributed`. The builds had no link-time optimization.

The new build is `12844ee` with 500 searches/s per delegate. It ran first, and **the builds did not alternate**. Recall@10 was 0.98 or more, and no answer was wrong.
The final check of all points was not run. Bytes include the tunnel's, and both they and the CPU time are divided by the offered searches.

| Build | Searches | Offered per second | Succeeded per second | p50, p99 in ms | Server CPU ms per search | kB per search |
| --- | --- | --- | --- | --- | --- | --- |
| `27618b2` | Mixed | 3,000 | 2,763 just after the load; then all | 148, failed; 71, 155 | 32 | 390 to 410 |
| New | Mixed | 3,000 | All just after the load; then 2,807 | 97, 467; 579, failed | 28 to 30 | 440 |
| `27618b2` | Mixed | 8,000 | 3,623 | | | |
| New | Mixed | 8,000; 12,000 | 3,849; 3,942 | | | |
| `27618b2` | Unfiltered | 4,000 | 3,644 | 434, failed | 25 | 530 |
| New | Unfiltered | 4,000 | All | 92, 250 | 16 | 220 |
| `27618b2` | Unfiltered | 8,000 | 3,832 | | | |
| New | Unfiltered | 8,000 | 5,471 | | | |

**The goal of 26,667 searches/s is missed by a factor of nine.** Neither build sustained 3,000 mixed searches/s in both windows. Unfiltered searches gain about 40%.
Mixed ones gain nothing, and their best p99 is higher. The gains of single changes were not separated.

## What limits it

1. **The slowest machine.** The mean server used 2.2 to 3.5 of its 8 vCPUs at saturation, while hosts took back 3 to 5 vCPUs from the worst machines. With one replica,
   no hedge or cover can avoid them, so a row is a harsher test than 120 machines with three replicas.
2. **The scans.** In a profile of one server under mixed overload, the index, bitsets and payload indexes took 50% of the samples, and unattributed inlined code
   another 16%. The kernel took 10%, and tokio, futures, the transport and the read crate together 6%. Even on equal machines, 26,667 searches/s would need 19
   vCPUs per node, or 10 without filters.
3. **The probe plans.** At 1,500 searches/s, an unfiltered search sent 230 kB. By subtraction, one with the price filter sent about 950 kB and one with three
   conditions 115 kB. A plan can have 8,192 lists, or 56 kB for each of 40 nodes, and its learned length charges the same for each doubling whatever its size.
   The goal was 65 kB. Half of 1,500 searches/s with the price filter raised the p99 from 316 ms to 1,048 ms.

[compact-plans.md](compact-plans.md) has what followed.
