# A power loss just after a cutover needed a long-dead node

**Found by** an independent, model-run test of client histories.

**How it showed.** A shard was on A, B and the dead D, and B's replica moved to T. A power loss of A or T within 0.1 s of the
transfer's end left the shard waiting for D.

**Cause.** Fences follow the voters with a delay. T had none yet, or a fence still had B as a recipient, whose report a restarted
replica neither requested nor counted once B was no voter. B was also deleted at once.

**Fix.**

- The target completes a transfer beside a dead voter only once its fence is recorded.
- A restarted replica requests and counts the reports of recipients that are no longer voters.
- The leader retires a transfer only once no voter's fence has the losing replica.

Both waits of the transfer end after 5 s, because a full disk stores no fence. The second then needs a read barrier, so B stays for
as long as a rebooted voter keeps the shard without a quorum. Neither timeout ends the wait of a restarted replica.

Delaying only the retirement, as the report suggested, leaves the same window between the decision and the new fence. Dropping B
from the recipients loses a write: as the removed leader, B can commit on A and D what T lacks.

**Tests.** `voter_loses_power_at_the_end_of_a_move_beside_a_dead_one`, and `Rule::RemovedRecipientReports` of the fence model.

**Cost.** Beside a dead voter, a transfer takes up to two metadata commits longer.

**Remaining.** If a transfer is aborted while a command that adds its target to a fence is in flight, the target can be deleted
before the next fence is recorded. This follows from reading, and needs a power loss within that time.
