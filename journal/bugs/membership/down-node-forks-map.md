# A node that was down during an announcement forked the shard map

**Found by** a model's reading of the fix in [abandoned-join-forks-map.md](abandoned-join-forks-map.md), and confirmed in the simulator.

**How it showed.** Voters A and B commit versions that the node D, which has no vote, stores too. A loses its disk, B is rolled
back, and D is down. B and C continue after A's replacement, and acknowledge a collection. When D returned, nodes applied the
commands of one history to a map of the other, and panicked.

**Cause.** Only the maps of A were ignored. Both histories used the same versions and ids.

**Fix.** While the leader ignores a peer, and another member is unreachable or ahead of it, it commits `Command::SkipVersions`
before any other command. That raises the version and all ids by 1,000,000,000, as a recovery does. D then receives the whole
map, and moves its unknown replicas to `orphaned/`. No wait ends earlier, so the fence model is unchanged.

| Rejected option | Reason |
| --- | --- |
| Ignore every unreachable node too | A returning node with a lower version cannot be told from one that merely lags, and its replica ids may have been reused. |
| Wait for every unreachable node | One dead node without a vote would block the replacement of a voter. |
| Skip after every announcement | It changes the ids after each ordinary replacement beside a reboot, and hides the difference by which a returning A is replaced. |

**Test.** `node_that_was_down_during_the_announcement_forks_no_map`, with fewer and with more lost versions than new ones.

**Cost.** One command of cluster version 3. Ids also jump if no disk was rolled back, because no node can tell.

**A regression.** An independent, model-run test of restarts found that a late node took the skip for the recovery of a copy if its
peers had new addresses, and never became ready. It now accepts such a map if a voter predates the gap,
which rules a recovery out. Accepting it also as a member was wrong: a further test recovered copies of two nodes, and an original adopted their map. An ignored peer's removal needs the same proof of a possible recovery. Test:
`late_node_follows_moved_peers_across_skipped_versions`. A late node also moves the replicas that were rebuilt elsewhere to
`orphaned/`, because the map does not show which ids the lost versions had. See [late-node-kept-retired-replicas.md](../transfers/late-node-kept-retired-replicas.md).

**Later findings.** The skip was omitted if the only node with the lost versions had joined in them, or if the leader had missed the
announcement; see [returning-node-undid-metadata.md](returning-node-undid-metadata.md), which adopts the third rejected option. There is no skip below cluster version 3.
