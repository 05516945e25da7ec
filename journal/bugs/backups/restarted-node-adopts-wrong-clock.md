# A restarted node adopted the one wrong clock of three

**Found by** an independent, model-run test of the cluster clock.

**How it showed.** One clock is 45 s behind. All nodes restart, that one first, and the third only after the first write. A restore to a
time before the restart then had that write, in 5 of 7 runs of that test and in 5 of 5 of `backups/restart_beside_wrong_clock.py`.

**Cause.** Of two clocks, the one whose process had started later had no vote, however much they differed. The order of two starts says
nothing about which clock is right.

**Fix.** Two differing middle clocks are [a tie](../../decisions/cluster-clock.md#ties), which only a time that a node has confirmed in the last minute decides. In an undecided
tie, commands are logged as `CommandStamp::Undated` and end their chain, and the archive does not advance. Writes succeed, and their times are a gap.

**The same mistake elsewhere.** All four were found by reading.

| Case | Fix |
| --- | --- |
| The last sample of a dead node widens by 1.4 s per hour. A node with a wrong clock took the middle of that range, and later its own clock. | A sample expires after 60 s if another peer answers. |
| A clock that drifted beside a dead node was followed if its process was the older one. | That is a tie too. |
| A restart hid a jump of most clocks. If they went back by 5 to 60 s, the chain continued, and later writes got times that it already covered. | The chain ends, as after a jump that a process has observed. |
| A suspended machine that reached no peer dated writes by its old samples, which are behind by the suspension. | A change of the local clock discards them. The simulator cannot stop one node's monotonic clock, so this has no test. |

**Cost.** The first reads of a tie wait for 3 s. A change of the collection during a tie causes a full backup afterwards. An even number of running nodes whose
middle clocks differ by over 100 ms from the start or by drift archives nothing, where it used to restore times that were wrong by their difference.

**Tests.** `write_beside_tied_clocks_succeeds_and_leaves_a_gap`, `tied_clocks_leave_a_gap_only_if_the_collection_changes`,
`confirmed_time_outvotes_a_wrong_clock_beside_a_dead_node`, `clock_that_drifts_beside_a_dead_node_dates_no_write`,
`only_clock_that_goes_back_during_a_restart_dates_no_write_too_early`, and the script.
