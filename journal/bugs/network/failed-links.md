# Failed links, name resolution and reconnection

## Problem

In 0.1.0, one failed link between two of six nodes raised search p99 from 10 ms to 1 s on five nodes, and writes
through the two failed after 10 s. A follower that cannot hear its leader passes no read barrier, yet answers
heartbeats, so the others kept choosing it. A coordinator that cannot reach a leader had no other path.

## Options

Only the last was built. The others were rejected by analysis.

| Option | Assessment |
| --- | --- |
| Move leadership to the third replica | Does nothing for a shard with one or two replicas, for transfers, or for a controller that rebuilds a live node. With two failed links there may be no valid leader. |
| Forward proposals, and avoid lagging replicas | Needs one mechanism per protocol, and the follower stays behind, so the shard has no redundancy. |
| Relay frames over the existing connections | Needs its own flow control, cancellation and loss reports. A slow callee would block the relay's own traffic. |
| Relay whole connections | Connectivity becomes transitive below every protocol. TCP provides flow control, and heartbeats test the whole path. |

## Design

A failed heartbeat marks the peer as down at once, as before, so failover is as fast as it was. The node then asks three
random peers to send a heartbeat to it. The first that succeeds becomes the relay, and copies the bytes of each traffic
class between two sockets. Asking for a cached status would select a relay to a node that has just died. A relay
connects only directly, so there are no loops. With a cluster secret, each hop has its own TLS session.

A firewall may refuse new connections and keep established ones. Heartbeats then succeed while a query connection
cannot open, so any failed connection attempt makes the route suspect. A probe on the control executor separates that
from a handshake that timed out on a busy executor.

Random seed 5363 showed that a successful direct probe kept a node on a relay that could not open connections. The node
now returns to the direct link. A failed attempt counts only against the route it used, or the relay resets its own route.

Each route change closes the connections, like a reset. The direct link is therefore used again only after 3 probes,
one second apart, and the number doubles, up to 300, whenever the link fails again within 10 minutes.

Slowest request in simulation, from 1.5 s after the failure, with a link latency of up to 2 ms:

| | Read | Write |
| --- | --- | --- |
| Without relays; 3 nodes, packets dropped one way | 1,005 ms | 1,010 ms, of those that completed |
| With relays; 3 and 6 nodes, five kinds of failure | 15 ms | 20 ms |

With three real processes, a cluster secret and a proxy that dropped one link, none of 600 writes and searches failed. The
slowest of the first five pairs took 471 ms and no later one over 39 ms,
and a shard moved across the link (one run, on a loaded machine).

Relays hide non-transitive partitions from Raft, so a quarter of the random runs disable them.

Not covered: a path that needs two relays, and a link that passes heartbeats but drops large packets.

## Name resolution

A lookup ran inside the 1 s timeout of a connection attempt and was discarded with it, so lookups of 1.2 s never
produced a connection. A longer timeout would only move the limit, and would delay failure detection. Lookups now run in
their own task, one per address. An attempt waits 50 ms for the new result and then uses the previous one, also while
the name server fails. That is safe where the handshake names the receiver. A join does not, so it accepts a result for
only 30 s.

## Backoff

Plain exponential backoff per peer delays the end of a partition by its cap, because neither side knows that it has
ended. The cap is therefore 250 ms times the number of down peers, from 1 s to 10 s: a node makes about four attempts
per second however many of up to 40 peers are down, and the first success ends all its intervals. A node that restarts
connects to its peers, which ends theirs. Discovery probed each down node four times per second, and now follows the same
schedule.

With two of six nodes dead, the others made 159 connection attempts in 10 s, against 720 with a fixed interval of 200 ms.
