# A WAL salvage emptied an undamaged shard

**Found by** an independent, model-run test of the salvage on real processes.

**How it showed.** A collection that was created after the damaged batch had 0 of 50 points after `--salvage-corrupt-wal`. It
took cluster version 2, or a crash before the next `wal-summary`.

**Cause.** The scan joined two positions across a gap only if they had one term, or if the summary had both. It applied that rule to the
purged position too. A new group has the implicit position (0, 0) before all gaps, so its first entry never qualified. The same held for
the first entry of a new term after a complete purge.

**Fix.** The rule exists because a missing record may have replaced the earlier entry. Two more cases exclude that:

- The earlier position is the purged one, which is committed, and the entry was written after the purge. The opposite order stays
  unconfirmed: the gap may have replaced the entry before the purge.
- The summary has the earlier entry, and no record is missing between the summary and the later entry.

**Tests.** The three `salvage_keeps_*` tests in `wal/tests/wal/salvage.rs` fail without the fix.
`salvage_drops_a_replaced_entry_after_a_purge_that_follows_the_damaged_batch` covers the opposite order. The first version of the purge
test passed without the fix, because a file release repeated the purge after the damaged batch.

**Cost.** None.

**Limit.** With (index 1, term 1), a gap, and (index 2, term 2), the gap may hold (index 1, term 2) or only records of other groups. The
WAL cannot distinguish these without a summary that follows the gap, so the salvage still drops index 2 and all later entries.
[A later fix](salvage-lost-writes-of-other-shards.md) removes this limit from cluster version 3.
