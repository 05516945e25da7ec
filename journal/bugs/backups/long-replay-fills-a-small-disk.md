# A long replay filled a small disk

**Found by** an independent, model-run test. On a disk of 300 MiB, the replay of 700 overwrites of 10,000 points reached the reserve, and the restore was aborted
with that cause. On a larger disk, a longer replay peaked at 496 MiB.

**Cause.** `apply_segments` applies faster than the compaction frees its obsolete files, and fails at the first refused reservation.

**Fix.** After a refused reservation, the replay writes checkpoints, which flush its buffers and release the files that compactions have replaced. It fails once the free space has not grown for 30 s.
It watches the space instead of its own compactions, because the garbage may be that of another replay on the node.

**Cost.** A replay that really does not fit is aborted 30 s later. One on a small disk pauses for the start delay of each compaction, which is up to 5 s.

**Test.** `replay_of_overwrites_needs_little_more_space_than_its_result`.
