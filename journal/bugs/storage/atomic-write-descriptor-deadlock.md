# Concurrent atomic writes deadlocked at the limit on open files

**Found by** one failure of `node_has_more_data_files_than_descriptors` under CPU load.

**Symptom.** After the creation of a collection with 64 shards, with a limit of 96 open files, a write failed after 10 s with
"the replica is not open". With 256 shards, 1 of 5 runs under load failed like this. The node then had 96 descriptors, 57 of them
for manifests.

**Cause.** `Disk::write_atomically` kept its file open while it synced the directory, which needs a second descriptor. Each new
replica writes its manifest that way. If those files took all free descriptors, each call waited for another, for 60 s.

**Fix.** The file is closed after its sync, before the rename.

**Cost.** None expected; not measured.

**Wrong guesses.** A slow disk, since the creation of a collection does not wait for its replicas. But the tests that ran beside
it took their usual time. The first version of the test passed without the fix: it lowered only the soft limit, which the runtime
raises again.

**Similar code.** The reclaimer, the repair of a missing file and the first range of a snapshot file also sync a directory while
they hold a writable file. They are unchanged, and no deadlock was observed there.

**Test.** `more_atomic_writes_than_descriptors_do_not_deadlock`.
