# Obsolete index rows blocked the checkpoint that would free them

**Found by** an independent, model-run test that updated and deleted points beside a snapshot on a small disk.

**How it showed.** With 2 MiB free, the checkpoint failed with `ENOSPC` until the snapshot was deleted.

**Cause.** Freeing obsolete rows rewrites the valid rows of their files, which did not fit. Below a quarter of the reserve, a checkpoint
assumed that another program had filled the disk, and never omitted a saved index ([index-outgrew-the-disk.md](index-outgrew-the-disk.md)).

**Failed attempt.** For that threshold, the obsolete rows of index files that no snapshot keeps counted as free space. The test below
passed, but the real node still looped with 4 MiB free, where a snapshot shared most of the files. It was withdrawn, because it also
omits more indexes when another program fills the disk, and after a restart those need space beside their snapshots.

**Test.** `checkpoint_frees_the_obsolete_rows_of_an_index_whose_rewrite_does_not_fit` is expected to fail. It needs neither a snapshot
nor an omitted index.

**Still open.** Not tried: never collecting a file that a snapshot keeps, since its rewrite takes space and frees none.
