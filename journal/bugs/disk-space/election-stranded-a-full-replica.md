# An election stranded a replica on a full disk

**Found by** the simulation: `deleting_points_makes_full_disks_writable` with `FIRST_SEED=9`, under a quota.

**How it showed.** One replica of three stopped and never ran again. The WAL commits of its node stayed suspended.

**Cause.** The follower needed a checkpoint that did not fit beside its files, so it stopped in order to delete them. The term had changed
during the attempt. That forbids the deletion, because a later term may follow a recovery. The replica was reopened instead, which waits
for the WAL. The WAL waited for space that only the deletion could free.

**Fix.** The term is also compared before the stop. After a change, the replica keeps running, and repeats the attempt under the new leader.

**Wrong guesses.** The commit record, and the reuse of omitted index files. The comparison of terms is older than both.

**Test.** `outdated_replica_deletes_its_files_after_an_election_during_a_failed_copy`, which fails without the fix.

**Cost.** One more attempt after such an election.

**Limits.** No `await` separates the comparison from the stop, but another thread can still change the term between them. That replica
needs free space. The disk was full because an earlier reinstall had left 20 KB beside 440 KB of WAL files that were not yet released;
that admission is unchanged.
