# Accepting a truncated WAL cost a single node all its data

**Found by** an independent, model-run test of the fix in [damaged-wal-end.md](damaged-wal-end.md), on a real node.

**How it showed.** One flipped bit destroyed the last WAL batch, which held a new alias. After the documented deletion of
`wal-truncated`, the node gave up its id and advised `liveshard init`. That deleted all replica files, and never became ready.

**Cause.** The only metadata voter treated a log that is behind its map as an old disk, although no other node had its shards.
`init` accepted a node with a predecessor, whose files are deleted once the map needs no rebuild. A new map never needs one.

**Fix.** If that voter is the only node or has an only replica, it founds a new metadata group from the newest map, with the code
of `recover metadata`. It first waits until the operator has accepted the loss for its only replicas, and until each member is
reachable or being removed. Meanwhile it proposes no command, which would reuse a lost version. A node with a predecessor founds
no cluster, with `init` or with `--bootstrap`.

**Tests.** In `fault-tests/tests/recovery/accepted_truncation.rs`: `sole_metadata_voter_continues_from_its_cached_map` and
`node_without_its_id_founds_no_cluster_over_its_replicas`.

**Cost.** The map version and new ids rise by 1,000,000,000. A single node that has given up its id under 0.2.0 keeps its files,
but no command serves them again.
