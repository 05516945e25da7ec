# An omitted index did not fit beside its snapshot

**Found by** an independent, model-run test of nearly full disks. It remained open in [index-outgrew-the-disk.md](index-outgrew-the-disk.md).

**How it showed.** Another program left 10 MiB free for 20 s. From then on, all upserts of the node got 507.

**Cause.** A checkpoint that did not fit omitted a saved payload index and unlinked its files. A snapshot had links to them, so that
freed nothing, and the whole index had to be written again beside them.

**Fix.** The checkpoint keeps, outside its manifest, each file of the omitted index that has another link, and tracks its obsolete rows.
The next one lists those files again, and writes only the rows that they lack. Each retry releases the files whose snapshot has
been deleted, so such retries also run below the reserve.

**Rejected by reasoning.** Never omitting an index that a snapshot keeps: one that has outgrown the disk would block all checkpoints
again. Keeping all files of an omitted index: a rewrite may fit only without them.

**Tests.** `omitted_index_reuses_the_files_that_a_snapshot_keeps` fails without the fix. The script is `omitted_index_after_partial_fill`.

**Cost.** One `stat` per file of an omitted index. No format changed.

**Still open.** A restart while the index is omitted deletes the unlisted files, with the old effect
(`omitted_index_reuses_the_files_of_a_snapshot_after_a_restart`, expected to fail). That needs a manifest that can list a partial index.
