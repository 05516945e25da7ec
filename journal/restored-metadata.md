# A restore into an existing collection dropped the snapshot's metadata

**Found by** an independent, model-run test of clients.

**Symptom.** The restore returned 200, and the never-written target had none of the source's `metadata`.

**Cause.** Only the creation of a missing target copied the snapshot's parameters.

**Fix.** Before it begins, a collection restore adds the metadata keys that the target lacks. The target keeps its own
values and other parameters, which its creator chose.

**Test.** `target_gains_the_metadata_keys_that_it_lacks`, which failed before the fix.

**Cost.** An aborted restore leaves those keys.
