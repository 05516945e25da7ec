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
- Of an even number of clocks whose middle two agree, the one that was last started, set or outvoted has no vote, so all nodes use the same one.
- The clock has no background task. A task that watches the map draws from the simulator's random numbers, and would change the trace of every seed.
- If most clocks jump, nothing can tell which time is right. The chains end, so the skipped times are a gap and the repeated ones are
  [two histories](archive-histories.md).

## Ties

**Wrong guess.** That rule first applied to differing clocks too, so that a cluster would never be without backups. After a restart it
[selected the wrong clock](../bugs/backups/restarted-node-adopts-wrong-clock.md).

Two restarted nodes whose clocks differ by 45 s see the same whether one is behind or the other is ahead. So no rule can date a write then, and the write
must still succeed. Only the last option was built.

| Option | Result |
| --- | --- |
| Treat a stamp that precedes its chain's `end_time` as a gap | It misses a clock that is ahead, or behind by less than the downtime. A retried write has such a stamp with right clocks. |
| Store on disk that a clock was outvoted | A reboot is when a clock most likely goes wrong. |
| Refuse writes | One dead node and one wrong clock would stop a collection. |
| Stamp each write with both times, and refuse only restores between them | It saves the backup after the tie. But a clock that is a year off refuses a year, and windows would need the stamps, which only a replay reads. |
| Count a clock as stable once a peer has agreed with it | Sound, but a restart of the right node loses the evidence, although the wrong node knows that it was outvoted. |
| **Each node keeps its last median, and reports it with its clock** | Chosen. If those times agree with exactly one of the two clocks, that one wins. Otherwise the time is unknown. |

- A median counts only if it had a peer's sample, and only for 60 s, because most clocks may have been corrected since. A node that nobody reads would
  then have none, so a peer's call starts a round every 20 s.
- **Wrong guess.** The first version let each vote expire. A slow drift gives each clock a vote, so the later expiry or a restart decided that tie. Both
  nodes now vote for both clocks until it ends. A node whose clock agrees also keeps that clock instead of the median, or a drift that is slower than a round trip
  per round would give only the older clock a vote. That follows from reading: the test's drift is faster.
- One timed-out call makes a tie of three clocks. Reads therefore wait for two further rounds before a write ends a chain.
- An unstamped write already ended its chain, but an unstamped fence did not, and its effect cannot change. Hence the new stamp `Undated`.
- Manual backups, their deletions and restores of archived times need no exact time, and use the later clock. `latest` is then beyond the archive, and is refused.

## What remains

- Nothing is archived during an undecided tie. `status` shows the lag or the gap, and only the log and a refused restore name the clocks.
- A pause that stops both clocks of a machine is [detected from 100 ms on, and only while a peer answers](../bugs/backups/paused-machine-dated-writes-too-early.md).
- Two clocks that are wrong alike count as a majority while the others do not run.
- If most clocks are wrong from their start, or step by less than 5 s, restores are wrong by that error.
- A jump of most clocks is noticed per node, within about a second of its next read.
- The time of a deletion's event is that of the node's own clock.
- The cost per write, one lock and a median of at most five values, was not measured.
