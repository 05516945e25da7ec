# Mirrors for the WAL batches of an only replica

## Problem

An independent, model-run review listed two losses of a shard with one replica:

- One destroyed entry loses the shard's later writes, because they can depend on it. No reader of those bytes can do better.
- A salvage loses intact records that nothing confirms.

On a real node at cluster version 4, one zeroed 4 KiB sector made the node refuse to start in 4 of 4 runs. A salvage then ends before that entry.

## Options

Only the last was built.

| Option | Problem |
| --- | --- |
| Export the later unconditional writes for the operator | The destroyed write is still lost, and the result is a state that never existed. |
| Repeat the entries as `Relocate` records in the next batch | It needs no new format. But the acknowledgement would wait for another commit, and the damage would still need a salvage and its consent. |
| One parity block for each batch | It is cheaper for large batches. It needs checksums by block in a second header, repairs only one block, and readers would need the repaired bytes on the disk. |
| A second file | Two syncs for each commit. |
| **A copy of the batch in the same write** | It doubles the bytes of those batches. |

## Design

A batch with entries of a group whose quorum is one voter is followed by a copy with an inverted salt. The copy starts in its own block, and shares the
write and the sync. Recovery takes whichever is intact, points the entries at it, and has the file released like one with a read error. No operator acts.

The salt marks the copy because the first batch of the oldest file may have any number: an unmarked second batch could pass as the mirror of a damaged
first one. No flag announces a mirror, so the next batch is accepted with or without a gap of that size.

Release 0.4.0 would report such a log as corrupt, so mirrors start at cluster version 5. They pause while disk space is low, where admission counts each entry once.

**A wrong assumption.** Changing the recovery was not enough. The reader fetches neighboring entries with one read, which included the bad sector between them, and the
replica never opened. It now reads them singly after such an error.

## Cost

One node, one shard, 768 dimensions, a development build, four alternating runs each. The machine had a load of over 100 on 32 cores.

| | Version 4 | Version 5 |
| --- | --- | --- |
| Median upsert of one point, ms | 7.8, 7.5, 7.8, 2.4 | 3.6, 2.7, 7.8, 6.4 |
| Median upsert of 1,000 points, ms | 34, 43, 46, 38 | 48, 40, 40, 45 |
| Bytes written for 30 of those (92 MB of vectors), MB | 155 to 160 | 244 to 253 |
| Start after a zeroed sector | Refused | All 1,003 points |

The noise exceeds any difference in latency. The WAL bytes double, so a load that is limited by the WAL's bandwidth gets half of its rate; that was not measured.
A shard with two or more voters writes no mirror, unless it shares a batch with an only replica (`replicated_shard_logs_each_write_once`).

## The losses of a salvage

| Case | Result |
| --- | --- |
| A batch's only record, behind a destroyed checksum | The mirror has it. Without one, no fix is possible: nothing tells it from a damaged record. |
| Two adjacent batches with destroyed headers | Fixed for every format with trailers. A trailer has its record's offset in the batch, which locates the batch. Both batches were lost before, because only the second proves that the first was durable. |
| Batches from below cluster version 3 | No fix is possible for those bytes, which have one checksum. No supported version writes them. |
| Damage to the last batch, after a power loss | The mirror has it. If both are damaged, `wal/commit-record` reports the loss, as before. |

The first version of the search let each found batch extend to the end of the damage. That is quadratic in the old content of a recycled file, so each now ends at the next.

## Entries from before the mirrors

An independent, model-run test lost writes to one sector after all: 10 of 50 after a lower `replication_factor`, and all 50 after an earlier salvage, which copies
entries without mirrors and merges them into one record. Only new appends were mirrored, and steady writes postponed the checkpoint.

A sole voter now takes a checkpoint once it has applied the entries that it had at its start, at the change of its voters, or at the upgrade. Mirroring in the
salvage was rejected by reasoning, since it covers one of these cases. The cost is one checkpoint after each crash of such a replica. Its entries stay exposed
until that has ended. `last_replica_takes_a_checkpoint_of_its_entries_without_a_mirror` tests it.

## Limits

The two copies are adjacent, so 8 KiB of damage can destroy both copies of a small batch. A salvage then serves the earlier writes, as before.
Damage while the node runs is repaired only by its next start, if the entry is still needed.

## Tests

`wal/tests/wal/mirrors.rs` damages each block of a log, and cuts the power during mirrored writes. `only_replica_loses_no_write_with_one_destroyed_sector` and
`records_survive_the_destroyed_headers_of_two_adjacent_batches` also fail without their fixes. The tests of a lost entry now damage both copies, with the same assertions.
