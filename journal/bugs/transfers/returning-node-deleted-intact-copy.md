# A returning node deleted the only intact copy of a record

**Found by** an independent, model-run test on real processes.

**How it showed.** A dead node's replica was rebuilt, and one payload was then damaged on all three replicas. The node returned and deleted its files within 10 s,
although all three were reported as `corrupt`. 3 of 3 runs.

**Cause.** The deletion needed only a reachable majority. So did that of `outdated/`. At cluster version 3 it needed nothing, because no origin file named the shard, and
after two splits it needed nothing either, because only direct children were looked up.

**Fix.** Both deletions wait for `Cluster::list_verified_shards`; see [the decision](../../decisions/verified-copies.md). The supervisor passes the origin from its last
map, and it is stored if the deletion has to wait. `list_successor_shards` finds descendants by the collection's name and creation version.

**Cost.** The files stay for as long as one replica takes to read its own, and for good while a record has no intact copy.

**Test.** `returning_node_keeps_its_replica_until_another_one_is_verified`, with damage that no read has found, a second restart, a corrupt WAL and version 3.

**A race remained.** The same script failed in 1 of 7 runs of the release candidate. A deletion needs no verification within 60 s of a map with a transfer, and any map after the first counted as recent.
A metadata voter that replays its log publishes old maps too. That is the probable cause of that run; the test shows it by a delayed publication.
A transfer now counts only if the replica had a leader during it, and is no rebuild. The replica that a rebuild replaces on a running node therefore waits for a verification too.
Test: `outdated_map_with_a_transfer_permits_no_deletion`.
