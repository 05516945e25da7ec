# Health includes lag

## Problem

A replica counted as healthy once it had caught up after its start. On real processes of 0.3.0:

| Fault | Result |
| --- | --- |
| A follower's disk delivers 2 MiB/s, under 60 s of upserts at 10 MiB/s | The shard was `Healthy`. The documented reboot of the other follower stopped writes for 277 s. |
| The same disk under 5 MiB/s | The read p99 through the other nodes rose from 5 ms to 1.0 s, the timeout of a read barrier. |
| The leader's link has 10 Mbit/s, under writes of 6.5 Mbit/s | It stayed the leader, or became it again. The search p99 was 1 to 2 s, and writes failed. |

## The measure

`ReplicaLag` is the age of the oldest committed entry that a replica has not stored and applied. Entries or bytes would need a threshold
per workload. Ticks of 50 ms count the age, so no clocks are compared, and a pause of the measuring process is no lag.

| Who measures | Sees | Misses |
| --- | --- | --- |
| The replica, from the commit index in appends | Its disk and its apply loop, across changes of the leader | Its link: a commit index arrives behind up to 4 MiB of entries, which is 3.4 s at 10 Mbit/s |
| The leader, from acknowledgements | The link and the disk | The apply loop, and the time before its own election |

Both are used, and the larger one counts. A periodic read barrier would also give a follower a current commit index, but barriers start
failovers, and idle groups would send messages.

A node announces the lags of 250 ms or more to all peers, four times per second. A cluster without lag sends nothing. Heartbeats have a
released layout and describe nodes, and the controller's reports are 2 s old and time out on exactly the slow links.

## Reads

Refusing reads on a lagging replica needs no message, and was rejected. A long command delays all replicas alike, and each would refuse.
Every penalty that expires would also cost a request a round trip over the slow link. The router instead omits lagging replicas while another is responsive.

## Leadership

A leader behind a slow link has no lag: its entries do not commit. High commit latency is no evidence against it either, because slow follower
disks cause the same, and the leadership would move to one of them. The leader therefore measures how long its sent entries take to be *received*
by the fastest follower. It yields after ten receipts in a row that leave an entry of 400 ms or more outstanding. One large entry or the end of a partition
causes fewer.

- A handover pauses proposals for at most 500 ms, and needs the whole log on the successor. The queue that triggers it is about as long, so this pause lasts until the queue has drained.
- Only leading shows whether the link has recovered, so the preferred leader returns after 5 minutes, and then after twice as long each time.
- It yields only if the other voters form a quorum and none of that quorum avoids the leadership. So a saturated network moves each
  leadership once, and an orderly stop still has a successor.

[Two further rules](../bugs/network/slow-links-and-leaders.md) cover a saturated link that is too fast for that delay, and slow links of both followers.

## Replacement

The first design replaced a replica that had lagged for a fixed time while its peers were healthy. That fails in a write flood: the fastest majority
sets the commit rate, so it never lags, and a replica that is 5% slower falls behind without limit. A threshold on the lag only postpones that rebuild.
So the lag must grow by half of a window of five rebuild delays, which means less than half of the peers' rate. A replica that catches up after
maintenance has a falling lag. One between half and all of the rate is left to the alert.

The transfer is an ordinary rebuild, so it needs no new command. It starts only while the cluster has no other rebuild, which needs no state in the map.

## Results

The three faults on real processes, one run each, with a debug build on a busy machine. No request failed.

| Fault | Now |
| --- | --- |
| The slow disk under the bulk load | The shard is `Degraded` and the replica `lagging`, so the reboot does not start. |
| The slow disk under 5 MiB/s | The p99 is 8 ms through the other nodes, and 9 ms through the slow one. |
| The leader's slow link | The leader yields within the first 10 s, in which no request took more than 832 ms. In the next 110 s, the search p99 is 6 to 10 ms. |

`recovery/slow_replicas.rs` uses a new bandwidth limit of the simulated network. Five of its tests fail without the change.
`write_flood_starts_no_rebuild` guards the rate rule, and passes without any replacement too.
