# A voter change that no cached map had hid the loss of the metadata majority

**Found by** seed 510 of the random simulation, on commit 811d0cd.

**How it showed.** All five nodes lost power 20 ms into a voter change, and two never returned. `status` proposed their removals,
which got 504. It then named no wait and no remedy, and the metadata group had no leader. `recover metadata` uses the same count.

**Cause.** The logs had a joint configuration with four new voters, two of them lost. A restarted voter applies no entry without
a quorum, so each node kept its cached map, which was three versions older. By that map, three of five voters were reachable.

**Fix.** `status` and `recover metadata` also count the voters of the newest configuration in a reachable metadata log, if it is
later than the map. The recovery still requires that a linearizable read fails. `status` no longer proposes those removals.

**Tests.** `metadata_is_recovered_from_a_joint_configuration_that_no_cached_map_has` and
`metadata_is_recovered_from_a_completed_voter_change_that_no_cached_map_has`.

**Wrong guess.** The last log lines suggested that the two pending removals hid each other's wait. Both waits had ended correctly.

**Not built.** A durable map before each configuration entry would need an fsync on a majority, which a full disk refuses.

**Cost.** Without a metadata leader, or during a wait, an overview sends up to two more messages to each metadata replica.
Earlier releases are not asked, so a change that only their logs have stays hidden.
