# A copy of a cluster changed the original's restores, and expired its backups

**Found by** an independent, model-run test. A copy from disk images used the same store. 12 to 16 of 17 restores in the original had the
copy's writes. With a shorter retention, the copy deleted the original's backups.

**Cause.** The copy has the same ids and cursors. Each shard took the fork that covered the time first, and each cluster took all backups of
the archive for its own.

**Fix.** See [the histories of an archive](../../decisions/archive-histories.md). A running cluster follows the path to its cursors, the
store alone refuses, and beside a recent fork each cluster expires only what it alone continues.

**Cost.** The store keeps the backups from around the copy, and grows for 7 days after one history has ended.

**Tests.** `copy_of_a_cluster_neither_changes_nor_expires_the_history_of_the_original`, `cluster_and_its_copy_each_expire_their_own_history` and `cursor_selects_one_of_two_concurrent_histories`.
