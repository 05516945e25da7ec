# `migrate` reverted the application's writes

**Found by** an independent, model-run test of the operator's tools. With the leftover state file of an interrupted pass,
a plain `migrate` after the switch left 0 of 1,000 new writes. In a recreated target, such a file made it skip 1,000
points and succeed. That `--update` after the switch reverts writes was a documented limit.

**Cause.** The state file named its target only by URL, and nothing recorded which points `migrate` had written.

**Fix.** The target's collection metadata has the id of the unfinished pass, and a sum of the hashes of its points.
A state file is valid only with that id. It records the old and new hash of each write before the write is sent, so the sum
is known after an interruption too. An update compares all points before its first write, and needs `--overwrite` if the
sum differs. Each range is checked again before it is written. A first copy writes only to empty ranges.

| Rejected by reasoning | Why |
| --- | --- |
| The versions of the points | A deleted point has none. |
| A sum in a local file | The next pass may run on another machine. |
| Closing the migration at a successful `--verify` | It must change nothing, and may be a rehearsal. |

The first version also refused to finish a first copy whose state file was lost, which an existing test does. The second let such a
copy, and one with a state file of format version 1, add any point. Another independent test found four losses in it:

| Loss | Cause | Fix |
| --- | --- | --- |
| A resumed copy deleted 1,000 of 5,000 live points, and then refused to write. Release 0.2.0 kept them. | It deleted its batches in flight after checking only the point count. | It keeps them, adds them to the sum, and compares the whole target before its first write. |
| `--update` without the state file restored 500 deleted points of a verified copy. | Any missing point counted as not yet copied. | It may only append above the target's highest id, and only until the metadata records that the last range is being sent. |
| A state file of format version 1 restored 500 points and dropped an index. | The same, and indexes were not checked. | It may only append, and may change no index. |
| `--update` dropped another client's index. | Indexes were not recorded. | The metadata lists them, and during a change both the old and the new ones. |

Two pairs of states are identical in the target and the file, so `migrate` repeats the write in both. One is a write in flight that never
applied, and one that applied and that another client exactly reverted. The other is a copy without a sum that ended at some id, and one
that went further and lost exactly its points above that id. Refusing either would end resumption. A write between the
read and the write of one range is not detected either.

**Tests.** `migration/foreign_writes.rs` and `copy_does_not_resume_in_a_recreated_target`. In one trial of the second version with Qdrant 1.18.3,
26 passes were killed at random times, with changes of the source between them. None was wrongly refused, and the copy was equal at the end.

**Cost.** An update reads the ranges that differ twice, and parses every vector of the target; that was not measured.
The state file has format version 2, and is synced twice per range. The target gains one metadata key. A target that an
earlier release has filled needs `--overwrite` once. So does a copy without a sum whose concurrent batches left a gap, or whose
source has gained a lower id. A resumed copy reads the whole target, and a pass updates the metadata up to three more times.
