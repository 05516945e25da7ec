# Migration from Qdrant

## Problem

A collection must be copied while it receives writes, and later passes must find changes and deletions.
Qdrant's scroll API has no change feed, and returns no point versions or checksums.

## Options

| Option | Assessment |
| --- | --- |
| Import a Qdrant snapshot | Not built. It depends on Qdrant's internal file formats, and has no incremental form. |
| Keep a hash of each point in a local file | Not built. It saves the reads of the target, but the file grows with the collection, and the target is never checked. |
| Scroll both sides in id order and write the differences | Chosen. Copy, update and verification are one algorithm, memory is a few pages, and the position is one id. |

The cost: every pass reads all points, so writes pause for one full pass at the cutover.

## Trial

Qdrant 1.18.3 as the source, six nodes in three racks as the target, keys and TLS on both, all on
loopback. A development build on an overloaded shared machine, one run each. The collection had
50,000 points of 128 dimensions and six payload indexes.

| Pass | Result |
| --- | --- |
| Copy, terminated after 3 s and resumed | Resumed after 18,000 points, and took 4.0 s more |
| Verification | 4.6 s |
| Update after 100 insertions, 200 changes and 200 deletions | Found exactly those |

The trial found one defect that the tests, whose source is liveshard, could not: Qdrant returns an unset
`is_principal` as null, so an equal payload index was reported as different in every pass.

Four threads of the official Python client then wrote, read back and searched without retries, during a
throttled rack replacement, 25 s of downtime of a rack in maintenance, the fill of a new node, a backup
and a restore. None of 6,066 requests failed. Nodes were taken out of the clients' list before they
stopped, as a load balancer would.

## The duration of a pass

Writes pause for one pass, which ran on one thread. A scroll of ids alone now finds the page boundaries,
so that pages are independent tasks. The saved position still advances in id order.

Verification of 50,000 points of 384 dimensions, Qdrant 1.18.3 against three nodes, with TLS and release
builds. Each cell has three runs that alternated with the sequential version. The load average was 103
to 127 on 32 CPUs, so the CPU times are more reliable than the elapsed times.

| Version | CPU time of the command, s | Elapsed, s |
| --- | --- | --- |
| Sequential with one prefetch, parsing through `serde_json::Value` | 3.8, 3.6, 3.3 | 6.5, 6.6, 5.6 |
| One task, vectors parsed by `serde-untagged` | 4.5, 4.8, 4.7 | 10.1, 11.6, 10.5 |
| Four tasks, the same | 5.0, 5.0, 4.8 | 5.5, 5.7, 5.8 |
| Sequential, second series | 3.4, 4.0, 3.1 | 10.8, 13.3, 6.9 |
| One task, vectors kept as text | 2.7, 2.5, 2.7 | 11.0, 13.8, 10.3 |
| Four tasks, vectors kept as text (chosen) | 3.1, 2.9, 2.5 | 7.9, 6.8, 4.9 |

A wrong guess: parsing directly into `f32` seemed cheaper than building a `Value`, but it took 30% more
CPU time. Vectors are now parsed only if their texts differ. 45% of the remaining CPU time validates JSON.
gRPC would avoid that, but needs a second port on both sides, and was not built.
