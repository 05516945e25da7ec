# No command ended the wait for half of the peers

**Found by** an independent, model-run test of consensus, on four real nodes.

**How it showed.** Two nodes were dead, and a third restarted. It stayed passive, and each forced removal got 504.

**Cause.** A waiver needs the verdicts of half of the peers. Only a committed removal shrank that set, and the commit needed the
waiting replica. A voter with a current disk also ignored announcements.

**Fix.** A dead peer does not count in the half if the replica may rely on its removal. `status` names the dead peers that
do count. The fence model has no stamps, so its result does not depend on this half.

The first version accepted announcements on an isolated voter too, and
`failed_forced_removal_is_not_completed_by_a_voter_with_a_current_disk` failed. It now needs a reachable majority.

**Test.** `removal_ends_the_wait_for_half_of_the_peers`.

**Cost.** None known.
