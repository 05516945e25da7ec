# Bounding what one log entry does

## Problem

In release 0.1.0, an entry's size said nothing of its cost.

| Request | Effect |
| --- | --- |
| `set_payload` of 30 kB on 100,000 ids, a body of 619 kB | 6 GiB on every replica, and again at every restart |
| Setting one key on 15,000 documents with a prefix text index | Searches of another collection stalled for 7 s |
| Deleting those documents | `/livez` stalled for 11 s |
| Deleting by `match.any` of 200,000 values | 21 s, and 1 GiB of log: the filter once per 512 points |

An entry was staged whole, and then applied under the replica's lock on an executor thread.

## Memory

| Option | Assessment |
| --- | --- |
| Only refuse such requests | The coordinator does not know the stored payloads, and an entry that is already in a log must still be applied. |
| Split the request into several entries | Ends the documented atomicity per shard. |
| Share one buffer among equal results | Covers only payloads that were equal before. |
| **Apply in steps, and publish at the end** | Chosen. |

The effect of a write on a point depends on no other point. So the mentions are sorted by id, and evaluated
in steps of 512 points or 1 MiB. A failure on the last point must change nothing, so a first pass looks for
failures. It keeps its first eight steps, which are all of an ordinary write; the others are evaluated again.
Flushes run between steps, but no view is published and no checkpoint is taken, so a crash replays the entry.
The entry above now applies under a 2 GiB limit, from the log of a 0.1.0 process that it killed.

Three things that the first design missed:

- Background jobs read the published view, and relied on its being the newest. During a long write it can
  list rows that have since been freed and reused, so they now read the applied view.
- An index build kept a copy of every payload that changed during a batch. It now keeps row numbers.
- One payload can be the problem. 64 MiB of `[0,0,...]` is 32 million values of 72 bytes as a tree. Updates now edit the
  text, and a property test compares their bytes with those of the tree form. Filters and indexes still
  parse, so a merge may not grow a payload beyond 2^20 values. That changes the effect of an entry, and is
  therefore a new variant.

Reads of a shard wait for every committed entry, because another replica may have published it. Bounded
memory alone would thus still let one request stop a collection's searches for many seconds, so the
coordinator also refuses more than 256 MiB of copied payload per shard.

## Threads

A step whose estimated cost exceeds 0.5 ms runs on its own thread pool; a small write changes no thread.
The field indexes are updated on a copy-on-write clone outside the lock, so one huge document blocks only its shard.

| Pool | Why not |
| --- | --- |
| That of searches | Its queue is first in, first out, and 64 shards would each put a step in it. |
| That of expensive reads | Ordinary searches wait for the entry, and would then wait for those reads. |

Neither was built. With applying off its threads, the Raft driver took any entry of over 1 s for a stall: the leader
handed over, and a deletion of 15 s ended with 504 on every run. Steps now count as progress.

A payload update skips each index whose top-level key has the same text as before.

## Writes by filter

| Option for a large filter | Assessment |
| --- | --- |
| As many ids per entry as the filter has values | Needs no new command, but one entry then deletes 200,000 points while reads wait. |
| Log only the values that the batch's points have | Misses a point that changes from one matching value to another. |
| **Log the versions that matched** | Chosen. The response lists the points that changed meanwhile, and only their entry has the filter. Restored versions need one more check ([consensus-review.md](consensus-review.md)). |

A fixed 512 points per entry is 0.4 s with the prefix index above. The coordinator cannot know that cost,
so it halves the batch, down to 16, while an entry takes over 10 ms and over 1.5 times the fastest one.
