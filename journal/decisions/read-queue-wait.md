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

## On 120 nodes

[Under overload](time-use.md), successful searches took 1 to 2 s there, and a sixth of all requests timed out instead of being refused. The rule against ratcheting had been tested only with evenly spaced arrivals.
One of 120 coordinators completes 35 requests per second, so its rate over 300 ms often halves by chance. Each time, it took the queue's latency as its service time.

The rule now compares a mean over 2 s, allows for two standard deviations, and ignores intervals in which most requests were cancelled. A model with 120 coordinators, random arrivals,
a latency of 70 ms without a queue and a client timeout of 2 s gave this after 17 s of overload. A cell has the successes as a share of the capacity, and their p50.

| Capacity, load | Before | Now | With a lowest limit of 8 instead of 32 |
| --- | --- | --- | --- |
| 4,000/s, twice | 86%, 1,989 ms | 99%, 923 ms | 99%, 210 ms |
| 4,000/s, six times | 75%, 1,995 ms | 100%, 944 ms | 100%, 256 ms |
| 20,000/s, twice | 1,385 ms and rising | 99%, 177 ms | 99%, 110 ms |

The last column was measured with the rule disabled. It was not chosen: on those machines a search takes 100 to 200 ms without any queue, so 960 pending searches would cap the rate at 5,000 to 10,000/s.
The lowest limits of 120 coordinators thus still admit 3,840 requests, and with a capacity of 1,000/s, 14% of the capacity is lost to timeouts.

## Refusals below the capacity

At 20,000 searches/s, each of 120 nodes receives 167, so a limit of 32 refuses from a latency of 190 ms. [Batching](search-delegation.md#the-third-design-searches-of-40-nodes) alone takes most of that.

| Change | Reason | Refusals in its unit test, before and after |
| --- | --- | --- |
| No overload before the latency has reached 400 ms, or the clients' timeout | Routing and delegation need a few seconds to leave a machine that has slowed down. | 186 of 7,200, and 0 |
| The limit allows for three standard deviations of the pending count | With the first change, 120 machines still refused 3% to 4% at limits of 32 to 40, while no replica set had a queue. Each refusal renews the backlog. | 260 of 3,500, and 0 |
| A lowest limit of 128 (rejected) | On those machines, the throughput fell to 13,000 to 18,000/s at a p50 of 1.6 s, because delegation then ended. It would also lengthen the queues of slower clusters. | |

The second change was not measured on machines. The cost of the first is that a slight overload reaches 400 ms once before it is limited.
