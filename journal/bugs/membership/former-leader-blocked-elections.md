# The log of a former leader blocked every election

**Found by** seed 3256 of the random simulation.

**How it showed.** One voter of a shard was lost during a move, and another lost power. The move was aborted while its target led.
The shard never elected a leader again, although the lost node was removed. `status` called it `Degraded`, and named no wait.

**Cause.** The rebooted voter had a fence, so it voted for no log below those of the fence's recipients. The target was one, and had
entries that nobody else had. It could no longer be elected, so no log could reach that floor. The floor also stayed when no
waiver needed the fence. The source of a completed move has the same effect.

**Fix.** In that state alone, a replica ignores its fence once the fenced voter has reported or is removed, or its own disk is known
to be current. It then follows the rules of a replica without a fence. Until then the wait is necessary: an old disk may have
acknowledged those entries. `status` names the fenced voter and its removal. A replica that can vote for no live log now counts as
`Recovering`, so the shard is `Unavailable`.

**Test.** `return_or_removal_of_the_fenced_voter_ends_the_wait_for_a_former_leader`.

**Wrong guess.** A test with restarted processes passed without the fix: they waive the voter before their fences are confirmed.

**Not built.** Copying the entries from the former leader would end the wait without an operator, but needs a new protocol step.

**Cost.** None in other states.
