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

## Writes that a scroll omits

Both sides were compared through the same reads, so whatever Qdrant hid was missing from the copy and from
its verification. Release 0.1.0 against three Qdrant 1.18.3 peers on loopback, one run each:

| Source | Result of 0.1.0 | Signal that is now used |
| --- | --- | --- |
| 42 operations queued with `wait=false` | "Equal" with 3,000 of 3,100 points | `update_queue.length` |
| `prevent_unoptimized` | "Equal" with 400 of 3,000 | `update_queue.deferred_points` |
| A replica rolled back by a `no_sync` recovery, factor 2 or 3 | "Equal" with 300 of 400 | The `majority` count exceeds the `all` count |
| The same, with one outdated vector | "Equal" | A retrieval with `consistency=all` omits the id |
| Two ids under two shard keys each | Exit code 0 with 200 of 202 | A count by `has_id` exceeds the number of ids |
| Cosine with float16, or a vector of length 2e-5 | 381 of 500, and that one, always "changed" | The source vector is normalized first |
| 11 incompatibilities | Approved by `--dry-run` | The server's own validation, run on one parameter at a time |

Found by reading: a resumed `--update` missed the changes before its position, so it now starts again, and
a collection could be verified against itself. That a failed operation gives status `red` with an optimizer
status of `ok` is from Qdrant's source, and was not reproduced.

A scroll that timed out behind a long update returned 500 with "read operations failed", not the expected 408.
Both are now retried.

Options for a lagging replica:

| Option | Assessment |
| --- | --- |
| Scroll with `consistency=all` or `majority` | Harmful. Qdrant drops the points on which replicas differ, and takes the short page for the last one: with `all`, one outdated vector ended a scroll after 20 of 300 points. `--update` would delete the rest. |
| Read every replica through its own peer | [Added later](../bugs/migration/migration-read-one-peer.md) for counts. It is exact, but needs the REST address of each peer, which Qdrant does not publish. |
| Fail if the counts of both sides differ after a pass | Not built. Every pass under writes would fail. |
| List ids on one replica, retrieve them from all, and compare the replicas' counts | Chosen. |

The retrieval also halves Qdrant's work on 12 shards without replication, because a scroll reads a whole page
from every shard. Verifying 20,000 points of 128 dimensions took 2.0, 2.0 and 1.9 s of its CPU time before, and
1.1, 1.0 and 1.0 s after (alternating runs, a little optimized build of Qdrant). Each further replica is read too.
Five passes under 225 write requests per second, with three replicas, reported no false staleness.

A wrong guess: the first error message advised turning `prevent_unoptimized` off. The points then stayed
hidden, and `deferred_points` disappeared, so the new code also reported "equal" with 400 of 3,000. In that
state, `points_count` is now compared with the exact count. It is approximate, so it is not used otherwise.

## Aliases

A pass creates the missing aliases last, and only if it is complete. Making them equal, as for indexes, was not built: an alias belongs to the whole cluster, so a pass could
redirect live traffic, and a migration into a second collection beside a live one could no longer verify. A conflict is therefore a warning.

Trial with Qdrant 1.18.3: 30,000 points in 3 shards, two named dense vectors (one `float16`), BM25 vectors, a stemmed text index with phrases, an alias, and strict mode with
`upsert_max_batchsize: 100` and without exact search. A client wrote through the alias 90 to 150 times per second during the copy and one update. After a pause and another update,
`--verify` passed, and 800 text and phrase filters returned equal ids through the alias on both sides.
