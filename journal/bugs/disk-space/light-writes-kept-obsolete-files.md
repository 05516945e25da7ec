# Light writes kept the files that compaction had replaced

**Found by** an independent, model-run test of splits. The same happens after any large deletion.

**How it showed.** With 40 small points per second, a collection of 190 MiB took 420 MiB long after its split. That ended 10 s after the last write.

**Cause.** Only a checkpoint releases a file. It was due after 10 s without a write, after 64 MiB of writes, or below the disk's reserve.

**Fix.** It is also due 10 s after the previous one, if the dropped files exceed a quarter of the live records and 4 MiB. Counting those files as written bytes
would be simpler, but uniform overwrites drop about four times their own size, and would then cause several times as many checkpoints.

**Cost.** At most one more checkpoint per 10 s for a replica whose compactions drop that much.

**Test.** `light_writes_do_not_keep_the_files_of_deleted_points`.
