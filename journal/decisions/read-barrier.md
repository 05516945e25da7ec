# The read barrier

## Problem

G2 requires that a read on any replica sees every acknowledged write, without relying on clocks. A node
runs a barrier for 30 or more groups on every search, so the cost per group must be far below one
message or one task wakeup.

## Options

| Option | Result |
| --- | --- |
| Leader leases | Not built: a paused leader outlives its lease (F23). |
| `ReadIndex` per group | 32 to 34 CPU µs per group in the openraft prototype, with in-memory messages: about 1 ms for 30 groups. A follower needs two round trips. |
| The follower and the leader as the quorum, `ReadIndex` otherwise | The starting design. Not built, because the next option covers both cases with one mechanism. |
| The asking node collects the quorum itself | Chosen. |

After a read arrives, its node needs the commit index of a leader of term T that has committed in T, and
a quorum whose terms are at most T. No later leader then existed when the read arrived. The leader need
not make these observations, and their order does not matter. So the node asks the leader and any further
voters in parallel: one round trip for any number of voters and for joint configurations, and no state
on the answering node. The asker's last configuration entry must equal the leader's, since a quorum of
removed voters proves nothing.

Groups publish their term and commit index to one table per node, before they send or apply anything.
Reads and answers use only that table, so they wait for no group's lock and for no fsync. Queries wait
behind the request in flight to the same peer, for up to 1 ms, which batches them under load. A reader
wakes once, when its last peer has answered. After 5 ms it asks every voter, and it follows a failover
to the new leader.

## Answers and decisions

"No later leader existed" needs a quorum that intersects every quorum that could elect one when the read
arrived. The voters of a later completion are no such quorum: the old voters may have elected a leader
and committed a write, and only then the joint entry. Release 0.1.0 kept all answers across a change of
configuration, so a deposed leader could confirm a stale read with the earlier answer of a new voter.

The argument holds again if the leader's term is at least the term T in which the joint entry committed,
because every later leader then needs a majority of the new voters ([raft-core.md](raft-core.md)). An asker that has
committed the joint entry is in such a term, and keeps its answers. That is every cutover without
faults. Any other asker discards its answers, and those still in flight, when the decision or the final
entry reaches it. A majority of new answers includes one with term T or later. Discarding always would
be simpler, but adds a round trip to each read that overlaps a cutover.

The path without the leader, below, uses only a committed configuration, and was not affected.

The rule is `ReadQuorum` in `crates/raft`, so that the model check and the random schedules run it.

## Reads without the leader

Every search needs every shard, so a barrier that needs the leader stalls all searches until a silent
leader is detected and replaced, 300 ms or more. Answers therefore also carry the index of the member's
last non-empty entry. If no member of a quorum has such an entry beyond the asker's commit index, that
commit index covers every acknowledged write, whoever leads. Two conditions apply: the asker's effective
configuration is its committed one, and a member whose log is below its vote floor reports no index. A
read takes this path when there is no leader or the leader's answer is 5 ms overdue.

It does not help a shard that had a write in flight when its leader failed; those reads wait for the
election, which they start early ([rack-replacement.md](rack-replacement.md)). Letting two followers infer the commit of an entry that both have synced was rejected: a
leader that is only slow would then report a lower commit index to a later read.

Wrong guess: that elections caused the search p99 of 16 to 27 ms, against a baseline of 8 ms, in the
simulated test that cuts over 24 shards at once. With this path it was still 23 ms (one
seed). A trace showed two other causes. A read that overlaps the joint entry needs a third voter and so
a second round trip, and a read on the replica that is being removed is refused and repeated elsewhere.
Answers now survive a change of configuration, with the exception above;
those two round trips remain.

## Asking one peer

A node's groups have their leaders on both of its peers, so a barrier over many groups sent two
requests. A follower with no data beyond its commit index now takes the path without the leader from
the start, if the read asks another voter's node anyway. This saves 4 of the 10 peer messages of a search
on 6 nodes, and 8% of its cost outside the index ([wakeups.md](wakeups.md)).

If that voter has a later entry, the read asks the leader in a second round trip. The next 32 reads then
ask the leaders, so under heavy writes about 3% of reads pay for the attempt.

## Cost

`examples/replication_cost.rs`: three nodes in one process, loopback TCP, 4 tokio workers. CPU time
includes the asking and the answering nodes and the kernel. Three runs on a shared 32-core machine at a
load average above 100.

| Groups | Clients | CPU µs per barrier | p50 latency, µs |
| --- | --- | --- | --- |
| 1 | 1 | 27 to 29 | 23 to 27 |
| 30 | 1 | 72 to 77 | 58 |
| 1 | 64, on one node | 2.6 to 2.8 | 107 to 110 |
| 30 | 64, on three nodes | 11 to 14 | 349 to 432 |
| 30 | 64, on three nodes, 1 worker | 3.6 to 4.7 | 220 to 289 |

A lone barrier costs one TCP round trip per asked peer, about 30 µs of CPU each. The target of a few
microseconds is reached only when concurrent reads share the messages.

## What did not work

- Retries first waited for every asked voter, including the dead leader, and doubled their delay at each
  step of the election. A read through a simulated failover took 132 ms. Waiting only for a minimal
  quorum, and doubling only on a timeout, brought it under the test's 80 ms.
- Wrong guess: that tree lookups and quorum computations under the table's lock dominated. Replacing
  them with a hash map and precomputed peers gave 9.6 to 12.0 µs against 9.2 to 16.4 with 4 workers, and
  3.6 to 4.7 against 4.1 to 4.3 with one, which is within the noise. The profile is flat, with 36% to
  43% in the kernel. The change stayed because it does less work under the lock.

Not tried: carrying the barrier's answers on the coordinator's own messages, which would cut
messages at low load.

## Asking the faster voter

On [120 machines](time-use.md), a barrier took 7 to 8 ms on average, and 4 ms between machines whose hosts took no CPU time back. A node now keeps the mean latency of each
peer's answers. A leader, and a follower without a write in flight, ask another voter if the first choice needs 2 ms more than 1.5 times as long. The mean of a peer that is not asked
halves every 4 s, so a recovered one is tried again. Any quorum confirms a read, so the choice affects only the latency.

A simulated test shows the choice. **Its gain on real machines was not measured alone.**

The delay of 5 ms before a read asks every voter now [follows the latency](control-packets.md#barriers), and continuous requests on a slow network are paced.

## Requests in flight

On 120 machines, a starved node sent 8,000 packets/s, and TCP handshakes with it took 71 to 103 ms. A peer whose answer was overdue got a new request every millisecond from each partner.
The figures are for one dead and one starved replica among [24 processes](slow-machines.md#a-starved-machine), with all other changes in place.

| Requests in flight | Packets of the starved node per window | Mean barrier in ms | Search p50, p99 in ms |
| --- | --- | --- | --- |
| 64, 1 ms apart | 88,000, at the limit | 200 | 88% failed |
| 1 | 21,900 | 46 | 64, 112 |
| 4, a quarter of the peer's latency and at least 8 ms apart (chosen) | 22,600 to 22,900 | 32 to 38 | 44 to 51, 80 to 103 |

One request was built first, in "Keep one barrier request in flight per peer". A read then waits for the request before its own, so up to two round trips. Peers that answer within 8 ms still get one at a time.

A lost request must not block the queue. A reconnection releases it, and so does a timeout of 500 ms. A retry's queries wait behind the earlier ones, so a read now also wakes when an earlier attempt is answered.
Among overdue voters it prefers the one that has been silent for the shortest time, which is not the dead one.
