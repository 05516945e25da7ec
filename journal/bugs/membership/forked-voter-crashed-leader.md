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

## The group stopped, and `status` named no working command

If B gives up its vote before A's removal commits, only one of three voters works. Two were reachable, so `recover metadata` was refused. `status` proposed nothing, or
`recover without-peer` for B, which could not commit. The operator had to stop A, and the recovery then removed its intact shard replicas too.

**Fix.** A follower remembers that an append has contradicted its committed entries, until its commit index advances. Its node reports that as damage of its log.
Such a voter counts toward no majority, like one with an unreadable checkpoint. If the others have none, `status` proposes `recover metadata` and no removal, and the recovery keeps A.

**Safety.** No vote, commit or wait changes. The recovery still needs `--accept-data-loss`, and is still refused while a majority of the other voters is reachable.

| Rejected by reasoning | Why |
| --- | --- |
| A gives up its id | With B, that is two of three replicas of every shard, and A may have the only copy of writes. |
| A replaces its log with the leader's checkpoint | It would undo commits without an operator, where two of three disks are in doubt. |
| B ignores A's rejection | That is the only evidence of B's rollback, which its shard replicas need. |

**Test.** `status_proposes_an_accepted_recovery_beside_a_voter_with_lost_versions`.

**Cost.** One more kind of reported damage, which only peers with protocol version 5 receive.
