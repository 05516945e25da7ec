# Silent, stalling and slow leaders

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## Problem

A shard with a write in flight confirms no read without its leader, and every search needs every shard. Hedging a part
does not help, because the barriers of all replicas wait for the same leader. At 234 writes/s and a commit time of 3 to
4 ms, more than half of the shards have a write in flight. The early pre-vote of `rack-replacement.md` took 150 ms or
more, and writes waited until heartbeats failed.

## Options

| Option | Assessment |
| --- | --- |
| Two followers infer the commit of an entry that both have synced | It can be made safe without delaying other reads: a follower that has vouched for an index adds it to its barrier answers, so a slow leader cannot confirm a lower one. Reads would then stall for the retry delay and one round trip. It does nothing for writes or for an entry that only one follower has, and needs new arguments for fences and decisions. Not built. |
| Leader leases | They need clocks (F23). |
| An election after a few round trips | Chosen. Timeouts affect only liveness, so it needs no new safety rule, and it serves writes too. |

The roofline of an election is 3.5 round trips and two syncs: the pre-vote, the vote, the first entry and its commit.

## Design

- **Timeout.** It is twice the measured duration of an election, and at least 10 ms. The round trip is that of the fastest
  peer, so a slow leader does not raise its own timeout. Only groups that were used in the last second elect early.
- **Backoff.** A suspected leader that answers again doubles its timeout, which decays with a half-life of 10 s. On noisy
  machines the timeout thus settles at the stall that occurs once in 10 s.
- **The second follower.** A pre-vote makes its receiver probe the leader, so the election needs reads on one follower only.
  A pre-vote round no longer waits two ticks for the answer of the suspected leader.
- **Writes.** After three mean latencies, a coordinator asks a follower to report the next leader. That follower probes
  the current one. The coordinator then sends the same request id to the successor, and keeps the first attempt.
- **Stalling peers.** Each silence counts against a peer for 20 times its length, up to 10 s. Meanwhile it is probed
  every 50 ms, is asked last, and does not get its preferred leaderships back.
- **Slow networks.** About 5% of 120 virtual machines had 3 to 10 times the round trip of the others, which is mostly below
  the timeout. A pre-vote could not replace such a leader anyway, because each append cancels it. Heartbeats now carry a
  node's median round trip, and a leader hands over to a voter with less than half of its own.

A slow leader can extend one follower's log between its pre-vote and its vote. The candidate has then deposed the leader,
and cannot win. With a timeout of 150 ms that was rare, and all three waited 250 to 500 ms. That follower now starts a
pre-vote at once. Letting every refusing voter do so would make the deposed leader disrupt elections that succeed.

Each rule was removed once, in `replication/tests/simulation/stalls.rs`, with round trips of 2 ms:

| Removed | Result | With it |
| --- | --- | --- |
| The immediate pre-vote | A pause of 17 ms delays a read by 281 ms | At most 50 ms for any pause; 70 if only one follower reads |
| The backoff (and the penalty) | 100 pauses of 40 ms cause 100 elections | At most 9 |
| The penalty (and the backoff) | Each pause of a follower delays a read by 6 ms | Only the first |
| The timeout's second step | A pause of all three nodes causes an election | None |

## Measurements

"Before" is `85de7eb`, and "after" is `09525d5`, which adds only the above, without the rule for slow networks. Both have 6
nodes, 4 shards, 384 dimensions, the four filters and 15 writes per 80 searches. Runs alternated. Recall was above 0.99, and
no request failed or was wrong. Clients used only the live nodes.

Six machines with 4 vCPUs and round trips of 3 to 5 ms, at 3,000 searches/s, in windows of 8 s. The unit is ms.

| Figure | Before | After |
| --- | --- | --- |
| Steady search p99 | 26, 28, 32 | 66, 27, 30 |
| One of three racks stops: worst 1-second p99 | 31, 273, 321 | 55, 37, 40 |
| Write p99 of those 4 s | 186, 127, 219 | 36, 26, 27 |
| A node is paused for 250 of every 500 ms: search p99 | 32, 80, 111 | 42, 33, 33 |
| Its worst 1-second p99 | 39, 162, 172 | 48, 37, 38 |

Six processes with one CPU each, on an idle machine, at 1,200 searches/s:

| Figure | Before | After |
| --- | --- | --- |
| Paused half of the time: search p99, as a ratio | 2.22, 1.71, 1.49 | 1.40, 1.75, 1.91 |
| Its worst 1-second p99, with a steady p99 of 4 to 7 ms | 138, 22, 151 ms | 10, 16, 9 ms |
| A node stops: write p99 until redundancy, as a ratio | 11, 11, 16 | 1.7, 1.4, 1.5 |

The runs without a stall are presumably those without a write in flight.

With whole covers, interleaved replicas and two phases (`b61f216`), at 2,400 searches/s on one machine, the paused node gave
search p99 ratios of 1.49, 1.35 and 1.62, write ratios of 1.4 to 1.7, and worst seconds of 13 to 16 ms against a steady 8 ms.
Pauses of 1 s gave 1.56 and 1.23. One such run of an earlier build, on a busier cluster with a steady p99 of 23 ms, gave 2.58
and a worst second of 120 ms. Its cause is unknown.

For the slow network, one of six machines of `barrier_latency` had 9 ms of extra delay, and led one group. The median barrier
of its two followers took 3.3, 12.3 and 12.5 ms without the handover, and 3.4, 4.1 and 5.3 ms with it. In the first run, a
silence timeout had replaced the leader. Without faults, that example had three elections in 57 runs of 4 s.
