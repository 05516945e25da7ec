# The baseline of the `backup` benchmark

## Problem

`backup` is the only scenario whose searches read no transferred shard, so it guards G3. It divided the search p99 during a
restore by that of one steady window. In five of six runs, the p99 after the restore was only 0.36 to 0.65 of the steady p99.
Such a steady window makes the ratio 1.5 to 2.8 times too low, which hides a violation of the bound of 2.

## Search for the cause

All runs used a virtual machine with 32 AMD EPYC vCPUs on a shared host. The raw reports of the six runs no longer exist.
Four traced runs did not repeat the effect: their recovered p99 was 1.09 to 1.43 of the steady p99.

| Guess | Evidence |
| --- | --- |
| Leftover work of the ingestion or the backup | None. In those steady windows, background threads used about 0% CPU, and the nodes read 0.0 MB/s. |
| A write burst of about 55 MB per node, probably WAL preallocation | The 1-second p99 reached 24 and 28 ms during two bursts, and stayed at 8 to 9 ms during a third. |
| An event 16 to 20 s into the window | Five traced runs had a 1-second p99 of 16 to 49 ms there. Four of the six runs below stayed under 14 ms. |
| The host's speed changes | Two independent clusters slowed in the same seconds (p50 from 2.4 to 3.5 ms), while steal time rose. |
| The first window after the capacity trials is slower | It was the slowest window without a restore in all three runs of `d21ba7d` below. In `3c203ab` it is the steady window. |

Three alternating runs per commit followed, each after a run of `kill`, with `--steady-duration=20s --recovered-duration=5s`.
The latencies are search p99s in ms. No request failed, no answer was wrong, and recall was 0.994 to 0.996.

| Commit | Searches/s | Before the backup | Steady | Restore | Recovered | Restore / steady | Restore / lowest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `3c203ab` | 2,186 | | 8.4 | 11.9 | 13.0 | 1.42 | 1.42 |
| `3c203ab` | 2,813 | | **22.4** | 29.3 | 16.2 | 1.31 | 1.81 |
| `3c203ab` | 2,186 | | 11.7 | 13.2 | 14.7 | 1.13 | 1.13 |
| `d21ba7d` | 2,010 | **43.1** | 8.7 | 14.7 | 10.0 | 1.69 | 1.69 |
| `d21ba7d` | 2,697 | 11.0 | 9.4 | 12.9 | 9.0 | 1.37 | 1.44 |
| `d21ba7d` | 2,280 | 12.1 | 7.6 | 13.8 | 10.3 | 1.82 | 1.82 |

The first window was disturbed in two of the six runs. As a steady window, 43.1 ms would have given a ratio of 0.34. In the run with
22.4 ms, the p50 was about twice its usual value in every second; that run also had the highest rate and the longest wait for the
host's CPUs. **The cause is not established:** the last two guesses both fit.

## Options

| Option | Outcome |
| --- | --- |
| Start the steady window once the nodes' CPUs and disks are idle | Not built: the traces found no background work to wait for, and it does not detect a slower host. |
| The median of the 1-second p99s | Rejected: it was 17.5 ms in the run with 22.4 ms, because that whole window was slow. |
| Fail a run whose windows disagree | Not built: it invites repeating a run until it passes. |
| The lower p99 of the steady and the recovered window | Insufficient: a regression that leaves work behind after both a backup and a restore raises both. |
| The lowest p99 of those two and of a window before the backup | Chosen. No backup code has run before the first window, and the last is farthest from the ingestion and the capacity trials. |

The third window adds 25 s to a run, and moves the steady window away from the capacity trials. The scenario refuses a recovered window of 0 s.

## Limits

- The lowest of three noisy values is biased low, so the ratio errs towards reporting a regression. Compare it only with ratios
  of the same definition.
- A disturbance of all three windows that spares the restore still lowers the ratio.

## The other scenarios

They kept their steady window at first, because their fault changes what serves the load. But two of the six runs of `kill` had steady p99s of 21.2 and 36.1 ms,
against 9.5 to 13.0, and ratios of 0.98 and 0.75. So all scenarios, and the unmoved collection, now use the lower of the steady and the recovered window.
If the fault leaves a faster cluster, that errs towards a miss.

Stolen time does not explain the disturbance. In a run of `snapshot` with no stolen time, the 1-second p99 rose from 7 to 11 ms to 24 to 29 ms in the last three seconds of the
steady window, and the ratio was 0.51 instead of 0.81. The nodes' CPU use rose from 68% to 76%, and the standard deviation of their parts per second from 12 to 73.
The recovered p99 was 12.5 ms, so that baseline was still too high. `kill` had three such seconds too. The cause is still not established; the repeated calibration of the probe budget would fit.
