# A removal was checked before it was proposed, and not when it applied

**Found by** independent, model-run tests of consensus and of transfers.

**How it showed.** Each of these lost all points of a shard, without any fault:

- Three concurrent forced removals took all its replicas.
- A collection was placed on a node whose unforced removal had committed first.
- A move completed to a target that had just been removed, and the source deleted its copy.

`remove --force` also accepted the running node with a shard's last live replica.

**Cause.** The coordinator checked its own map, and the commands had no preconditions. A node that was leaving counted as a
member. The check of a forced removal skipped a shard that already had no majority.

**Fix.** From cluster version 3, a node submits each command inside `Command::Guarded`, with the replicas that it has observed
working. The guard (`shard-map/src/apply/guards.rs`) compares the maps before and after the command:

| Change | Condition |
| --- | --- |
| A node is removed or replaced | Each of its shards keeps a majority of observed replicas on staying nodes. Each restore keeps a majority. |
| A shard is created | All its nodes are active. Otherwise the placement is planned again. |
| A shard's voters change, or a losing replica is retired | A majority of the voters, and a promoted target, are on staying nodes. |

The removal of an unreachable node by force, or by a recovery, has no guard, because voters may already have relied on it.

A precondition in each command would have needed new variants of six commands. Reading all commands found the same mistake in
`JoinNode`, `CompleteRestore`, `RecoverShard` and the retirement of a transfer, which the comparison covers. The controller's
`StartTransfer`, `StartVoterChange` and `SetNodeCounted` already check their nodes when they apply.

**Tests.** `fault-tests/tests/recovery/removals.rs` and `shard-map/tests/shard_map/guards.rs`.

**Cost.** One new command. A command that changes a collection visits every shard. A running node that a shard needs must be
stopped before it can be removed by force. Below cluster version 3, only the coordinator checks, so the races remain.
