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

The first version also refused to finish a first copy whose state file was lost, which an existing test does. Such a
copy, and one with a state file of format version 1, may now add points but change none. It can therefore restore a point that
another client deleted from the unfinished copy. A write between the read and the write of one range is not detected either.

**Tests.** `migration/foreign_writes.rs` and `copy_does_not_resume_in_a_recreated_target`. In one trial with Qdrant 1.18.3,
26 passes were killed at random times, with changes of the source between them. None was wrongly refused, and the copy was equal at the end.

**Cost.** An update reads the ranges that differ twice, and parses every vector of the target; that was not measured.
The state file has format version 2, and is synced twice per range. The target gains one metadata key. A target that an
earlier release has filled needs `--overwrite` once.
