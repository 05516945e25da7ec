# A node that was removed in isolation served an old name

**Found by** a model's reading of [forced name changes](forced-name-changes.md).

**Symptom.** A node with a collection's only replica was cut off. The others removed it by force and rebound an alias.
Its clients kept reading the former collection through that alias, without a limit.

**Cause.** A read needed only its shards' quorums. A forced change skips the fence of a shard whose nodes have been removed.

**No fix keeps minority reads.** The isolated node sees the same silence whether its peers have lost power or have removed it.
It must therefore refuse in both cases, or serve in both. The first guess was that too much depended on serving. But with
every read refused in the minority, all 381 scripted tests of recoveries, faults, snapshots and stale maps passed.

**Fix.** A read needs the node majority within the last 1.9 s, or a linearizable map read. It waits 2 s for either, so a short
loss of heartbeats costs only latency. A description that a shard confirms needs that majority too. A forced change that skips
a fence for a removal waits 1.9 s first. New heartbeats for each read, as writes use, would avoid the clock, and were rejected
for their round trip.

**Not fixed.** A metadata quorum can remove nodes that are the node majority of their own map, and those keep serving.
So did removed nodes that had it together with members, until [a later fix](members-serve-old-name.md).
With the node majority and without a metadata quorum, a description can still have an old replication factor or old tuning parameters.

**Tests.** `node_that_is_removed_in_isolation_serves_no_old_name` failed before the fix. A test expected a description from
an isolated node. `isolated_node_describes_no_collection` now expects 503 there, and
`node_majority_describes_only_a_collection_that_a_shard_confirms` has the former assertion.

**Cost.** A minority can no longer read the shards whose quorum it has. After two of three nodes are lost, the survivor's only
replicas stay unreadable until a peer returns or the metadata is recovered. Of two nodes, the second serves no read while the first restarts.
