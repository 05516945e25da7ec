# `status` was `Healthy` while one rack had a shard's majority

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** A collection was created while one of three racks was rebooting. After that rack's return, `status`
was `Healthy`, and the documented reboot of the next rack made half of the shards unavailable.

**Cause.** Health counted replicas and ignored racks. The rack repair waits for `rebuild_delay`, and nothing showed that it was due.

**Fix.** A shard is `Degraded` if it would lose its majority with one rack, and the active nodes allow a placement that
would not. `status` names the rack. A pinned shard stays `Healthy`, because an operator chose its placement and no repair
follows, but its rack is named too.

**Test.** `a_shard_that_depends_on_one_rack_is_degraded_until_its_rack_repair`, which fails without the fix.

**Cost.** After a third rack is added, shards are `Degraded` until they use it. If that rack is too small for the rack
repair's load limit, this lasts until nodes are added or `rebalance` runs.

## Regression: shards stayed `Degraded` after the loss of a rack

**Found by** an independent, model-run test of this fix. The replicas of a dead rack were rebuilt in the other two, the
shards stayed `Degraded`, and `rebalance` planned no transfer.

**Cause.** The dead nodes counted as capacity for a better placement.

**Fix.** Nodes that have been unreachable for `rebuild_delay` do not count.

**Test.** `a_shard_is_healthy_after_the_rebuild_of_a_lost_rack`.
