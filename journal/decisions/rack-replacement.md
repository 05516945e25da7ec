# Replacing a rack under load

[bulk-cpu-class.md](bulk-cpu-class.md) has since replaced the limit that followed the latency of reads.

## Problem

The first replacement of a rack of 120 nodes raised the search p99 from 138 to 462 ms, and failed 17 requests. The
causes were separated on 30 virtual machines of 2 vCPUs, in six racks, with 16 shards and 800,000 points of 1536
dimensions. As on 120 nodes, a node holds 1.6 replicas. Each figure is one run, and the hosts' other load varied.

## The client

Both attempts of the 17 requests went to destroyed nodes. A client cannot know that a node is about to fail, so
avoiding silent nodes is not enough; the retry now goes to another rack. The client also waited 2 s for a silent node,
which put a sixth of 2 s of requests into the tail. It now retries after 400 ms without any response, including to a
health check. Both are changes to the benchmark, and clients need them too. No request failed in later runs, except 8
in one that gave the client the wrong racks.

## The failover

A shard with a write in flight serves no read until it has a new leader, and every search needs every shard.
Heartbeats take 300 to 400 ms to report a silent node. A follower whose barrier gets no answer for 50 ms now starts a
pre-vote. The leader's next append cancels it, so an election needs two followers to hear nothing for 100 ms or more.

Three racks were paused in turn for 1.5 s, within 14 s at 1,800 searches/s:

| Variant | p99 and p99.9 of a batch on the coordinators, ms |
| --- | --- |
| Heartbeats only | 404, 572 |
| Early pre-vote | 120, 170 |
| Also weighted routing, 512 saved hedges instead of 64, and a penalty of 200 ms instead of 20 | 101, 202 |

Not built: letting two followers infer the commit. It would remove the stall, but every read would have to wait for
the entries that are durable on a follower, which makes reads depend on the leader's disk.

## New nodes

When the replacements joined, the p99 of that second was 930 ms. The guess was the codebook's download. In fact a new
node needs 1 s to find that a peer it has never heard is down, and has earned no hedges yet. Preferring peers that
have answered gave 113 ms. Readiness now also waits, for up to 3 s, for the codebooks and the status of every peer.

## Transfers

| Version | Searches/s | p99 before, and until redundancy | Duration of the transfers |
| --- | --- | --- | --- |
| Pacing by disk latency | 1,800 | 50, 343 ms | 9 s |
| Also by idle CPU time ([rebuild-latency.md](rebuild-latency.md)), and the routing of new nodes | 2,500 | 57, 142 ms | 18 s |
| Also by the latency of reads | 2,500 | 71, 105 ms | 29 s |
| The same, reacting only to two slow windows in a row (two runs) | 2,500 | 81, 131 and 84, 132 ms | Over 28 s; the runs ended first |

The last two rows had 29 nodes, and a rack that was paused, erased and restarted.

In the first row each source sent up to 570 Mbit/s. TLS and the network's normal-priority work filled both cores of
two of them, where reads queued for 100 ms. The CPU limit missed part of this, because these machines saturate at 75%
of the CPU time that they report. With a fixed limit of 15 MB/s, the p99 still rose from 80 to about 110 ms,
presumably because each chunk left in one burst.

Only the latency of whole reads shows every such resource. Each node therefore compares the p95 of its clients' reads
with that before the transfers, and adapts a limit on its own transfers. Limited chunks leave in pieces of 64 KiB; this
was not measured by itself. With one binary, the typical one-second p99 during the copy was 2.1 times that before it
without the limit, and 1.2 times with it. Single slow windows, from pauses of other machines, kept the first version
near its floor, hence the last row. The cost is a slower rebuild on nodes that have little to spare, and a slow start
of about 1.5 s. A node whose own clients send fewer than 20 reads/s has no signal, and no limit.

## Placement

After the second row's rebuild, the p50 stayed at 38 ms instead of 30. Each new node had taken one replica, and the
others had gone to serving nodes, in pairs of shards that no other node had. A lost node's shards now stay together
on a new node, up to the mean replica count. Two copies then share one disk, but the cover of 120 nodes stays 40.

## 120 nodes again

Single runs at 10,000 searches/s, with 32 concurrent transfers:

| Version | p99 before, and until redundancy | Until redundancy | Failed requests | Slowest collection change |
| --- | --- | --- | --- | --- |
| Before these changes; the machines were destroyed | 138, 462 ms | 55 s | 17 | 565 ms |
| `2ae754b`; the machines were disconnected, erased and restarted | 142, 204 ms | 67 s | 0 | 323 ms |

The p99 during transfers was 164 ms. The rest comes from the 2 s around the failure, with one-second p99s of 672 and
593 ms. The shards had 40 distinct replica sets before and after. On 12 nodes at 12,000 searches/s, the same
procedure gave 39 ms before, 57 ms until redundancy, and 51 ms during transfers.

For one destroyed node the earlier version gave 117 and 119 ms, and 31 s. It copied single shards of 2.2 and 17.6 GB in 39 and
326 s, restarted them in 1.2 and 5.1 s, and then used 340 to 510 and 1,870 MiB.
