# Flushes took the space of deletions

**Found by** an independent, model-run test, in which another program left 1 MiB on two of three disks just after an upload.

**How it showed.** Deletions got no response after 24,000 to 36,000 of 162,000 ids. With all disks full they got 429.

**Cause.** Each node had 5 MiB after it had deleted its reserve file, and by estimate about 12 MB of unsaved records and rows. Flushes reserve no space, so those that fitted left under 1 MiB.
That freed nothing, because the WAL shrinks only once all its groups have a checkpoint. The WAL adds no file to the last 2 MiB, so it refused all commands.
Followers then dropped the deletion that their leader had logged, and a full leader reported an overload. Why an earlier commit lasted for 90,000 ids was not traced.

**Fix.**

- While the unsaved bytes of a node exceed its free space, a flush must leave the size of the reserve file. That ends once the WAL is full, so that a single replica can still try its checkpoint.
- A leader logs no deletion while every quorum needs a full WAL. The coordinator retries for 10 s, because a checkpoint may be running, and then answers 507. This needs cluster version 5.

**Rejected by reasoning.** Flushes that always leave that space: a node whose checkpoints all fit would no longer release its WAL. A WAL that takes the last 2 MiB: elections need them.
A 507 at once: the WAL of a nearly full disk is often full for a moment.

**Result.** The script deletes all 162,000 ids in four of four runs. In the simulation, 565 single deletions succeed instead of 60.

**Cost.** On such a disk, the WAL may use 2 MiB in which the checkpoint of one small replica would have fitted. A deletion that would have waited through more than 10 s of full logs now gets 507.

**What remains.** The space is finite. The deletion that a leader has logged when its followers become full has an unknown outcome, and waits for up to 5 minutes.
A second script, which fills all disks three times and so also takes the released reserve, still ends that way.

**Test.** `deletions_get_the_last_disk_space_and_then_name_the_full_disks` fails without either part.

**A regression.** An independent, model-run test of this fix could no longer drain only replicas from a disk that another program had filled: 0 bytes after 25 s, against 0.5 s for the whole drain.
The headroom refused the flush of the move's checkpoint. It now does not apply to a replica whose checkpoint a transfer or a backup awaits.
An exception for the whole node failed the test, since all replicas then flushed at once. A drain still stalls if that program also takes the released reserve, which release 0.4.0 used first. Test: `only_replicas_move_off_a_disk_that_fits_one_flush_at_a_time`.

**Open.** The exception for backups was a mistake, since a backup that fails frees nothing. In a later independent test, deletions then got 507 after about 58 requests instead of 500; on release 0.4.0, none succeeded.
Removing `claim_flushes` from `link_checkpoint` should fix it. That was not tried, and no test shows it.
