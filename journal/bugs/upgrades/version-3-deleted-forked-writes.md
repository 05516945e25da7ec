# An upgraded node deleted the writes of an old disk

**Found by** an independent, model-run test on real processes.

**How it showed.** A founder of 0.3.0 acknowledged 20 points alone on an old disk, began to rejoin, and was upgraded. It then deleted `outdated/` with their only copy. 3 of 3 runs.

**Cause.** The absence of `origins/<id>.only-voter` counted as a proof of other voters, but 0.3.0 writes no such marker.

**Fix.** Below cluster version 4, a replica also creates `origins/<id>.tracked`. Without that file or an origin, a rejoin keeps the replica. The existence of `origins/` would not do: another replica
may have created it. A member at version 3 now also keeps a retired only voter whose shard exists, and a replica whose shard a recovery has recreated.

**Cost.** A node that rejoins before its replicas have run under this release leaves them in `orphaned/`, and does not delete them to make space for the rebuild.

**What remains.** At version 3, a member cannot tell a collection that only its old disk had from a deleted one, and two metadata recoveries can be mistaken for each other. Both need records in the
map, which nodes of 0.3.0 cannot decode.

**Test.** `replica_without_an_origin_is_deleted_only_if_its_voters_were_tracked`.
