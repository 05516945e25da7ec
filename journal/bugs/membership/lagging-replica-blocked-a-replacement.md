# A replica that needed a checkpoint blocked the replacement of a lost disk

**Found by** seed 13774 of the random simulation.

**How it showed.** A shard was on R, L and W. R rebooted, L was behind the purged log, and W returned with an old disk and gave up its id. W's join was refused for
good, and the shard had no leader. `status` proposed `recover without-peer`, which needs `--accept-data-loss`, although two disks were intact.

**Cause.** A cycle. R waited for W's removal, the removal needed L as a working replica, and L needed a checkpoint from a leader, which only R could be.
Beside a metadata quorum, `Redundancy` counted a `recovering` replica only if it waited for the lost node itself. L had passed its check, and waited for nobody.

**A wrong guess.** The first description blamed the wait of R, whose WAL position W had accepted before its rollback. That is no proof: a leader
commits with its own disk after it has sent an entry, so a follower may never learn that position. The wait stays.

**Fix.** An open replica also counts while another voter of its shard waits for the lost node. This applies to joins and to `remove --force`.

**Safety.** L has its log and its vote, and votes during a download. It is a replica that lags, which always counted. So the shard loses one disk of three, as G1 allows.
A replica that cannot read its committed entries also needs a checkpoint, and must not count, since the lost node may have their only intact copy. It had the same condition, and
counted whenever there was no metadata quorum. It is now `recovering corrupt`. Earlier releases do not report that, so their replicas count as before.

**Tests.** `confirmed_disk_serves_after_its_witness_is_rolled_back`, which was an expected failure, `removal_of_a_dead_witness_is_accepted_beside_a_replica_that_needs_a_checkpoint`
and `replica_that_cannot_read_an_entry_is_reported_as_corrupt`.

**Cost.** Without a metadata quorum, a join is now refused beside an unreadable log.
