# Showing an operator what happened

## Problem

A query of 1.7 s left no trace, no metric named a collection, and the console computed its charts from the scrapes of an open page. Opened after an outage, it showed good service.

The options below were compared by reasoning. Only the chosen ones were built.

## The history

| Option | Verdict |
| --- | --- |
| Each node keeps its own hour, and the console's node asks all of them | A node that an overload has killed takes the evidence with it, and each poll of the console contacts every node. |
| The metadata leader collects | The history is unavailable during the outages that matter most. |
| Store it on disk | A new format, and writes on a disk that may be the problem. It would survive a restart of all nodes, which the chosen design does not. |
| **Every node fetches every node's samples (chosen)** | With 120 nodes, each makes and answers 24 calls per second of about 80 bytes. A node that restarts or was cut off fetches what it missed, because each peer also keeps its own hour. |

Intervals are numbered by each node's wall clock, so a skewed node shifts its share by that skew. A sample more than a minute ahead of the caller is withheld; otherwise the caller's position would pass all later correct samples.
The quantiles moved from the page to the server, which keeps the response at one point per interval instead of 22 counters.

## Slow requests

Qdrant's log stores request bodies. Values in filters and payloads can be personal data, and a body has up to 32 MiB, so this log stores a shape of at most 512 bytes.
The service consumes the request before its duration is known. The shape is therefore formatted for every request, at the cost of two allocations; cloning the filter would cost more.
A ring of the latest requests would hold only the last second of an overload, so the log keeps the slowest of each shape.

Stages reuse the timers of the stage histograms. The parts of a round overlap, so a request keeps each stage's maximum, not its sum. A timer holds its scope, because a timeout drops it outside of that scope.

## Bulk deletions

The write path returns no count of deleted points, so the event states the request. An application that deletes by filter all day would have displaced every fault from the 500 events, so deletions have their own list, merged by shape.

## Connections and certificates

`GOAWAY` is sent once per period of unreadiness, after 10 s. Sending it at once would let the client reconnect to the same node before a load balancer has noticed, and sending it continuously would loop when no node is ready.
The certificate's modification times are polled. A watch would have to follow the directory link that Kubernetes swaps.
