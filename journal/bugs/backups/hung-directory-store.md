# A hung directory store prevented starts, and restores never ended

**Found by** an independent, model-run test of backups, with a FUSE mount that had no server.

**Cause.** The directory was opened while the arguments were parsed, and no request to it had a timeout. A restore checked its
deadline only after an error.

**Fix.** A start waits 3 s for the directory, and leaves the rest to the first request. Reads time out after 60 s, writes
after 5 minutes, and listings once they stop progressing. After an outage, a replica probes its source before it takes a
download permit again.

**Test.** `read_of_a_hung_file_times_out`. The start is covered only by the script `hung_store_prevents_start`.

**Threads.** Each hung request keeps a thread until the file system responds. A review found that 512 of them fill the pool that also converts large client requests, which
one listing per minute does in nine hours. A request now keeps one of 128 permits until its thread returns. A separate pool was rejected: it would queue abandoned writes without a bound, and run them hours later.
The test is `abandoned_reads_of_a_hung_file_leave_threads_for_other_work`.

**Cost.** A slower store than those limits now fails. If 128 requests hang on a mount that has been replaced, the node needs a restart to use the store.
