# Model-checking the cutover

## Problem

The cutover departs from textbook Raft: the voters that the shard map has decided act without the joint
quorum, and each node learns or forgets that decision on its own. Random simulation samples such
schedules; it does not exhaust them.

## The first model, and what it missed

The first model used stateright, and shared only `Configuration`, `Change` and `Decision` with the
product. An election was one atomic step, and a commit counted the followers' current logs. Its 285,290
states violated nothing, while the product could lose a write, elect two leaders and serve a stale read
([raft-core.md](raft-core.md)). All three faults lie in the time between sending a response and counting it, which
the model had abstracted away.

## The model

`crates/raft/src/raft/model_check` runs the production `Raft` and `ReadQuorum`. Every message, step and
decision stays deliverable forever, which covers loss, delay, duplication and reordering. A restart
forgets the decision, and once per replica it may lose the writes of a step whose messages were sent.
The invariants are one leader per term, no conflicting commits, G1, G2, and that the committed voters
are the map's between transfers.

A direct search is too large: one move among four replicas has 700 million combinations of replica
states. But a step that sends nothing new affects no other replica. The search therefore tracks, for
each replica, the set of states that its output so far allows, and caches each local step. Match
indexes, counted votes and knowledge of the decision then add to a set instead of multiplying the
states. The search needs these mutable caches, so it does not use stateright.

What is not the production code:

- A candidate may campaign at any time. This stands for pre-votes, timeouts and handovers.
- A leader offers each entry of its log to each member, in place of flow control and probing. The
  follower's handling and the acknowledgements are real.
- A replica syncs or crashes before it takes its next input.
- Checkpoints, the old-disk check and failure detectors are omitted. The random schedules have them, and
  they now also check G5 as the first model did: any majority of the decided voters finishes alone.

## Results

A leads term 1, and the first transfer's learners have caught up. No state violates an invariant.

| Voters | Abort | Terms | Candidates | Restarts | Read at | States | Combinations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A to B | yes | 3 | all | all | | 211,247 | 22 million |
| AB to BC | yes | 2 | all | B | | 45,314 | 6.7 million |
| A to B to C | yes | 3 | all | | | 9,066 | 209,103 |
| A to AB to B | yes | 3 | all | | | 28,668 | 215,237 |
| ABC to ABD | no | 2 | A, B | A | | 1,263,995 | 704 million |
| A to B | yes | 4 | all | | | 17,437 | 75,363 |
| ABC to BCD | yes | 2 | B, D | | | 546,206 | 70 million |
| A to ABC | yes | 2 | all | | | 13,217 | 301,045 |
| ABC to A | yes | 2 | all | | | 191,590 | 4.6 million |
| ABC to ADE | no | 2 | B | | | 401,678 | 319 million |
| A to B to C | yes | 2 | all | | A | 136,580 | 2.9 million |
| ABC to ABD | no | 2 | B | | A | 998,499 | 287 million |

These run with the other tests: about 40 CPU seconds, 19 s elapsed and 550 MB on a shared machine. The longest
took 29 s at optimization level 1, so the crate is built at level 3.
`cargo test -p liveshard-raft --lib -- --ignored --nocapture` runs the larger ones, in about 5 CPU minutes:

| Voters | Abort | Terms | Candidates | Restarts | Read at | States | Combinations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ABC to ABD | yes | 2 | all | | | 3,007,387 | 384 million |
| ABC to BCD | yes | 2 | all | | | 2,425,472 | 303 million |
| ABC to ABCDE | no | 2 | B | | | 2,144,269 | 2.8 billion |
| ABC to ABD | no | 3 | B | | | 3,919,426 | 732 million |
| AB to BC | yes | 3 | all | | | 172,770 | 6.0 million |
| AB to BC | yes | 2 | all | all | | 2,199,661 | 14 billion |
| ABC to ABD | no | 2 | B | | A, asking twice | 5,310,609 | 2.2 billion |
| ABC to ABD | no | 2 | B | | D | 8,689,278 | 5.1 billion |
| A to B | yes | 3 | all | | A, asking twice | 1,063,752 | 12 million |
| AB to BC | yes | 2 | B, C | | B | 1,106,255 | 70 million |

Reads and restarts are not combined: even for A to B, that search did not finish within 400 s and 10 GB.

## Removed rules

A test removes the rules of the map. The others were removed by editing the code.

| Rule | Violation | After states | Events |
| --- | --- | --- | --- |
| Commit only from the final entry on | Conflicting commits | 91,942 | 36 |
| Repeat a campaign that may precede the decision | Two leaders in one term | 316,770 | 46 |
| Treat the term after the stored one as used | Two leaders in one term | 325,071 | 46 |
| Discard read answers that may precede the decision | G2 | 379,341 | 44 |
| Reject a change older than the log's | The committed voters are not the map's | 14,837 | 19 |
| Ignore a decision older than the log's | A leader appends without end | | |
| Complete only after the joint entry has committed | G1 | | |
| Retire only after the final entry has committed | The committed voters are not the map's | | |
| Decide once | G1 | | |

The endless log took 76 GB of memory before it was noticed, so the model now bounds the log.
