# A corrupt metadata checkpoint stopped a small cluster

**Found by** an independent, model-run test of storage.

**How it showed.** After one flipped bit and a reboot, a cluster of one or two nodes served nothing, and refused `recover metadata`.

**Cause.** The scrub omitted the file, and the recovery counted every reachable voter.

**Fix.** The scrub makes the running replica rewrite the file. A voter with an unreadable checkpoint reports that, does not count
in the recovery's majority, and appears in `status` with that remedy. The same report names a pending `wal-truncated`.

**Tests.** `scrub_rewrites_a_corrupt_metadata_checkpoint`, `recovery_replaces_the_corrupt_checkpoints_of_a_majority`.

**Cost.** The message `cluster.fetch_log_damage`. Without its checkpoint a log cannot be replayed, so the recovery uses the cached maps.
