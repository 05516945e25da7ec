# Adding and removing vector names

## Problem

The vector schema was fixed: manifests, point files, posting tables, record repairs and running jobs identify a column by its
position in name order. A name that is removed and added again must start empty, on every replica and in every restore.

None of the rejected options was built or timed.

## Columns

| Option | Drawback |
| --- | --- |
| Checkpoint and reopen the store with the new schema | Reads stall for a load of the replica, and a full disk blocks a removal |
| Reuse the index of a removed column | Every job needs a generation check, and all point files must be rewritten before the reuse |
| **Append columns, and keep a removed one as an empty entry** | The list only grows, so a collection is limited to 1,000 additions |

A removal resets the column's rows and its layout, which jobs already tolerate as a deletion of all its points. Compaction then drops
its files. The sealed buffers stay, because a pending checkpoint waits for their flush. A change takes 3 to 36 ms at 10,000 and at 100,000 points.

## Order of the map and the shards

The payload schema follows the map directly, because indexes are derived data. Columns are not, so they change in the shard's log.
The entry holds the whole schema and the map version of each addition. It is idempotent, a shard may skip versions, and a column
is kept only if its addition precedes the shard's previous schema.

| Option | Drawback |
| --- | --- |
| Each request carries the schema version | A new envelope for every read and write |
| Internal names with a suffix per addition | Filters, projections and results must all be translated |
| **Publish a name only after all shards have its column** | Two metadata commands, and every shard needs a quorum |

The existing minimum map version refuses older coordinators, which validate their request again. A write that was sent before a removal
and fits the successor can apply after its addition. A coordinator cannot distinguish it from a new write that met a stale map.

## Lost changes

A shard recovery can lose the entry, and a metadata recovery the command. Each replica therefore compares its view with its node's map
when their schema versions differ. It refuses reads and captures while it lacks a published column, and its leader logs the
schema before a write. A recovery or a restore cancels pending names, whose confirmations may be void. An empty founder starts with the
collection's founding schema, because founders can start under different maps.

Training read with a map version that no fence refuses, and could have sampled a successor of another dimension. It now uses the current
map, and its command names the addition.

## Snapshots

A capture fails if the names change during it. A manifest can have pending or just removed columns; a restore drops them, and stamps
the target's schema version. Without that stamp, the next change would treat the restored columns as those of a removed name.

## Tests

`snapshots/vector_names.rs` fails without each of: the comparison with the map, the new validation of a refused write, the check after a
capture, and the stamp. No test fails without the check that discards the sparse segment of a removed column. In the random fault test,
seeds from 2,000 that leave 3 when divided by 5 change names of every kind. Those from 2,003 to 2,728 passed.
