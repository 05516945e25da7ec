# Small writes with a high cost passed the window, and blocked all searches

**Found by** an independent, model-run test of nodes at their limits.

**How it showed.** 16 workers deleted 5,000 points with an indexed text per request. Each request took 0.6 s alone, and the slowest search 13 to 15 s.
With disks of 10 MiB/s, 100 clients that each set a price on 500 points of 8 kB failed a quarter of all searches.

**Cause.** Reads wait for every committed entry, and the [window](../../decisions/write-queue.md) that bounds those counted the bytes of the command. Deletions bypassed it,
because one flag stood both for "needs no space" and for "is cheap to apply". The same held for any write whose cost is not its size: updates of payloads and vectors,
conditional writes with a large filter, and upserts of indexed text behind a window that vectors had widened.

**Fix.** `WriteCost` estimates the time of a command from its stored bytes, its points, the postings that it adds and removes, and the passes of its filter. The window counts that time.
Deletions have a second queue with the same rules. It waits for no flush, has no timeout of its own, and causes no refusal.

The price updates then still failed 15% of the searches in one of two runs. Each leader filled the free memtables with its own shard's updates, which no log slows down, before the others' arrived.
All replicas then stalled. The memtable admission now counts rewritten bytes once per voter, as that of disk space does.

**Rejected.** One queue for both. Deletions would have to overtake the upserts that wait for a flush, and each entry of a deletion by filter would wait for a whole bulk load's queue.

With the window alone, the deletions delayed the slowest search by 1.7 s, in one run on a busy machine. The second fix was tested only in the simulation.

**Cost.** Throughput and latency were not measured. With a text index, a leader decodes each upsert once more. Reads can wait for two large writes of each queue.

**Tests.** `log_holds_two_unapplied_writes_that_are_small_and_expensive` has seven kinds of write, and `concurrent_payload_updates_of_all_shards_stall_no_replica` the memtables. `deletion_passes_the_upserts_that_wait_for_a_flush` guards the second queue, and passed before.

## A handover bypassed the admission

**Found by** an independent, model-run test: the price updates still timed out 14% and 17% of the searches in two of three runs.

**Wrong guesses.** Slow flushes, late pressure reports, and leaders that overshoot together. A log of each proposal, apply step and flush showed none of them:
the memtables stayed at the admission limit of 95 MiB for 45 s, and no search failed.

**Cause.** Then a leader handed over, and returned its queue of about 100 updates. They reached its successor while that was a candidate. A replica that does not lead gave each write
the cost of its bytes, because it "will redirect the command". But a candidate holds a proposal until its election ends. So the updates passed the window and the memtable admission, and were logged at once.
All three replicas reached the limit of 126 MiB within 200 ms, and reads waited for the flushes of the rest. Deletions, and the checks of disk space and of point memory, were bypassed alike.

**Fix.** A replica first waits for the end of its election, or redirects, and only then computes the cost.

**Result.** No search failed in six runs, and the slowest took 245 ms. The code before timed out searches in two of three runs on the same machine. No cost is known.

**Test.** `handover_logs_no_queued_payload_update_without_admission`.
`payload_for_too_many_listed_points_is_refused_before_it_is_proposed` had relied on the bug: its first upsert reached a candidate, and so was not deferred. It now awaits that upsert's release before it counts applied batches.
