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
