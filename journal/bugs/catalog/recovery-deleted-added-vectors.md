# A metadata recovery deleted the vectors of an added name

**Found by** reading; an independent, model-run test of the core reproduced it.

**How it showed.** A name was added and filled within 200 ms of another metadata change, and all nodes were killed. After `recover metadata` on the
node of the only replica, the name and its 100 acknowledged vectors were gone.

**Cause.** A node caches its map at most every 200 ms, and the addition did not wait for that. The shard then followed the recovered map, and removed
the column.

**Fix.** The addition waits twice until a node majority and a majority of each shard have stored the map, and up to 500 ms for the other reachable
replicas: before it publishes the name, and before it answers. So no client can write a vector before the pending name is on those disks, and a
recovered map with the pending name keeps the column. An addition takes up to 400 ms longer. Adopting the schemas of the survivors would also cover a
minority replica that has the entries but not the map, as in the first 200 ms after its return. It was not built: the log cannot tell whether the
name was published, or removed later, and a shard that continues from a minority loses writes with consent anyway.

**Test.** `metadata_recovery_keeps_the_vectors_of_an_acknowledged_name`.
