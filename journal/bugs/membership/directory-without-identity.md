# A data directory without the file `node` was taken as empty

**Found by** independent, model-run tests of storage and of upgrades.

**How it showed.** A single node with `bootstrap` that had lost this file founded a cluster over its metadata, and its points
stayed unreadable after the file was restored. A first start in a shared directory deleted another program's `trash/`,
`outdated/`, `codebooks/` and `snapshots/`.

**Cause.** Only the identity file was examined. The reclaimer emptied `trash/` even before that.

**Fix.** `check_data_directory` is the first step of a start. Without a valid identity, it accepts only `lost+found`, empty
directories and the files of an interrupted first start. The reclaimer resumes its deletions afterwards.

The same mistake had a second form: a volume that is mounted while its node waits to join would have got the new identity. A
joining node now reads its identity file before each attempt and before it stores its id, and exits if that file has changed.

An independent, model-run check of this fix copied a data directory over one whose node had started but never joined, and kept
the newer `node`. That identity passed the check. It is now refused beside a WAL or replicas.

**Tests.** `fault-tests/tests/recovery/missing_identity.rs`.

**Cost.** A first start refuses a directory with other files, such as certificates or backups. A single node that has lost
the file, and has no copy of it, needs a backup.
