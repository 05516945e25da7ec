# A deletion needs a proof

## Problem

Two sets of heuristics decided whether the files of a rejoined node, and the retired replicas of a late one, could be deleted.
They erred in both directions. On 0.3.0, with real processes:

- A rejoin deleted both copies of a collection that a metadata recovery by 0.2.0 had lost.
- A founder with an old disk acknowledged 7 writes alone, and its rejoin deleted their only copy.

Redundant files also blocked a rebuild ([entry](../bugs/recovery/outdated-files-deleted-after-recovery.md)), or stayed in `orphaned/`
([entry](../bugs/transfers/late-node-kept-retired-replicas.md)). A replica's directory did not name its shard, and the map had no history.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Drawback |
| --- | --- |
| A random lineage id that recoveries and restores renew | Commands would need random input. Each restore would orphan the empty group that it replaces |
| A set of the replica ids that recoveries have excluded, and no file | It misses a replica that was retired before its shard lost all other copies |
| Tombstones as the only proof of a deletion | They grow without bound, or a late node keeps its files |
| The record inside the replica's directory | An install replaces that directory, and opening a store deletes unknown files |
| `origins/<id>`, and the map's gaps, shard recoveries and last 1,024 tombstones | One more synced file when a replica is created or its configuration changes. Not timed |

## Decision

`ShardMap::proves_redundancy` accepts a tombstone. Otherwise the map must have allocated the replica's id outside every gap, so
that a committed command has retired it, and its shard must have had no later recovery. The deletion then waits for a reachable majority.

The map cannot show what an old disk did alone, and that node overwrites its own map at the first contact. So a replica creates
`origins/<id>.only-voter` before it serves as the only voter of its log. Only a tombstone permits its deletion.

Cluster version 3 stores only that empty marker. There, a member deletes what was retired without a gap since its last scan. A rejoined
node derives the origin from the map of its join or its old map, and needs a majority of those voters. Any gap keeps the files, which is
more than 0.3.0 kept.

## The export

`export-orphan` replays the log on a temporary copy, because opening a store or a WAL modifies it. The snapshot has no cluster id, so
no shard takes it for its own, and no codebook, which the node may have deleted. The first version opened the store before it read
the exported log. That deleted the log's copy, and the export succeeded with 139 of 380 points. The comparison in
`removals/orphan_is_not_exported.py` found it.

## Remaining

- In cluster version 3, a member cannot tell a forked only replica from one of a deleted collection, and deletes it if the map retires it.
- A crash between the joint configuration of an only replica's move and the removal of its marker leaves a needless orphan.
- A reachable majority is not verified to be intact, except before an early deletion for space. [A later decision](verified-copies.md) verifies it.
