# A copy of a cluster changed the original's restores, and expired its backups

**Found by** an independent, model-run test. A copy from disk images used the same store. 12 to 16 of 17 restores in the original had the
copy's writes. With a shorter retention, the copy deleted the original's backups.

**Cause.** The copy has the same ids and cursors. Each shard took the fork that covered the time first, and each cluster took all backups of
the archive for its own.

**Fix.** See [the histories of an archive](../../decisions/archive-histories.md). A running cluster follows the path to its cursors, the
store alone refuses, and no backup expires beside a recent fork.

**Cost.** The store grows while a copy uses it, and for 7 days afterwards.

**Tests.** `copy_of_a_cluster_neither_changes_nor_expires_the_history_of_the_original` and `cursor_selects_one_of_two_concurrent_histories`.
