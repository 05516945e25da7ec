# A shard restore undid a delete by filter

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `recover shard` recreated a shard empty. A deletion of one tenant by filter returned 200. So did the restore of
that shard, and 57 points of the tenant were back. After the same deletion by id, the restore got status 400.

**Cause.** A write by filter logged nothing in a shard without matches, so that shard still counted as unwritten.

**Fix.** A deletion or an update by filter that finds no match in a shard also reads its point count. If that is 0, it logs a deletion of no ids,
which every release can apply. That entry and the restore's seal exclude each other. If a restore ends in between, the shard refuses
the stale map, and the search starts again.

| Rejected option, by reasoning | Reason |
| --- | --- |
| Log only in recreated shards | The map does not record a recovery from an unwritten survivor, and a coordinator's map can predate the recovery. |
| Log in every shard without matches | A durable write in each shard, for nearly every selective filter. |

**Tests.** `restore_does_not_undo_a_write_by_filter_to_a_recreated_shard` and `removals/restore_undoes_delete_by_filter.py`.

**Cost.** One more read for each shard without matches, and one log entry for each empty shard; neither was timed. A new collection that has
received a write by filter refuses a restore, as it does after a deletion by id. A coordinator of an earlier release still logs nothing.
