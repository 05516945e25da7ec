# A restarted node adopts the one wrong clock of three

**Open. Found by** an independent, model-run test of the cluster clock.

**How it showed.** One clock is 45 s behind. All nodes restart, that one first, and the third only after the first write. A restore to a
time before the restart then has that write, in 5 of 7 runs.

**Cause.** `run_round` accepts the sample of one peer, and `compute_median_offset` drops the younger of two clocks, however much they
differ. That the older one had been outvoted is lost with its restart.

**Not yet tried.** A replay could treat a stamp that precedes its chain's committed `end_time` as a gap. Or a clock could count as stable
only after a peer has agreed with it. Refusing writes while two clocks disagree would stop a scheduled collection beside one dead node.
