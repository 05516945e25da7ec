# Both sides of a split wrote after a restart

**Found by** a model-run review of the two steps of a [majority change](empty-nodes-took-the-node-majority.md), prompted by
[a false alarm](../tests/g7-checker-used-an-outdated-map.md). An independent check also showed it on real processes.

**How it showed.** The counted nodes grew from 9 to 11. Five of the nine were cut off and killed before they had written their map cache.
After their restart, both they and the other six acknowledged writes. Each shard still had one quorum, so G1 was not affected.

**Cause.** The second step committed once a majority of the old set had reported the first one in heartbeats. Those carry the published
version, which the cache follows by up to 200 ms plus the write, or not at all on a full disk. The restarted nodes used the old set alone.

**Fix.** The controller sends each node a request that is answered once its disk has the first step, and counts only those answers.

**Rejected.** Publishing a map only after its write would stop a node with a slow or full disk from following the cluster. A heartbeat
cannot report the stored version in place of the published one, because the confirmation of a write needs the latter.

**Test.** `restarted_minority_does_not_return_to_its_former_majority` fails without the fix.

**Cost.** One request per node and change, new in cluster version 3. While no majority of the old set can write its disk, the change
stays pending, and a write needs the majorities of both sets.

**Not examined.** The same effect may follow if those nodes all lose their caches to corruption or a rollback. A change of the metadata
voters also moves the tie between two equal halves without this wait.
