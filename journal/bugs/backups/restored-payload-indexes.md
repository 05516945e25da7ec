# A restore succeeded without the payload indexes of its snapshot

**Found by** an independent, model-run test of query answers, which also read the second case in the code.

**Symptom.** After the snapshots of all shards had been restored into a new collection, it had no index. Text and
UUID filters counted 0 points instead of 100. A collection restore silently kept a target's conflicting index.

**Cause.** Every shard restore discarded the snapshot's schema, to protect the other shards of a live collection.
`CompleteRestore` adds only the indexes of fields that have none.

**Fix.** A shard restore adds the missing indexes as ordinary, fenced index changes just before `CompleteRestore`. A restore is
refused if the target has an index of another type or tokenizer, because either choice would undo something that
the user had set. A shard restore is also refused if a missing `text` or `uuid` index would change what filters match
among existing points. A collection's own snapshot keeps the current schema.

**Tests.** `testing/fault-tests/tests/snapshots/restore_indexes.rs`. All three failed before the fix.

**Cost.** Those two kinds of request got 200, and now get 400 with the remedy.

**Regression.** The first version added the indexes before the restore began. A second independent test restored into a
written but empty shard. The seal refused it, the prefix index stayed, and a later delete by text removed 20 points instead of none.
The driver now repeats the checks and adds the indexes after the seals and the installs. Refusing such a target earlier
was rejected, because a corrupt backup would still leave the indexes. The tests are `failed_restore_adds_no_index_and_no_metadata`
and `index_that_a_running_shard_restore_adds_cannot_be_deleted`.

That left three gaps, so the additions became [part of the completion](restore-config-atomicity.md).
