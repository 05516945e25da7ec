# After a split, one cluster's archive counted as two histories

**Found by** an independent, model-run test of the fix for [copied clusters](copied-cluster-forked-the-archive.md), which caused it. No release has it.
If the first backup after a split began late, as after a restart, a restore from the store alone got 400 with "two histories", and no backup expired.

**Cause.** A branch is identified by the root of its listing. A child's chain was listed twice: from the cutover for the parent's backup, and from a
later segment for its own backup. The two roots differed, so the backups seemed to be on different branches.

**Fix.** A chain that the earliest of the compared backups lacks is always listed from its beginning. One listing for both purposes was not built: a parent
names its children only in its last segment, so the listings would have to run in the order of the splits.

**Cost.** A listing of the whole archive also has a child's segments between the cutover and its first backup.

**Test.** `late_backup_after_a_split_is_no_fork`.
