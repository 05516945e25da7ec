# One corrupt byte cancelled every split, and was not repaired

**Found by** an independent, model-run test on real processes.

**How it showed.** One bit flipped in the point table of one of three replicas. Each split was cancelled after 6 s with a checksum error, and the
replica stayed `healthy`.

**Cause.** A child reads hard links through its own store. The failed read marked that store's file as a suspect, and the store was discarded. The parent,
which has the table in memory, never read it.

**Fix.** A child that cannot open its store verifies the files of the parent's checkpoint. The parent repairs those that fail, and the next attempt succeeds.
The attempt still counts, so damage that cannot be repaired cancels the split.

**Cost.** One read of the parent's files after such a failure.

**Test.** `split_repairs_the_corrupt_point_table_of_a_parent`.
