# A restore into an existing collection dropped the snapshot's metadata

**Found by** an independent, model-run test of clients.

**Symptom.** The restore returned 200, and the never-written target had none of the source's `metadata`.

**Cause.** Only the creation of a missing target copied the snapshot's parameters.

**Fix.** Just before it completes, a collection restore adds the metadata keys that the target lacks. The target keeps its own
values and other parameters, which its creator chose.

**Test.** `target_gains_the_metadata_keys_that_it_lacks`, which failed before the fix.

**Regression.** The first version added the keys before the restore began. A second independent test restored a corrupt
backup and then an older one, which kept the values of the corrupt one. The driver now adds the keys after the seals and
the installs. The test is `failed_restore_adds_no_index_and_no_metadata`.

An abort just before `CompleteRestore` still left the keys, so they became [part of the completion](restore-config-atomicity.md).
