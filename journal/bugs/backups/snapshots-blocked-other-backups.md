# The snapshots of one collection blocked all backups

**Found by** an independent, model-run test. After a token for one collection had created 4,096 snapshots, every backup and every other snapshot got status 400.

**Cause.** Each backup holds an unpublished snapshot, and one limit counted all snapshots of the cluster. Reading the other limits of the map showed two more ways:

- Each snapshot stores its collection's parameters, of up to 9 MiB. Seven of those fill the 64 MiB of the catalog, after which no collection, index or alias can be created.
- A node deleted two abandoned snapshots per second, so cancelled requests could accumulate them faster.

The other limits of the map are per collection, or need global access. Memory and disk space remain shared.

**Fix.** A collection may use three times the part of each limit that is unused, and 256 entries are kept for backups and uploads. Abandoned snapshots are deleted without a pause.

| Option | Result |
| --- | --- |
| A fixed limit per collection | It must be small to protect anyone, and would refuse the only collection of a cluster early. |
| Check the count only in the request | Concurrent requests all pass, and `wait=false` makes thousands cheap. It remains below cluster version 5. |
| Check only at the publication | The unpublished snapshots of such a burst fill the map. |
| **`BeginCollectionSnapshot` names the collection, and checks its quota when it applies** | Chosen. |

**Cost.** One collection has at most 2,880 snapshots instead of 4,096. Six collections at their quotas leave none for a seventh, but backups continue. A cluster that is already at the limit must delete snapshots once.

**Tests.** `unfinished_snapshots_of_any_collections_leave_room_for_backups` and `large_snapshots_of_one_collection_leave_room_in_the_catalog`.
