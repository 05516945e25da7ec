# The cluster's time

## Problem

An independent, model-run test gave one of three nodes a wrong clock for a few seconds. Restores then got status 200 with the data of another time, in
three ways: through the stamp of a write, the end time of a segment, and the date of a backup. On a single node, a jump also expired 30 days of backups.
Each report suggested a patch for its own path. All four paths read one node's clock.

## Options

Only the chosen option was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Detect wrong stamps in the replay, and refuse | It turns a wrong clock into a lost hour, and cannot detect a clock that is behind. It remains for cluster version 4 and old archives. |
| The leader's clock, or the metadata leader's | Still one clock. |
| The store's modification times | S3 has a resolution of 1 s, and a directory has the local clock. |
| Ask the peers for each write | A round trip per write. |
| Add the median offset of the peers to the local wall clock | A jump of the local clock is wrong until the next measurement. |
| Hold each peer's clock as an offset from the local monotonic clock, and take the median at each read | Chosen. A local jump is outvoted by the next read. |

## Details

- A sample is a range, whose width is its round trip, narrowed by earlier samples. If the local clock lies within the median's range it is used unchanged, so
  synchronized clocks lose no precision. The existing tests restore to 1 ms, and passed unchanged.
- A suspended machine looks like a local jump, but then the monotonic clock is the wrong one. So a read after a local change of 100 ms waits for new samples,
  and a change of the median counts as a jump only if no agreeing clock has been stable since the previous read.
- Two clocks have no majority. Refusing to archive while they differ would leave a cluster without backups. The clock that was last started, set or outvoted has
  no vote instead, so both nodes use the same one, and a jump of either changes nothing.
- The clock has no background task. A task that watches the map draws from the simulator's random numbers, and would change the trace of every seed.
- If most clocks jump, nothing can tell which time is right. The chains end, so the skipped times are a gap and the repeated ones are
  [two histories](archive-histories.md).

## What remains

- If most clocks are wrong from their start, or step by less than 5 s, restores are wrong by that error.
- A jump of most clocks is noticed per node, within about a second of its next read.
- The time of a deletion's event is that of the node's own clock.
- The cost per write, one lock and a median of at most five values, was not measured.
