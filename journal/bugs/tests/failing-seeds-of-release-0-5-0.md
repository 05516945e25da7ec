# Failing seeds of the candidate for release 0.5.0

**Found by** a sweep of the random simulation on e9340e40. Four of seeds 0 to 7,999 and 3,000,000 to 3,001,499 failed.
No checker reported a lost write. Nothing was fixed, because the code was frozen, and no checker was changed.

| Seed | Symptom | Cause | Class |
| --- | --- | --- | --- |
| 3000891 | A restore to a time has a write that was sent 2 ms later | The coordinator's clock was 441 s behind, so `compute_median_offset` returned the midpoint of the median's range. That range is as wide as a round trip, and one peer's links took 15 to 30 ms. The coordinator's cluster time was measured as 7.9 ms early, and that of both peers as exact | Wrong answer, open |
| 3374 | The deletion of `flooded` fails for 180 s | A voter of shard 0 lagged after disk errors. The flood filled its node of 1 MiB, so its checkpoint needed 506 kB of the 241 kB that were free. The disk of a second voter was rolled back in the meantime, and its rejoin is refused without a running majority. The deletion, which would free the memory, needs a commit in that shard | Outage, open |
| 3265 | G7: a write on the minority side ends in `UnknownOutcome` | Peers 3 and 6 were split from 2, 5 and the emptied host of peer 1. They had the metadata quorum, and committed a pending join that replaced peer 1. They were then half of the counted nodes, and won the tie. The checker denied them the majority, because `had_other_side_majority` counts peer 1, which was not running | Checker |
| 3484 | `status` hides a refusal for memory | The overview has `is_memory_full` for all three nodes, which `status` prints as a warning. `run_proposed_remedies` tests only `is_available`, and here ran before the deletion of the flooded collection | Checker |

**Tests.** Seed 3374 is an expected failure in `random_faults.rs`, so [a change of the schedule can hide it](expected-failures-were-bound-to-seeds.md).
Seed 3000891 has no test, because it takes about 50 s in the test build.

**Not traced.** For seed 3374: what `status` proposes, and whether a restart with more memory ends the outage, as the installer's retries suggest.
For seed 3265: the rest of the run, including the linearizability check, because the panic ends it.

**Possible fixes, none tried.**

- 3000891: wait until the cluster's time is certain to have passed the stamp, and stamp with the upper end of the range.
- 3374: let the deletion of a collection proceed without the quorum of its shards, or reserve memory for the growth of lagging voters.
- 3265: count only running nodes for the other side's majority.
- 3484: accept a refusal for memory if the overview marks the named node as full.
