# `backup verify` missed the loss of the last segments of a split shard

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** The last segment of a shard that was split is deleted, alone or with any number before it. All backups are valid, and restores to those times get 400.
No restore is wrong, and `backup windows` shows the gap.

**Cause.** `verify_segments` finds a loss only by a detached successor in the same chain. The next backup has the chains of the children, so the parent's end has none.

**Not fixed, and not tried.** It was found just before the release. A fix would require that the coverage of a backup reaches the next one.

**Test.** `backups/verify_misses_last_segments_of_split`, an expected failure. It showed the bug in 10 of 10 runs, and not with the last segment kept. Sleeps separate its segments, so it is not strict.
