# A voter with lost entries crashed its leader

**Found by** a simulator test of [the fix for returning nodes](returning-node-undid-metadata.md). It fails without that fix too.

**Symptom.** Voter A's checkpoint covered entries that B's old disk had forgotten. B and C continued because of an announced
join, and A's disk returned before that join had committed. The leader panicked with `index 226 is outside 5..=21`.

**Cause.** A follower acknowledges its committed entries without a comparison. A's acknowledgement thus counted for entries that it
lacked, and for some that the leader had not written.

**Fix.** Terms never decrease along a log. A follower ignores an append that has a later term than its last committed entry at or
before that entry's index. That cannot happen while a majority of the disks is intact.

**A failed attempt.** The leader compared A's applied version with the version before the skip, and replaced A if it was higher. It detected
the fork, but could commit nothing: A had proved B's rollback, and B had given up its vote. The attempt was removed.

**Test.** `voter_that_has_committed_lost_versions_acknowledges_no_entry`.

**Not fixed.** If B gives up its vote before A's removal commits, only one of three voters works. The group then commits nothing
until an operator stops A and runs `recover metadata`, as the test does.
