# One damaged WAL entry made all only replicas of a node unusable

**Found by** an independent, model-run check of WAL damage. It remained a limit of [damaged-wal-end.md](damaged-wal-end.md) and [wal-bad-sectors.md](wal-bad-sectors.md).

**How it showed.** After a flipped bit in a retained entry of any replica, a node with an only replica never started again. No
command could serve its intact checkpoints. In a cluster of one node, that was all data.

**Cause.** The only exit from a corrupt WAL was a rebuild from peers.

**Fix.** `--salvage-corrupt-wal` turns the corrupt WAL into a truncated one, for which a procedure exists.

1. The node writes `wal-truncated`, and renames `wal/` to `wal-salvage/`.
2. It copies each group's intact prefix into a new log. An interrupted copy starts again.
3. It moves the original to `corrupt-wal/`.

The new log has lower sequences, so the boot record and the peers treat it as an old disk, and replicated shards run that check.
Only replicas wait until the operator deletes the marker, so a permanent flag loses nothing silently.

A missing batch may have replaced entries, and a later batch may continue the replacement. Joining the old entries to it would break
Raft's log matching. Entries on both sides of a gap are therefore joined only if they have one term, or if the summary has both.
[salvage-emptied-undamaged-shard.md](salvage-emptied-undamaged-shard.md) adds two cases.

| Rejected by reasoning | Why |
| --- | --- |
| Cutting the whole log at the damage | It loses the later writes of all groups, and the records that repeat the state of idle ones. |
| Repairing the log in place | The sequences would stay, so peers would take incomplete replicas for intact ones. |
| `recover shard` from `outdated/` | It needs a running cluster, which a single node lacks. |
| Applying the entries after the damaged one | The shard would serve a state that no client history explains. |

**Tests.** `only_replica_continues_from_the_intact_part_of_a_corrupt_wal` first shows the refusal.
`salvage_of_a_wal_without_an_intact_header_loses_no_write` and `wal/tests/wal/salvage.rs` cover headers, replaced entries and power losses.

**Cost and limits.** The copy needs free space for the retained entries. A shard with a damaged entry also loses its later entries, and
only the original log has them. The operator must accept a loss even if no only replica had one.
