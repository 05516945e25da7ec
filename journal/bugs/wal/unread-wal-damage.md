# Damage in a later WAL file outlasted the repair of an earlier one

**Found by** `checkpoints_replace_entries_that_are_damaged_before_the_replicas_open`. It failed for 4 of 300 seeds, and for 59
once a probe had delayed each start by a few milliseconds.

**How it showed.** One fault damages all WAL files. The node repairs itself, and at its next start still finds a corrupt WAL
and is rebuilt under a new id.

**Cause.** Only the files up to the one whose read had failed were retired. No reader visited the damaged header of the spare file.

**Fix.** A failed read retires all existing files. The first attempt ended at the active file, and 43 of 200 seeds still failed.

**Cost.** After a failed read, every replica with entries in those files writes a checkpoint.
