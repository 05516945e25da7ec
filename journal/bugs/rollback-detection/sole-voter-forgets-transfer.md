# A rolled-back sole voter ignored the target of its transfer

**Found by** an independent, model-run test of suspected bugs.

**How it showed.** An only replica moves from S to T, and both are cut off. They acknowledge writes in the joint
configuration. S returns with a disk from before it, and served 100 of 132 points. It then retired the aborted transfer, so T
deleted the only current copy.

**Cause.** The old log lacks the joint entry, so S had nobody to ask. The map still named T, but only its voters were compared.

**Fix.** Without a matching boot record, a sole voter waits until the node of every other member of its shard has accepted its
stamp, or is removed. `status` names that wait. Only the shard's leader retires a transfer, so T keeps its files.

Using T's log as a vote floor was rejected by reasoning. A leader sends entries before it syncs them, so T can be ahead of a
current disk. After the abort T cannot lead, and the shard would wait for good.

**Test.** `sole_voter_waits_for_the_target_of_its_aborted_transfer`.

**Cost.** If the node of an only replica reboots during a move while the other node is dead, an operator must remove that
node. The limits of stamps remain: T may not know the position of the last second.
