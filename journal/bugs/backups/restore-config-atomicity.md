# The indexes of a restore were separate from its completion

**Found by** an independent, model-run test of restores, and by reading the [previous fix](restored-payload-indexes.md).

**Symptoms.** A write to another shard aborted a shard restore that had status 202. During an upgrade from 0.2.0, a shard
restore succeeded without its text index, so a filter matched no point. An abort just before the completion left the
snapshot's indexes and metadata in the target.

**Cause.** The driver added them with ordinary commands before `CompleteRestore`, and repeated the request's checks for
that. A driver of an earlier release has no such step.

**Fix.** From cluster version 3, `CompleteRestoreWithConfig` adds them with the points. The checks run only in the request,
and an index that a client has created since then stays. The restore counts as completed once all shards have the fence of
a new index. Below version 3, the requesting node adds them after the completion. It refuses a shard restore that needs a
`text` or `uuid` index, because its crash would leave points that filters match wrongly.

Two suggestions were rejected by reasoning. Refusing writes to all shards fails writes that are harmless. Adding the indexes
before the restore leaves them after an abort.

**Tests.** `abort_just_before_the_completion_leaves_no_index_and_no_metadata`,
`write_to_another_shard_does_not_abort_an_accepted_restore` and
`restore_below_version_3_does_not_depend_on_its_driver_for_indexes`. All failed before the fix.

**Cost.** One new command. That refusal below version 3, where a restart of the requesting node also omits the other indexes
and the metadata, as 0.2.0 always did.
