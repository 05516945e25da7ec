# Four of five metadata voters ran, and elected nobody

**Found by** [a simulator test](../tests/preconditions-depended-on-the-schedule.md), and on real processes by an independent, model-run test.

**How it showed.** One of five voters was dead. The leader logged a command that no follower received, and lost power. A third voter was killed.
After both had restarted, `GET /collections` returned 503 until the dead node was removed.

**Cause.** The killed voter waived the dead one by its boot record, but its vote floor included the former leader's entry. Only that replica reached the floor,
and it stayed passive without the report of a leader or of the dead voter.

**Fix.** Reports now say [whether their sender is passive](../rollback-detection/deposed-leader-admitted-old-disks.md). A replica with a matching boot record that has
waived a voter omits those logs from its floor. It has forgotten nothing, so its own log would suffice. The logs of active voters still count, because they
can be elected, and because a boot record misses a copy that has run elsewhere. `--assume-current-disk` does not have this effect: it is no evidence.

**Cost.** None known. A former leader that runs 0.3.0 or 0.4.0 still blocks the election.

**Tests.** `uncommitted_entry_of_a_passive_voter_blocks_no_election`. The setup of `return_or_removal_of_the_excluded_voter_*` no longer avoids the case.
