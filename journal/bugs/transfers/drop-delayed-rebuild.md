# A drop delayed the rebuild of its shard

**Found by** an independent, model-run review of the fix in [drop-kept-undetected-damage.md](drop-kept-undetected-damage.md), which caused it.

**How it showed.** `replication_factor` went from 4 to 3 under a throttle, and the node of a kept replica died. 40 s later, with a
`rebuild_delay` of 3 s, the shard was still dropping a live replica. Raising `replication_factor` again did not end the drop either.

**Cause.** A shard has one transfer at a time. Drops took milliseconds, so nothing preempted them. With the verification of the kept
replicas, they last as long as a copy.

**Fix.** From cluster version 3:

- The scheduler aborts a drop that keeps a lost replica, if the rebuild could start in its place. With a surplus, that rebuild drops
  the lost replica, so the live one stays.
- The command that sets `replication_factor` aborts the automatic drops that would leave too few replicas.

In every version, a shard with a surplus but too few live replicas now replaces a lost one before it drops another.

| Rejected by reasoning | Why |
| --- | --- |
| Aborting whenever a kept replica is lost | Without a target for the rebuild, the drop would start and be aborted forever. |
| No verification for the drop of a dead replica | Its node may return with the only intact copy of a file. |
| The controller aborts drops without a surplus | It cannot tell them from a `drop_replica` that a `replication_factor` has superseded. |

**Tests.** The four in `recovery/slow_drops.rs` fail without the fix.

**Cost.** An aborted drop discards its verification. An operator must repeat a `drop_replica` that a rebuild has aborted. A drop that
the controller planned just before a higher `replication_factor` committed still runs, and the replica is then added again.
