# Hung disks

## Problem

Heartbeats need no disk. In 0.1.0, a node whose disk hung gave up its leaderships, but after 80 s it still counted as
healthy and was not rebuilt, so its shards had lost their redundancy unnoticed.

## Options

Only the last was built. The others were rejected by analysis.

| Option | Assessment |
| --- | --- |
| Exit, or stop answering heartbeats | Needs no other change, but a stall of shared storage would stop every node, including the reads that memory can serve. A process with a request in the kernel cannot exit either. |
| Let the controller interpret missing reports | `statvfs` answers from memory while writes hang, and neither routing nor `/readyz` would learn of it. |
| Publish the stall's duration in heartbeats | One measurement serves routing, status, readiness and the controller. |

## Design

The watchdog measures for how long one request has been pending: a WAL commit, or a step of a probe that writes, syncs and
reads one block every 2 s. The WAL alone misses an idle node and hung reads. The probe alone misses one lost request. A
completed request resets the duration, so a slow disk never accumulates one.

| Stall | Effect |
| --- | --- |
| 1 s | The node hands over its leaderships. Reads, delegated searches and transfers prefer other nodes. |
| 10 s | `status` names the node, and its replicas do not count toward shard health. |
| 10 s while most peers' disks respond | The node is not ready, and the controller treats it as down since that period began. |

The last row has its own duration, which restarts while most reachable peers are stalled too. With the total duration, the
disk that recovers last from a common stall would be beyond `rebuild_delay` at once, and would be rebuilt.

In simulation, syncs of 2 to 8 s, and a stall of all four disks for over 30 s with staggered starts and ends, change neither
the map nor any node's readiness.

A wrong guess: the groups' own timers for syncs and applies seemed to suffice for leadership. With only reads or file
creation hung, they never expired. The metadata leader then could not send its log to its own replacement, and 2 of the
first 700 random seeds had writes that waited for a hung leader.
