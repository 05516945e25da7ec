# A second split postponed the minority's refusal

**Found by** seed 19575 of the random simulation: a write on the minority side had no response after 2.6 s. Release 0.3.0 failed the same
check with seed 18849, which was not analyzed. No write was acknowledged.

**Cause.** A write probes for the node majority until the heartbeats expire, 1.9 s after the split, and is refused after a grace period of 400 ms.
The grace period began only between two rounds of probes. A second split, 1.81 s after the first, made the last round wait 360 ms for a peer
that had just become unreachable. With the backoff, the refusal came after about 2.65 s.

**Options.**

| Option | Result |
| --- | --- |
| Watch the expiry during each round | The seed still failed: the end of the round restarted the grace period. The guess behind it, two consecutive slow rounds, was wrong. |
| **Watch the expiry during all rounds (chosen)** | The refusal comes within 2.4 s. Each write has one more timer. |

**Test.** `second_split_does_not_postpone_the_refusal_of_the_minority` tries the second split every 5 ms from 1.7 to 1.9 s. With steps of 50 ms, it passed without the fix.
