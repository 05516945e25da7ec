# The priority of rebuilds, and the slots of a rebalance

## Problem

Priority applied only when a slot was assigned. A rebuild waited for the moves that occupied the slots of its source
or target, and for a move of its own shard, which has one transfer at a time. At the full size, that is 20 minutes with
one replica missing. The options for this were compared by reasoning.

## Moves of other shards

| Option | Assessment |
| --- | --- |
| Abort a move | Loses up to a whole copy. |
| Give rebuilds slots of their own | Beside four moves, the rebuild gets a fifth of the bandwidth. |
| The same, and stop the other copies meanwhile (chosen) | Each target derives it from the map, so it needs no command and no state. |

A suspended target releases its lease and keeps its files, and its stall timeout does not run. A target on release
0.1.0 keeps copying, which costs only bandwidth.

## A move of the same shard

| Option | Assessment |
| --- | --- |
| Two transfers per shard | Invalidates the model-checked cutover. |
| Let the move replace the lost replica instead | Races with the joint configuration, and usually puts two replicas in one rack. |
| Abort it, queue it again, and keep its staged files (chosen) | To the shard's group it is an ordinary abort. |

The next transfer of the shard to that node renames the old staging directory. That is the rebuild itself if the move
would have removed the lost replica, or if the controller chose the node and its rack is among the best. A move whose
learner already runs is left to finish. One that is requeued while it opens its replica loses its copy.

## The slots of a rebalance

To align replica sets, a plan gives all new nodes the same shards. Each shard's moves started in order, so all shards
waited for the first target. The table counts rounds of equally long moves onto three new nodes with four slots each,
computed on the map alone. The slots in use in the first round are in parentheses. Each column adds to the previous one.

| Old nodes, racks, shards | In order | Moves may pass | Shards on the critical path first | Most constrained target first | Lower bound |
| --- | --- | --- | --- | --- | --- |
| 3, 1, 64 | 10 (4) | 8 (12) | 8 | 8 | 8 |
| 3, 3, 12 | 4 (4) | 4 (6) | 4 | 3 | 3 |
| 6, 3, 64 | 8 (4) | 8 (12) | 7 | 6 | 6 |
| 9, 3, 48 | 5 (4) | 4 (12) | 4 | 3 | 3 |
| 12, 3, 256 | 15 (4) | 15 (12) | 13 | 13 | 13 |

A wrong guess: that letting moves pass would suffice. It fills the first round, but leaves shards with three
sequential moves for the end. In the second row only six shards move, so no order uses more than six slots.
