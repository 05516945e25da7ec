# A late heartbeat closes nothing

## Problem

On 120 machines, a rack's loss left two shards with one healthy and one starved replica. The starved one's heartbeats exceeded 300 ms, and all peers closed their
connections to it. Its partner did too, so both shards lost their quorum. Peers chose relays 82 times, and handshakes took 0.2 of its cores.
[The bug](../bugs/network/starved-survivor.md) has the whole outage.

One timeout served two purposes: starting a failover, which must be early, and giving a peer up, which gains nothing if no failover is possible.

## Options

| Option | Result |
| --- | --- |
| A longer timeout for all | Not built: it delays every failover by as much. |
| A late peer stays up for calls, and each caller hedges or retries by itself | The first design. About 30 callers rely on a call failing within 300 ms, and each would have needed its own race. One omission would have made a failover five times as slow. Not built. |
| A late peer is down as before, but keeps its connections. Messages and heartbeats continue | Chosen. Only replication learns of the new state. |
| Raft counts every suspect peer as live | Not built: a pre-vote waits two ticks for each live voter, and a leader behind a one-way partition would stay until the audit. |
| A group counts suspect peers as live only if it has no quorum without them | Chosen. A group that can fail over gets exactly the earlier inputs. |

Pending calls fail when their peer becomes suspect, and are cancelled on it. Heartbeats are exempt, so the majority round of G7 counts a late answer. It still counts
only answers to heartbeats that it sent after the request, and a barrier only answers to later tickets. Neither depends on a clock.

The search for a relay starts at the same time as before. It no longer picks one for a paused peer, because the pending direct heartbeat is answered before the relay's.
A silent relay is still left after 300 ms. A new process under the peer's id closes the old connections at once.

## When to close

The analysis proposed 5 s. TCP retransmits after 0.2, 0.6, 1.4 and 3 s, so an old connection would find a healed link later than new ones do.

Wrong guess: that 2 s would do. `recover shard` 2 s after a power loss was then refused, because the survivor still knew its leader, and two tests failed. The limit is 1.7 s.

## The starved node's own view

Wrong guess: that the above suffices. In one run with 24 processes, the starved node's packet queue filled. It then found all its peers late, twice a second, and abandoned and
repeated its clients' calls, which kept the queue full for the whole window: 219 searches failed, and a collection change took 25 s.

The timeout now grows by four recent round trips of the peer, in whole steps of 50 ms, up to 1 s. An earlier entry rejected that because it delays the detection of real failures.
It does so only for a peer with round trips over 12 ms. If that peer is slower than the others, it [leads nothing and gets no reads](slow-machines.md#a-starved-machine).

## Cost

The time from a leader's power loss until a write succeeds, in the simulator, over 20 seeds:

| | Fastest | Median | Slowest |
| --- | --- | --- | --- |
| Connections close after 300 ms | 310 ms | 354 ms | 389 ms |
| The peer is suspect | 311 ms | 355 ms | 395 ms |

A killed process is still detected by its refused connection. Where all round trips are long, a failover starts later: by 200 ms at 50 ms.
A leader that is cut off from both followers keeps its role for 1.7 s instead of 0.3. It commits nothing and confirms no read meanwhile.
