# A migration pass locks its target

**Problem.** `migration_update_reverts_write.py` showed that `--update` reverted a client's change of a vector, and exited with 0.
A pass also copied a point that a client had deleted ahead of it. The preconditions of [migration-reverted-concurrent-writes.md](../bugs/migration/migration-reverted-concurrent-writes.md)
cannot see either, and made requests exceed the body limit (`migration_chunk_exceeds_body_limit.py`).

| Option | Result |
| --- | --- |
| A condition on the point's version | Not built. It misses the deletion of an absent point. |
| A token in the collection's `metadata` | Not built. Snapshots and clients copy that object, and release 0.3.0 would store the token without enforcing it. |
| A lock in the shard map, outside `CollectionConfig` | Chosen. No snapshot can contain it, and its command requires cluster version 4. |

**Design.** Each change of the lock fences the collection's shards, so a coordinator checks a write's token against its own map.
A refusal reaches no shard, so it confirms the map first. The metadata state machine checks index changes and restores.
The pass locks before it reads the target, so the preconditions and the second check of each range were deleted.

Each process has a new token, and takes over a lock of the same source. That needs no lease, and refuses the delayed writes of a killed
process. An interrupted pass keeps its lock; a pass that refuses its target releases it.

**Wrong guess.** The first version refused cluster version 3 at once. The format tests resume a migration as soon as the upgraded nodes are
ready, which is before the version rises, and six failed. `migrate` now waits up to 10 s for it.

**Cost.** An `--update` by mistake on a live target refuses the application's writes while it compares, and until `--unlock` if it is killed.

**Time.** One run each of debug builds on 4 CPUs of a busy machine, so only the factor of `--update` means anything. One node held both
collections: 10,000 points with 32 dimensions and 40 payload values, of which 3,000 changed and 2,000 were deleted.

| Pass | 0.3.0 | With the lock |
| --- | --- | --- |
| First copy | 0.22 s | 0.27 s |
| `--update` | 1.17 s | 0.39 s |
| `--verify` | 0.09 s | 0.07 s |

**Tests.** Without the coordinator's check, three tests of `stale_maps/migration_locks.rs` and two of `operator/migration/locks.rs` fail.
