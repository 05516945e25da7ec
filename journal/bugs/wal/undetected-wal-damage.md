# An only replica silently lost its last write before a power loss

**Found by** the fix in [damaged-wal-end.md](damaged-wal-end.md), which listed it as a limit.

**How it showed.** In simulation, a node lost power just after it acknowledged a write, and one bit of that batch flipped. It then served
200 of 201 points. A real process that was killed, and lost its boot record, served 100 of 200.

**Cause.** Until a later write exists, such a disk equals one on which the power loss has interrupted the batch. The seal followed
after 1 s, `wal-summary` after 2 s, and the boot record does not survive a reboot.

**Fix.** A sole voter commits an entry only once `wal/commit-record` durably holds its WAL sequence. A shorter log then creates
`wal-truncated`, like one that contradicts the boot record. The record is one block that is overwritten in place, beside the next batch.
If a power loss damages it, the batch that it was to cover is unacknowledged, and proves the earlier ones.

| Rejected by reasoning | Why |
| --- | --- |
| An empty batch before each acknowledgement | It costs the same, but a truncation or a missing file removes it too. |
| `wal-summary` before each acknowledgement | It takes two syncs and a rename, and grows with the number of groups. |
| Waiting in the loop that confirms all groups | Replicated shards would wait too. |

**Test.** `loss_of_the_last_write_before_a_power_loss_is_detected` fails without the fix. It also showed that a power loss could undo the
operator's deletion of `wal-truncated`, which the node now syncs. The changed timing exposed two other bugs:
[creation-outran-its-count.md](../catalog/creation-outran-its-count.md), and a refused `recover metadata` that did not name the peer that had just returned.

**Cost.** A write to an only replica waits for two durable writes in sequence instead of one. On a busy machine, the median of 300
single-point upserts rose from 4.0 to 4.8 ms to 7.8 to 8.3 ms in three alternating runs. Other shards do not wait. Every start writes
the new file of 4 KiB, which earlier releases ignore.

## What remains

The damaged write itself cannot be recovered: no copy exists. The loss of the whole directory `wal/` is still detected by `wal-summary`
alone. These cases have tests that are expected to fail:

- `salvage_keeps_the_intact_writes_after_a_damaged_entry`, since replaced by
  `salvage_serves_only_the_writes_before_a_damaged_entry_and_only_after_consent`. The lost entry may have changed any point, and a later update or conditional
  write depends on the state that it found. No replay of the rest can therefore be known to equal an acknowledged state. Only later
  unconditional upserts and deletions could be kept, which would serve a state that the shard never had.
  Two histories leave the same readable bytes: the lost entry created point 1, or it created point 2. A later `insert_only` of point 1
  was acknowledged in both, and took effect only in the second.
- `only_metadata_voter_keeps_its_id_after_a_late_rejection`. That voter may have committed map versions whose numbers the witness
  knows with another content. Keeping its id needs a proof that it has committed none.
  An attempt exempted the metadata group from the check of sole voters in `late_rejection.rs`. That test then passed, but if the voter
  had created an alias on its old disk, both nodes ended at map version 5 with different aliases. It was dropped, and
  `late_rejection_of_the_only_metadata_voter_leaves_no_diverged_maps` now excludes it. It was [fixed later](../../decisions/recovery-history.md), and the test passes.
