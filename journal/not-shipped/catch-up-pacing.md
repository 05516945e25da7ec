# Pacing a write flood for a restarted replica

Built in "Pace a write flood while a restarted replica catches up", and removed in "Remove the pacing of write floods again".

## Problem

Under 100 writers of indexed text on four nodes of 1 GiB, two of seven restarts were not ready after 30 s. One became ready 4 s after the load had ended.
Similar loads on 0.3.0 took at most 17 s.

0.3.0 was ready once it had applied the commit index of its start, however far behind it was by then. Readiness now also needs a
[lag](../decisions/replica-lag.md) under 2 s, because stopping the next node would otherwise stall all writes. In a flood, the other two replicas accept
writes as fast as they can apply them, so an equal third one never gains on them. The wait is correct, but nothing ends it.

## Design

While a shard's queue stood and a voter had a steady lag of 2 s or more, the leader halved its write rate. A growing lag was to mean a slow disk,
for which no write should wait.

## Result

In the simulation, with equal disks of 2 MiB/s and an outage of 4 s at twice the capacity:

- The node needed 20 s before it accepted entries.
- A lag starts at zero then, and grows by one second per second until the whole initial backlog is applied. That took over 60 s.
- Afterwards it still grew by 0.4 to 1.0. The cause was not isolated; old entries come from the leader's saturated disk.

So the pacing ran for 4 s of 200 s, and the node never became ready. The trend of the lag cannot tell a restarted replica from a slow one.

## Not tried

The follower could report that it is starting, and its rate of applied bytes. The leader would then admit half of that rate, for a bounded time.
