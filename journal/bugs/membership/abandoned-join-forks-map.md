# An abandoned join forked the shard map

**Found by** an independent, model-run test of consensus.

**How it showed.** Voters A and B commit an alias while C is down. B is rolled back. A starts without its volume while C is
paused, so its join never commits. B and C then commit a collection, and A returns with its disk. Two maps had one version,
and only A knew the alias.

**Cause.** The join was announced although the metadata group had no majority without A, so B stopped waiting for A. Unlike
a forced removal, a join was not completed by the voter that had relied on it.

**Fix.** A join is announced only after [its check](join-evicts-needed-node.md), so B keeps waiting and the alias survives.
From cluster version 3, the announcement carries the join, and a voter that has continued because of it commits it. A's disk
then finds a successor at its address, and rejoins without an operator. A plain removal would have made it exit.

The test of that completion found another gap. A's version can be as high as the cluster's, so A ignored the map that removed
it, and waited for good. It now accepts its removal at any version, and its successor discards its cached map.

The first completion lived only in memory. After a restart of the voter, A returned and its map replaced an acknowledged
collection in 25 of 30 seeds. A voter now stores a marker before it relies on a join or a forced removal, and its next process
completes that removal.

**Tests.** `join_without_a_metadata_majority_is_not_announced`, `voter_completes_an_abandoned_join_on_which_it_has_relied`
and `restarted_voter_completes_the_join_on_which_it_has_relied`.

**Cost.** One peer message, `cluster.announce_join`, and short-lived empty files in `metadata/removals/`. A voter that
restarts during an announcement completes the removal even if it had not relied on it yet.

**A return before the completion.** If A returned while B was down, C still fetched A's higher version and lost an acknowledged
collection. Before a voter relies on an announcement, every reachable node now durably stops fetching maps from that node. If
it returns, they compare its map with the current one, and replace it if it has a lost version. This costs the message
`cluster.ignore_maps` and empty files in `metadata/ignored-peers/`. The first version deadlocked: B, rejected by A, waited for
A's newer map before it decided to rejoin. Test: `disk_that_returns_before_the_completion_forks_no_map`.

**Lost versions on a node without a vote.** All nodes fetched them, and the group acknowledged commands that no map showed.
Every leader now refuses commands if its log lacks a version that it has received, and `status` proposes `recover metadata`.
Test: `group_that_has_lost_versions_acknowledges_no_command`.

**Other nodes.** A node of an older release can still pass the lost versions on. For one that is down during the announcement, see
[down-node-forks-map.md](down-node-forks-map.md). Two other repairs were considered and not built:

- A node that finds its map different from the leader's gives up its id. Nodes fetch a higher version from any peer, so all
  of them can have the other map before the first difference shows, and all would leave.
- Versions include the Raft term. That orders the two maps, but both would still allocate the same collection and replica ids.
