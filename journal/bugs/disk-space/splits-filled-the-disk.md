# Splits took their disk space after their decision

**Found by** an independent, model-run test on real processes.

**How it showed.**

- Six concurrent splits each passed the space check, and were decided within 4 s. Their compactions then took the whole reserve. Upserts got 507, in 5 of 7 runs for good.
- A backup from the end of a split by 8 had 40 MB, and its restore needed 320 MB. A transfer of a new shard copied its whole parent too.
- With one small write per second, the replicas kept twice their space, and reported the size of their parents.

**Cause.** A child was ready once it had deleted its foreign points, while it still listed all files of its parent. It wrote its own files later, when a shortage could
no longer cancel the split. A compaction may use the reserve because it frees its input, but siblings shared that input. The space check ignored other splits.

**Fix.**

- A child of an undecided split is ready only after its compaction and a checkpoint. A corrupt input does not delay it.
- It compacts once, after the deletion, and leaves no dead record. The usual rule collects an extent at each quarter of garbage. By calculation that leaves 1.125 times the parent
  after a split by 2, and 1.27 times after one by 4, although the check demands 1.1 times.
- The check subtracts the demand of the earlier splits that are `preparing`. A request that finds an earlier one only after its own `Begin` repeats the check, and cancels its split.

| Other option | Why not |
| --- | --- |
| Reserve the children's size in the `SpaceBudget` until their compactions end | It is lost at a restart, and fixes neither the backups nor the transfers. |
| Link equal files during a restore | It fixes only restores, and only where siblings are on one node. |
| Stay `finishing` until the compactions end | The parent cannot be rebuilt in that stage, and a shortage could not cancel. |

**Cost.** The decision waits for one copy of the shard's records, and for up to 5 s of start delay. Writes are applied twice for that long; see the
[measurements](../../../docs/splits.md#measurements). A running split is counted in full, also the part that it has written.

**Limit.** A node that restarts after the decision does not wait, because a client may need that replica. Its children list their parent's files until their compaction has ended.

**Tests.** `split_is_decided_after_the_compaction_of_its_children` and `disk_space_is_granted_to_one_of_two_splits`.

**A bug of that fix.** `guarantees_hold_during_splits`, which requests a move or a drop every 400 ms, completed one split instead of two in 180 s. Each move restarts the
preparation on its target, and the wait for the compaction had probably made that longer than the time between two moves. A child with under 4 MiB of records now awaits
no compaction. A larger split still waits for as long as moves keep coming.
