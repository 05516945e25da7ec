# A rebuild never ended while writes outpaced it

**Found by** an independent, model-run test of suspected bugs, on real processes.

**How it showed.** A shard of 20 MB was copied at 700 kB/s and overwritten at 8 MB/s. After 160 s, the rebuild had
restarted with one checkpoint after another, and the shard was still degraded.

**Cause.** Once the log exceeded its budget, the copy needed a newer checkpoint, whose files were all new. Nothing
slowed the writes.

**Fix.** The target compares the bytes that each checkpoint requires. If one requires no fewer than the last, it
requests a limit of half its copy rate, and the shard's leader delays upserts by up to 2 s. Each further such pair halves
the limit and doubles the delay, up to 16 s. The target renews the request every second while it receives data, so the
limit ends within 4 s of the rebuild or of the target. A voter that replaces its files does the same.

All nodes receive the request, because a coordinator's admission would otherwise take the delays for an overload.

**First version.** It waited for two such checkpoints in a row. The case above then took 141 s, of which over 60 s
passed before the limit began. On large disks, each checkpoint takes up to 256 GiB of log, so one is evidence enough.

**Rejected.** The report suggested 429. A rebuild must not fail requests.

**Test.** `rebuild_that_is_slower_than_the_writes_ends_and_no_write_fails`, which fails without the fix.

**Cost.** A new message in cluster version 3, and the latency of the shard's upserts, which can exceed a client's
timeout. Meanwhile, only the fixed limits on requests and memory protect a node from too many writes to that collection.

**Limit.** A bounded delay cannot slow clients that send without waiting for responses. Only a refusal could.
[A later fix](moves-and-many-writers.md) covers moves and many concurrent writers.
