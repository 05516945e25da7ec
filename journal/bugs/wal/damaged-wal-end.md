# Damage to the WAL was ignored at its end, and fatal where it did not matter

**Found by** an independent, model-run test of suspected bugs, on a single real node.

## How it showed

- After a crash and one flipped bit in the last batch, the node served 100 of 200 acknowledged points.
- Without its newest WAL files, it served 600 of 1,500. Neither case logged a warning.
- One flipped bit in a batch that a checkpoint covered kept it from ever starting again.

## Cause

Recovery had only the log files. They do not name their end, or the content of a damaged batch. The boot record had the
later sequence, but a mismatch only made replicas ask their peers, and a sole voter has none.

## Fix

- `wal-summary` holds a durable sequence, and each group's hard state, purged position and term ends at that sequence. It is
  rewritten at most every 2 s, and at an orderly stop. A log that ends earlier is corrupt.
- Replay continues after a damaged batch. At the summary's sequence it takes hard states, purges and removals from the summary, and
  compares the retained entries. If they match, the batch was not needed, and its file is released like one with a read error.
- The boot record also has the last sequence on which a sole voter relied. A shorter log creates `wal-truncated`, which keeps sole
  voters passive. Any lost record overrides `--assume-current-disk`.
- Replay warns about each batch with a valid header and a wrong checksum.

## Failed attempts

The first version made a node with an only copy exit if its log was shorter than its boot record. Two existing tests failed: a
rolled-back node must stay up, since its old map may be wrong about the only copy. The second kept all sole voters passive
after any lost record. One of those tests still failed, because its only replica had lost nothing. Hence the separate sequence.

## Tests

`fault-tests/tests/recovery/truncated_wal.rs` has the three cases. `wal/tests/wal/summary.rs` damages each header byte of each
batch, and expects an error exactly if the batch holds a retained entry. All fail with the two checks disabled.

## Cost and limits

- One small durable file write per 2 s on a node that logs anything, and one more write to `/dev/shm` per commit of a sole voter.
- After a power loss, a batch that was damaged after its commit cannot be told from one whose write was interrupted, unless a later
  write exists. Closing that gap needs a second durable write before each acknowledgement. It remains 1 s for a damaged last
  batch, and 2 s for missing files.
- A damaged file header or an unreadable sector still makes the whole WAL corrupt.
