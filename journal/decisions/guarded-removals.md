# Only a recovery changes the membership unsafely

## Problem

Three losses, each shown on the binary of 0.3.0:

| Case | Result |
| --- | --- |
| Two nodes reboot, one with a corrupt replica and one far behind. The third is down. | `status` proposed `remove --force` for the third, after which acknowledged points were unreadable. |
| Three of seven nodes, with the metadata quorum, remove the other four across a split | The four kept serving a rebound alias, and acknowledged writes. |
| A founder reboots in isolation from a disk that predates its peers | It counted 10 of 100 points, and lost all 90 writes that it acknowledged. |

Joins, rejoins and the two kinds of advice each had their own test for "the shard keeps a majority". Only that of joins
rejected a corrupt waiting replica. The removal of a lost node had no test.

## Decision

`Redundancy` is the one test. A replica counts if it has no known damage, and either votes or waits for a lost node. A removal
also needs the node majority to have stored the current map, so that no earlier set of counted nodes still has a majority. A
join does not need that: the replaced process has provably stopped, and most nodes may lose their disks together.

`RemovalRisks::find_objection` combines both. `remove --force` accepts a lost node without an objection, `recover without-peer`
accepts one with an objection, and `status` proposes whichever applies. No lost node can therefore be refused by both.

The metadata leader repeats the check of the node majority, for one removal at a time. Without that, five concurrent removals from
eleven nodes, followed by a split, gave both sides a majority, and one side described outdated parameters. That did not suffice: after
one removal, the five voters won a tie against five nodes that were a majority with the removed one. So a tie no longer permits a removal, or acknowledges a parameter
update, in a cluster of five or more that has removed a node. A stricter description would have failed reads instead. A replica that has a log counts only once
it is open: `status` had proposed the removal beside one that was loading, or had no files.

A single node with a network address admits its first peer only if its `--join` names another node. The existing wait for join
addresses then covers the old disk.

## Options

| Option | Outcome |
| --- | --- |
| Send the refused states to `recover shard` and `recover metadata` | Rejected without building it. The first needs a metadata leader, which rebooted voters lack until the removal is announced, and it refuses a running but corrupt majority. The second refuses a reachable majority of voters, and would remove every unreachable node. |
| Count only working replicas, as for the removal of a running node | Rejected without building it. After a power loss beside a dead node all replicas wait, so the ordinary remedy would need `--accept-data-loss`. |
| Keep proposing `--assume-current-disk` if a shard needs the dead node | Rejected. It disables the check for as long as it stays in the configuration. For a silent join address, `status` now proposes a `--join` with the members' addresses. |
| Use the reported conditions as they were | Insufficient. A replica that could not be opened was `recovering`, like one that waits, and so counted on a rebooted node. It is now `recovering corrupt`. |

## What remains

Later entries close the last four items, except where a node of an earlier release decides: [verified copies](verified-copies.md), [logged maps](../bugs/membership/removal-by-cached-map.md),
[replicas without files](../bugs/upgrades/removal-counted-replica-without-files.md) and [the node majority](../bugs/membership/both-sides-wrote-after-removal.md).

- A loopback founder grows without `--join`, and `old_loopback_founder.py` still loses its writes.
- A join list that is rolled back together with the disk, or that names only removed nodes, causes no wait.
- Damage that no read or scrub has found is not reported. On a waiting node of 0.3.0, a replica that is still loading or has no files counts.
- Without a metadata quorum, the test uses the cached map. A voter that has relied on the announced removal completes it, even if a
  logged change makes a shard need the node.
- After a removal that one side of a split has missed, both sides can have a majority for writes if the other side wins a tie.
- A metadata leader of 0.3.0 commits concurrent removals without a second check of the node majority.
