# A learner hid the wait for a lost voter

**Found by** seed 13288 of the random simulation at `1775145`.

**How it showed.** During a voter change, one metadata voter rebooted, and the leader then lost its disk. The group elected no
leader, and the join of the leader's successor waited for good.

**Cause.** The rebooted voter would vote only for a log as long as the lost leader's. A learner had such a log, so the voter did not
count as waiting, and ignored the announced join. But a learner cannot be elected, and the third voter was one entry short.

**Fix.** Only the log of a live voter ends that wait. The waiver and its evidence are unchanged.

**Test.** `a_learner_with_a_log_at_the_vote_floor_does_not_hide_the_dead_voter`.

**Cost.** None known.
