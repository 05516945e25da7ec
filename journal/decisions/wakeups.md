# The cost of a search outside the index

## Problem

With 12 points in the collection, a search through gRPC cost about 750 µs of server CPU time on 3 nodes with one
shard, and 2,100 µs on 6 nodes with 64 shards. That is more than the index takes for a million points.

All figures are from one shared virtual machine with 8 vCPUs, with encrypted peer traffic and two executor threads per
node. Consecutive runs differed by up to 50%. Variants therefore ran at the same time, as separate clusters, which
left about 2% between equal ones. A range covers three windows of 6 s.

## Roofline

A linearizable read needs one round trip to a peer. With the client's request, that is three wakeups and three sent
packets on 3 nodes, and seven of each on 6. The servers made 4.7 and 15 context switches per search.

Waking a thread took 19% to 24% of the profile, mostly for the interrupt to an idle vCPU. TCP took 10%, tokio 8% to
11%, the allocator 7% and TLS 2% to 4%. The rest is flat: a woken thread runs with cold caches, so a heartbeat round
trip, which does nothing, costs about 100 µs there.

## Changes

Each row adds one change to the row above. The unit is CPU µs per search.

| Change | 3 nodes, 800 searches/s | 6 nodes, 400 searches/s |
| --- | --- | --- |
| None | 751 to 763 | 2,117 to 2,146 |
| A sender writes to an idle socket itself, instead of waking the connection's task | 737 to 763 | 2,047 to 2,081 |
| A barrier's answer returns on the connection of its request, with the TCP acknowledgement | 733 to 750 | 1,985 to 2,071 |
| A barrier asks one peer instead of every leader ([read-barrier.md](read-barrier.md)) | 737 to 757 | 1,829 to 1,902 |
| A gRPC response and its trailers share a system call | 766 to 783 | 1,883 to 1,907 |
| A read yields only during a backlog, and the local part starts last instead of yielding | 707 to 739 | 1,753 to 1,867 |
| For comparison: one executor thread | 643 to 665 | 1,664 to 1,740 |

The last two changes came with another build, and three clusters of each build gave 839 to 897 against 762 to 835 at
500 searches/s. The gain of the combined gRPC write is thus within the noise of the servers' time; it stays because
it saves a packet per response.

Wrong guess: that `yield_now` costs one `epoll_wait`. `strace` showed a `futex` call after it, which wakes a second
thread. That thread then owns the I/O driver, so each new timer wakes it again.

Heartbeat timers of all peers now expire at the same ticks. This was not measured alone.

## What did not work

- **Searching while the barrier is in flight**, and keeping the result if no entry was applied meanwhile. It can save
  one wakeup. With 100,000 points it gave 1,195 to 1,410 against 1,169 to 1,332 on 3 nodes, and 3,266 to 4,167
  against 3,493 to 3,840 on 6. Under writes it would search twice.
- **A shortcut for quorums of three voters** in the barrier: 1,195 to 1,410 against 1,164 to 1,452.
- **Program text on huge pages**, copied at startup: 867 to 967 against 762 to 835. The probable cause is that the
  processes no longer share their code in the CPU's caches.

## Link-time optimization

Fat LTO with one codegen unit gave 1,336 to 1,599 against 1,419 to 1,740 for thin LTO on 6 nodes, about 7% less in
each of nine pairs of windows. Its build took 6 minutes longer.

## Not built

- Keeping idle executor threads asleep until the others are saturated. The last row bounds the gain at 5% to 10%, and
  tokio has no such option.
- Profile-guided optimization, which needs a training workload in the release build.

## Later changes

The [foreground executor](foreground-executor.md), [shared huge pages for the text](program-text.md) and a [profile-guided build](build-profile.md) were built afterwards.

Idle heartbeats were about two thirds of the control thread's 7% on 36 loaded nodes, by their count. Above 20 peers, they are now 15 ms apart per peer instead of 5, and
still at most 600 ms. That is 600 instead of 200 ms on 36 nodes, and saves 3% by calculation; it was not measured alone. The cost is that a silent peer to which nothing is
sent is noticed up to 400 ms later. Clusters of up to 21 nodes and of over 101 are unchanged.
