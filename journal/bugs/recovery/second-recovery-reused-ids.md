# A second metadata recovery reused the ids of the first

**Found by** reading the fix of [recovery-reused-skipped-versions.md](recovery-reused-skipped-versions.md), and then reproduced on real processes.

**How it showed.** A runs `recover metadata` while B is down, and D joins it. Both are lost. B runs `recover metadata`, and acknowledges
a collection with 50 points. When D returned, B exited as removed.

**Cause.** Both recoveries added 10^12. D's map had the higher version, with no gap that marked it as another history, so B adopted it.

**Fix.** A recovery continues in the next range of 10^12 ids whose index equals the founder's id modulo 64. Two histories then have different
ranges, and treat each other like [a recovered copy](recovered-copy-removes-originals.md). A recovery logs no command, so no replay changes.

Rejected by reasoning: a gap of 10^12 times the founder's id, because two recoveries of peer 1 would equal one of peer 2; a random gap,
which collides by chance; and a gap from the clock, which would order the histories, but only with correct clocks.

**Tests.** `node_that_joined_after_a_missed_recovery_removes_no_survivor`, `repeated_recoveries_of_different_founders_share_no_range_of_ids`
and `histories/second_recovery_reuses_ids.py`.

**Cost.** Ids have up to 14 digits after one recovery, and stay below 2^53 for at least 140 recoveries instead of 9,000.

**Superseded** by [random recovery ids](../../decisions/recovery-history.md). The ranges collided if one founder recovered again from an old disk. And the
later recovery could have the lower range, so a node of the earlier one at the address of a current member was still believed.
