# Lowering the cost of a write

## Problem

At `b4c9311`, a gRPC upsert of 100 points with three replicas cost 17 to 20 ms of server CPU time, and
searches under writes reached 55% to 66% of a fresh collection's throughput. Figures here come from a shared
32-core virtual machine at a load average of 80 to 170. Each is one run, and identical variants differed by
up to 10%. "Alternating" means single nodes with copies of one data directory, which received the same REST
requests in turns.

## Roofline

By arithmetic, one 384-d point with three replicas needs about 45 µs: 20 to encode it once, and per replica
about 3 to copy and checksum it for the socket and the WAL, 4 to hash and write its file, and 1 to parse its
payload. It took 170 to 200 µs. The profile is flat. These shares were taken after the first change below:

| Part of a bulk upsert in 3 shards | Share |
| --- | --- |
| Four field indexes, mostly copying and freeing tree nodes | 20% |
| The rest of the apply step | 10% |
| Encoding | 13% |
| Threads that flush and compact record files | About 20% |
| Posting merges | 7% |
| Protocols, sockets and thread wakeups | The rest |

Each write publishes a view, so the next write copies one path in each of about 20 trees, from memory that
is not cached. For single writes, the kernel takes 30% to 40%, in TCP and in wakeups.

## Changes

Together with the index's cheaper encoding, they raised bulk upserts from 51 to 68 per CPU-second, in two
simultaneous clusters. Single writes did not change measurably: 1,240 against 1,204 upserts. Only the old
binary had link-time optimization.

| Change | Its own gain |
| --- | --- |
| The id index stores a prefix of each id beside its row, and an upsert replaces the entry once. | Its search fell from 1.0% to under 0.5% of a bulk upsert. Ids take 20 bytes instead of 28. |
| One buffer segment per write instead of one per point, and merges that combine sorted runs instead of scattering and sorting entries | Building segments fell from about 5% of a bulk upsert to about 2%, by profile. |
| A size ratio of 4 between segments instead of 16 | Alternating, twice: 12.0 to 11.8 ms and 13.4 to 13.1 ms per 100 upserts, with equal search cost |
| Prefetch the reference counts of a tree node's children before cloning it. | Alternating: 424 to 401 µs per upsert, and no gain for payload updates. That is within the noise. |
| Skip strings with `memchr` in the depth check of a payload. | The check was 16% of a 64 KiB upsert. All changes together: 381 to 478 per CPU-second. |
| Parse only the indexed keys of a payload. | Not measured alone. |
| Reject another shard's id by its hash range, and combine reads of records that alternate between shards. | Not measured alone. A retrieval searched every local shard for every id. |

## What did not work

**Merges triggered by searches** (added in `410bd72`, removed in `2ca26eb`). The guess was that searches under
writes lose time in each shard's small segments, which only an idle shard merges. So a segment absorbed all
smaller ones once it had served one search per two merged rows. The test alternated five nodes with 250,000
points in 16 shards, request by request. It rewrote every point and then sent the benchmark's write mix,
except to the control. The figures are CPU µs per search in three successive windows, including the writes.

| Control | Ratio 16 | Ratio 4 | Ratio 4, 2 rows per search | Ratio 4, 8 rows per search |
| --- | --- | --- | --- | --- |
| 876 | 1,106 | 1,069 | 1,072 | 1,092 |
| 757 | 891 | 904 | 892 | 923 |
| 694 | 848 | 835 | 845 | 851 |

Every policy reaches 79% to 85% of the control. Windows of 3 s directly after a rewrite gave 59% to 104% on six
nodes, because the slow ones contain the rewrite's compactions and the checkpoint that follows 10 s later.

**Another allocator** was expected to save the 8% to 16% that mimalloc showed in every profile. That time was
the first cache miss on a new block, and jemalloc only moved it to the caller. See [memory.md](memory.md).

## Rejected by arithmetic

- A buffer of 8 pending changes in each copy-on-write column would save about 10% of an upsert and cost every
  search about 0.5%. The benchmark's mix has 40 searches per upsert.
- Smaller leaves in the index of a field with distinct values would save about 6%, but a range filter would
  visit four times as many.
- Collecting record files at one half of garbage instead of one quarter would write each byte twice instead of
  four times. Every rebuild would copy about a fifth more.
- Delaying the commit notification to followers would save two of a write's six Raft messages, but a follower's
  next read would wait for it.
