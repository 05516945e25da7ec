# A shard restore after a recovery from a survivor restored nothing

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of three nodes missed 1,000 points, which a backup had. The other two were lost. After `recover shard`, the
restore of that shard returned 200, and the shard had no points.

**Cause.** A recovery from a survivor keeps the founders, so the snapshot counted as one of the live group, and only seeded a replica.

**Fix.** A shard that retains a majority of the snapshot's replicas has its writes. One that does not, and has fewer points than
the snapshot, counts as recreated: it takes the contents if it was never written, and the request gets status 400 otherwise.

| Rejected option, by reasoning | Reason |
| --- | --- |
| Look for the snapshot's log id in the live log | The survivor can reuse the term that the lost nodes elected, so equal ids can be different entries. Logs are also purged. |
| Refuse whenever the majority is gone | After two ordinary moves or rebuilds, no earlier snapshot could seed a replica. |
| Record each recovery in the map | Exact, but it needs a new map format, and the cluster version cannot rise beside lost nodes. |

**Tests.** `shard_that_was_recovered_from_an_unwritten_survivor_takes_the_contents_of_its_backup` and
`shard_that_was_recovered_with_fewer_points_than_its_backup_refuses_the_restore`.

**Cost.** A snapshot seeds no replica of a shard that has since shrunk and replaced half of its replicas. The manifest must be readable
unless the shard still has all of at least three founders.

**Remaining.** A recovered shard with at least as many points still gets 200, and keeps its own points. An expected failure shows it.
By reading, so does a shard whose only replica lost writes but kept its id, as after a WAL salvage or beside corrupt files.
