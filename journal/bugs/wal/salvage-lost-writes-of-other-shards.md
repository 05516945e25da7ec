# Damage to one shard's WAL entry cost other shards their writes

**Found by** the fix in [salvage-emptied-undamaged-shard.md](salvage-emptied-undamaged-shard.md), which listed the first case as a limit. A model's reading found the second.

**How it showed.** In tests of the WAL, a salvaged shard without any damaged byte had lost all its writes from some entry on:

1. Its log had (index 1, term 1), the damaged batch, and (index 2, term 2), and no later `wal-summary` existed.
2. It had a record in the same batch as the damaged entry.

**Cause.** In the first case, the readable bytes were the same whether or not the damaged batch had replaced index 1. In the second,
one checksum covered the records of all shards.

**Fix.** From cluster version 3, a record that starts a term or shares its batch ends with a trailer: the term of the preceding entry,
a checksum, and the record's position in the batch.

- An index and a term determine an entry, so the salvage joins two entries across a gap if the second names the term of the first.
- It keeps each record of a damaged batch whose own checksum is valid. That checksum includes the file's salt, the batch number and the
  sequence, so neither client data nor the old content of a recycled file passes.
- It does so only if the next batch shows that the damaged one was durable. A recovery has discarded a torn batch, and reused its sequences.
- A replica now starts in at least the term of its last entry, because the damaged record can be the hard state of that term.

**Failed attempt.** The first version read a damaged batch only forward. The test happened to flip a bit of an entry's length, which hid
all later records. The position in the trailer lets the salvage read those backward.

**Tests.** These fail without the fix: `salvage_keeps_a_new_term_of_an_undamaged_group_without_a_later_summary`,
`salvage_keeps_the_records_of_other_groups_in_the_damaged_batch` and
`replica_whose_hard_state_is_lost_repeats_no_term_of_its_log`. Those in `salvage_scan.rs` flip each bit of a batch, and cover torn ones.
The test of the rule for summaries now appends its new term without a trailer, and keeps its assertions.
Three versions of a test with concurrent writes to a whole simulated node passed without the fix, and were dropped. The reason is unknown;
their writes may not have shared a batch.

**Cost.** 14 bytes or a few more for each such record. The data is not hashed again. Logs without trailers still open, but a build
without this fix reports a log with them as corrupt. No release runs at cluster version 3 without it.

**Limits.** Records without a trailer are salvaged as before. All records of a batch are lost if its 32-byte header is destroyed, or if
no next batch is readable. Such a last batch equals a torn one. A lost sector loses every record in it.

## Damaged headers and the last batch

Both limits were removed without a format change.

- **The header.** A record's checksum includes the batch number and the sequence, so it can confirm a guess. The salvage tries the stored
  numbers, those after the preceding intact batch, and those before the next one. The only record of a batch has no trailer, and is
  verified with the batch's checksum under the guessed header.
- **Finding the records.** Reading backward needs the batch's length, which is in the header. A search for trailers replaced both directions.
- **The last batch.** `wal/commit-record` or `wal-summary` proves that it was durable. Their sequence alone does not suffice: a recovery reuses
  the sequences of a torn batch, so any other header that reuses them rejects the records.
- **A wrong assumption.** Changing the salvage was not enough. Without a later summary, recovery took the batch for a torn one and overwrote
  it before any salvage could run. It now reports a corrupt WAL if the commit record covers an intact entry there. Salvaging without the flag was
  rejected by reasoning, because it needs as much free space as the WAL.

**Tests.** `salvage_keeps_the_records_behind_a_damaged_batch_header` and `salvage_keeps_the_intact_records_of_a_durable_last_batch` fail without
the fix. `intact_records_of_a_torn_last_batch_are_discarded` and `last_batch_is_applied_only_if_it_was_durable` cover torn batches.

**Remaining limits.** See [wal-mirrors.md](../../decisions/wal-mirrors.md). A record without a trailer or a mirror is lost with the
checksum of its batch.
