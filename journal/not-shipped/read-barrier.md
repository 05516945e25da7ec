# The read barrier

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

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
behind the request in flight to the same peer, which batches them under load. A reader wakes once, when its last
group is confirmed. After three round trips, and at least 5 ms, it asks every voter. It follows a failover to the new leader.

## Reads without the leader

Every search needs every shard, so a barrier that needs the leader stalls all searches until a silent
leader is detected and replaced, 300 ms or more. Answers therefore also carry the index of the member's
last non-empty entry. If no member of a quorum has such an entry beyond the asker's commit index, that
commit index covers every acknowledged write, whoever leads. Two conditions apply: the asker's effective
configuration is its committed one, and a member whose log is below its vote floor reports no index. A
read takes this path when there is no leader or the leader's answer is 5 ms overdue.

It does not help a shard that had a write in flight when its leader failed; those reads wait for the
election, which they start early (`silent-leaders.md`). Letting two followers infer the commit of an entry that both have synced was rejected: a
leader that is only slow would then report a lower commit index to a later read.

Wrong guess: that elections caused the search p99 of 16 to 27 ms, against a baseline of 8 ms, in the
simulated test that cuts over 24 shards at once. With this path it was still 23 ms (one
seed). A trace showed two other causes. A read that overlaps the joint entry needs a third voter and so
a second round trip, and a read on the replica that is being removed is refused and repeated elsewhere.
Answers now survive a change of configuration, with the exception above;
those two round trips remain.

A replica also repeats this test when its commit index advances. The answers need not be repeated: each was given after the
read arrived, and bounds what its member had helped to commit by then.

## Wide searches

A wide search waits for the slowest of 40 barriers. The median of that is the quantile 0.983 of one barrier, called the tail
here. Without clocks, a second voter must act after the search has begun. The roofline is thus one round trip, or half of
one if the coordinator asks that voter.

`examples/barrier_latency.rs` ran on six machines with 4 vCPUs. Each had two groups with 234 writes/s, four Raft peers, and
4,000 reads/s. Cells are the means over the nodes in three alternating runs of 4 s, and no read failed. The network is a
tunnel whose round trip drifted between 3 and 5 ms, and grows with the packet rate. Writes cause 1,600 of the packets.

| Variant | Tail, ms | Sent packets/s | Busy cores |
| --- | --- | --- | --- |
| Before (`85de7eb`) | 13.5, 18.4, 13.3 | 4,950 | 1.38 |
| Reads wait for groups (`30e72fe`) | 13.4, 13.1, 8.9 | 4,940 | 1.33 |
| Also a request every 2 ms instead of 1 (`90eb816`) | 10.2, 9.8, 10.0 | 3,560 | 1.24 |

The last row includes 160 packets that delayed acknowledgements saved (`write-cost.md`). An earlier series gave 12.5, 11.6
and 8.9 ms for the first row, and 10.1, 8.5 and 6.1 for the second. A read used to wait for particular requests. After its
retry at 5 ms, the late answer to the first one woke nobody, and the read waited for a second round trip.

The other designs are in `c212f32`, and were removed in `44a7483`. Each read also spins for 0.2 ms, in place of a scan.

| Design | Tail, ms | Sent packets/s | Busy cores |
| --- | --- | --- | --- |
| A request every 1 ms, then the scan | 11.6, 10.9, 8.1 | 4,600 | 1.91 |
| A request for every read | 16.7, 13.3, 11.0 | 9,080 | 2.17 |
| Scan during the barrier, and again if an entry was applied | 38.0, 15.1, 14.4 | 4,380 | 2.39 |
| The same if those entries cost nothing | 12.9, 10.4, 8.4 | 4,840 | 1.92 |
| A request every 2 ms | 11.0, 10.7, 8.6 | 3,300 | 1.78 |
| That, and responses carry the next request | 9.8, 10.4, 8.1 | 3,120 | 1.80 |
| That, and Raft batches carry it instead | 8.2, 8.9, 7.8 | 3,240 | 1.74 |
| 2,000 reads/s from a remote coordinator | 19.8, 12.9, 12.1 | 7,560 | 1.82 |
| The coordinator asks the second voters, which answer to the serving node | 13.6, 12.4, 11.1 | 11,300 | 1.95 |

- An overlap can save only the scan, which is a twentieth of the barrier. It lowered the median by about 0.5 ms, and left
  the tail unchanged. With real entries, most scans ran twice.
- The coordinator's variant is a bound, since it waited for no entry. It saves about half a round trip, but its messages
  cannot be shared between coordinators, and packets limit a large cluster.
- Raft batches gained 0.5 to 1 ms after a correction for the drift, by the write latency of the same runs. But a read would
  then queue behind the large writes of any collection on that connection.

Wrong guess: that sending each request at once would trade CPU time for latency. It lost both.

On 120 machines, round trips rose to 25 ms under load. The interval between requests is therefore half a round trip if that
exceeds 2 ms.

## A budget for requests

On a fast network a response arrives before the next read, so reads share no request. Above a budget per core, a node now
sends each peer one request every 2 ms. A sequential client is exempt, because waiting would only cap its rate.

Six processes with one CPU each served 2,400 searches/s with writes on 4 shards, in three alternating runs with recall 0.99
and no errors. The virtual machine's speed varied by 30% between runs.

| Requests/s per core | Searches per CPU-second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Unlimited | 575, 559, 569 | 3.4, 3.1, 3.0 | 14, 12, 11 |
| 1,000 (chosen) | 704, 640, 669 | 2.7, 2.7, 2.4 | 11, 18, 9 |
| 400 | 675, 600, 505 | 4.1, 4.7, 10.9 | 9, 13, 66 |

The first guess was 400. Many closed-loop clients pay for the budget: 64 clients that ran only barriers completed 56,000 per
second under that limit, against 155,000 to 246,000 before it.
