# Sharing rounds of majority heartbeats

## Problem

A write first waits until the node majority has answered new heartbeats ([G7](../bugs/membership/minority-acknowledged-writes.md)). Each coordinator ran
its own rounds. On 36 nodes, 187 writes/s added 0.34 cores to the control threads, or 1.8 ms per write. By calculation, each of 120 nodes with 125 writes/s
sends 3,000 heartbeats per second and answers as many, and twice that if round trips exceed the 5 ms after which a round asks all nodes. The
[test machines](../not-shipped/wide-cluster.md) degraded from about 9,000 packets per second and node.

## Options

| Option | Outcome |
| --- | --- |
| Longer intervals between rounds | Not built. The traffic stays quadratic, and each write waits longer. |
| One delegate for the cluster | Not built. It would get 15,000 calls per second. |
| Groups of the square root of the node count | Not built. On 36 nodes a group has 0.2 to 0.6 writes per round interval, so it shares almost nothing. |
| A rotating delegate | Not built. Each node would be slow in its turn, and a search waits for its slowest node. |
| A fixed delegate for up to 40 nodes (chosen) | It sends the heartbeats that each node sent before, and gets one call per write. |

A delegate starts its round after the call has arrived, and returns the responders and the newest map version among them. The caller checks those
against its own map, and asks the node with the newest map as before. A removed node therefore still fails, because that node refuses its connection. The
caller must also still hold its own lease of two seconds.

A caller starts its own round if the delegate is late, and then calls none for 500 ms. A node with over 16 writes in flight uses its own rounds for the others.

## Measurements

The simulator shows the sharing: 17 concurrent writes on 17 nodes take at most three rounds instead of 17.

**On 36 processes at 187 writes/s it gains nothing measurable.** The control threads added 0.40 cores with it, on a machine with a load average of 140. Rounds are
6 ms apart there, so they hold about one write each. The cost is now constant from that rate on, where it used to grow with the writes.
The gain on 120 nodes, 3 nodes that run rounds instead of 120, is calculated. A write takes one more round trip from 16 nodes on.
