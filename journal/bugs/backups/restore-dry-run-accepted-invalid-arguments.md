# `restore --dry-run` accepted arguments that the restore refuses

**Found by** a model-run reading of the command, and confirmed on real processes.

**Symptom.** The dry run succeeded for a replication factor of 0, which the restore refuses. It checked neither the name of a new collection
nor the shard count of an empty one.

**Cause.** The dry run sends no restore request, and checked only that the collection has no points.

**Fix.** It calls the server's validators for the name and the factor, and compares the shard counts. That has no cost.

**Limits.** The API shows neither the vectors and indexes of a backup, nor whether an empty collection was ever written. For an existing
collection, the output therefore names these conditions. A complete check needs a new parameter of the restore request.

**Test.** `dry_run_refuses_the_arguments_that_a_restore_refuses` runs both forms on each case.
