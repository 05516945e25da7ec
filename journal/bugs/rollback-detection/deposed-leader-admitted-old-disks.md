# With five or more voters, old disks accepted a deposed leader

**Found by** an independent, model-run test, twice.

**How it showed.** The leader L and a follower were paused and cut off. A1, A2 and X elected a leader and acknowledged writes. X went down,
A1 and A2 returned with old disks, and L resumed. Four nodes then counted 10 of 20 points and acknowledged writes at the same indexes, although
three of five disks were intact. One old disk beside an empty one forked the metadata group alike, also with nine voters.

**Cause.** A leader's report replaced the missing ones unless the restarted replica and the missing voters were a majority. That assumed one
bad disk. A1 took the report of A2, which had forgotten the same term, as evidence, and did not count a removed voter at all.

**Fix.** A report is evidence that no later term exists only if its sender has passed the check itself. While a report is missing, the voters
without such a report must be no majority: the replica itself, and missing, passive, waived and stopped ones. With all reports, every quorum has a member
with an intact disk, as before. [The decision](../../decisions/old-disks.md#several-old-disks) has the options.

**A second case, found by reasoning.** A candidate counts the vote of A, and is cut off. A returns with an old disk, and passes its check without the
candidate, whose term nobody else has seen. The candidate then reaches another voter, and wins with the forgotten vote while the
former leader commits with A. A reconnection discarded only the vote of the reconnected node. It now discards all votes, and requests them again.
This relies on a connection that breaks before a node has rebooted and passed its check. The random schedules did not reach this case.

**Cost.** None while a leader has a quorum, because those followers have passed the check. A reconnection delays an election by one round trip. Five voters of which one is down, one
is removed and one has rebooted wait for the first. A rolled-back node that runs 0.3.0 or 0.4.0 marks no report and keeps the old rule, so the fix
needs the upgrade of those nodes, but no cluster version.

**Tests.** `committed_entries_survive_any_minority_of_old_and_removed_disks` runs five to nine voters. It fails at seed 1 with the old rule, at seed 1 if passive
reports count, and at seed 13 if removed voters do not. With the fix, 20,000 seeds pass. The earlier schedules had one old disk at a time, and
told every replica of it at once. The second case has `a_vote_from_before_the_reconnection_of_another_voter_does_not_count`.
