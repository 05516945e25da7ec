# One wrong clock made restores return another time

**Found by** an independent, model-run test. A node that was an hour ahead for one write, or for one round as a leader, made later restores
lack writes. One that was 90 s behind for 12 s spoiled a time from before its error.

**Cause.** Stamps, segments and backups were dated with the clock of whichever node handled them.

**Fix.** They have the [cluster's time](../../decisions/cluster-clock.md). A jump of that time ends the chains, and a time that two backups
of different chains claim is refused. Below cluster version 5, and in archives of 0.4.0, a replay that would end at a stamp over 60 s after
its segment is aborted; a clock that was behind is not detected there.

**Cost.** Up to four small calls per second and node while a schedule is in use. The first write after a start or a minute of idleness waits
for one round trip, or 500 ms beside hung peers.

**Tests.** `one_wrong_clock_changes_no_restore`, `time_that_the_only_clock_has_repeated_is_refused` and
`write_that_version_4_has_dated_in_the_future_fails_the_replay`.
