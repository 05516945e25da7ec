# A model of the cutover

## Problem

The cutover departs from textbook Raft: the voters that the shard map has decided act without the joint
quorum, and each node learns or forgets that decision on its own. Random simulation samples such
schedules; it does not exhaust them.

## Model

`crates/raft/src/cutover_model.rs` uses stateright. The state of `Raft` includes timers and a random
generator, so the model reuses only `Configuration`, `Change` and `Decision`, and abstracts messages to
atomic elections and copies of one entry. It omits the learner entry, checkpoints, reads and old disks.

| Replica sets | Terms | States |
| --- | --- | --- |
| A to B | 4 | 26,498 |
| A to AB to B | 3 | 19,893 |
| A to B to C | 2 | 37,127 |
| AB to BC | 2 | 7,717 |
| ABC to BCD | 2 | 194,055 |

Each run has one client write besides the entries that start terms, and each transfer may also be
aborted. No state violates a property. With the runs below, the tests took 2.9 s on a shared machine.

## Removed rules

| Rule | Violated property | Steps |
| --- | --- | --- |
| Complete only after the joint entry has committed | G1 | 16 |
| Retire only after the final entry has committed | The committed voters are the map's | 7 |
| Decide once | Committed logs agree | 10 |
| Reject a change older than the log's | The committed voters are the map's | 9 |
| Ignore a decision older than the log's | Committed logs agree | 20 |
| The decision replaces the joint quorum | G5: the decided majority can elect alone | 7 |
