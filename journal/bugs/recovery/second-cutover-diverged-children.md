# A recovery during a split left the replicas of a new shard different

**Found by** an independent, model-run test on real processes.

**How it showed.** Of five replicas, one missed the parent's last writes, and three were lost after the cutover.
`recover shard 0 --source-peer-id LAGGING` and `recover shard 1` succeeded. Shard 1 then had 208 points on one survivor and 260 on the
other. Both were `Active`, and exact counts depended on the node.

**Cause.** The option also selected the source of the parent. That log had no cutover, so it got a second one, after fewer writes.
The lagging node derived its children from it, and applied the log of children that had started from the first. A child's log does not
identify its initial state, so Raft saw two matching logs.

**Fix.** All replicas of a child start from one cutover:

- The parent continues from a survivor with all commands. The option decides only a conflict, because it was meant for one child.
- A recovered parent can still lack the cutover, if the other survivor has lost the parent's files. So a child of a recovered parent asks its
  peers before it serves. If one serves outside the parent's voters, the child copies that checkpoint. A copy is right whichever cutover it has.
- The child waits for each such peer that does not answer, or that still has a parent or a checkpoint from which it could serve.

**Rejected by reasoning.**

| Option | Problem |
| --- | --- |
| Compare the children's version offsets | An offset is the cutover's index, which two cutovers can share. The state machine does not get the term. |
| Log the cutover's identity in the child | It needs a new command, so it does nothing at cluster version 4. |

**Wrong guesses.** The wait was first rejected, because `recover shard` waits for the child and seemed to be the only removal of a lost peer. But the recovery of the parent
has already removed them. Without the wait, the replicas still differed if the survivor with the first cutover was restarting at that moment.

The second test first passed without the fix. The survivor had rebuilt its parent from its own log and the files of the other, so the test now holds that copy.

**Cost.** None without a recovery. After one, a survivor may copy a child that it could have derived. If an excluded survivor fails before it has answered, the child waits until it returns or is removed.

**Limit.** A peer of release 0.4.0 does not report a checkpoint that it is still loading.

**Tests.** `source_peer_of_one_child_takes_no_write_from_the_parent`, `child_of_a_recovered_parent_copies_a_peer_that_has_an_earlier_cutover` and
`child_of_a_recovered_parent_waits_for_a_restarting_peer`.
