# Refusing reads by their queue wait

It replaces the controller of [overload.md](overload.md), which [the write queue](write-queue.md) had left to reads and writes by filter.

## Problem

That controller had three modes, and moved its limit in steps of 1/8. It refused requests after a slowdown of 700 ms, although the cluster
was below its capacity before and after. Only successes were evidence, so it missed an overload whose clients all timed out.

## Options

| Option | Assessment |
| --- | --- |
| Time each queue on the replicas, and return the wait with each part | Not built. A read waits in executors, thread pools, disks, frames and links. One unmeasured queue means no refusal, a link cannot be timed, and nodes of cluster version 3 report nothing. |
| A queue before a window of pending reads, as for writes | Not built. The reads that a failover holds would fill the window, and delay those of other collections. |
| The latency above that at the start of the backlog (chosen) | It includes every queue. It is an estimate: the service time is the lowest mean latency of this backlog, and is forgotten with it. |

A backlog starts when most reads take over 50 ms, and is an overload once it has grown for 1.4 s. An interval without completions counts as at most 500 ms,
so no failover qualifies. Little's law then gives the limit in one step: the success rate times the service time plus the target wait.

## What failed

The unit tests model a server of 1,000 requests per second, in virtual time.

- **Coordinators ratcheted their limits.** A coordinator at its lowest limit took the current latency as its service time, in case the requests had become slower.
  With 12 coordinators at twice the capacity, the latency reached 3.0 s after 30 s. It now does so only if its rate has also halved, which a queue does not cause, and the latency stays under 500 ms.
- **Intervals ended only with a success.** At four times the capacity with a client timeout of 500 ms, nothing succeeded, so nothing was refused.
  Cancellations now end an interval too, and over 900 requests per second succeed.

## Results

The former controller fails four of the ten unit tests: the short slowdown, disconnecting clients, 12 coordinators, and requests that become slower or are held.

Three processes of one CPU each, debug build, on a machine with a load average near 100. Each window of 6 s followed 4 s of the same load:

| Offered searches/s | Successful searches/s, in three alternating windows |
| --- | --- |
| 1,800, about the capacity | 1,719, 1,790, 1,825 |
| 3,600 | 1,745, 1,953, 1,875 |

An earlier run was worse: 1,869 of 2,000, then 1,500 of 4,000, which is 80%, and 1,223 of 8,000. The load of 500 that followed had no error.
The latency of refusals, and the former controller under this load, were not measured.

## Limits

- The first 1.4 s of an overload are admitted whole, twice as much as before.
- Requests that become up to a third slower than the target during an overload keep a limit below the capacity, until the load falls under it for a second.
- Clients whose timeout is shorter than a stall can cause refusals until a few hundred milliseconds after it.
- It has not run on 120 nodes.
