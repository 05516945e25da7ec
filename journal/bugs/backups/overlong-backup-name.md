# An overlong backup name was reported as a failure of the store

**Found by** a model-run test of operator input.

**Symptom.** Verifying a backup with a name of 256 bytes returned 503 with a path of the server, and did not name the limit.

**Cause.** A directory store uses the percent-encoded name as a file name, and every I/O error counts as an outage.

**Fix.** The three methods that take a caller's name check its encoded size first, so a verification, a deletion or a restore gets 422 with the limit.

**Cost.** The limit also applies to an archive that an operator puts in an S3 store. Generated names have 36 bytes.

**Test.** `overlong_backup_name_is_refused_with_the_limit`.
