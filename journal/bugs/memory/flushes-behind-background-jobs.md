# Flushes queued behind merges and training, and some charges ended early

**Found by** an independent, model-run review of the code. None of these was seen on a real node.

| Cause | Fix |
| --- | --- |
| Flushes and drops shared `Pool::Background` with merges, index builds and training. On a small node those take every thread, so writes stalled and dropped segments stayed allocated | `Pool::Flush` runs flushes and drops. It also encodes the tables of checkpoints, whose reservation a flush can wait for |
| During a long entry, the published view kept memtables whose flush had released their charge | They count as borrowed until the entry ends. As memtables, they would make the entry wait for itself |
| A step that encodes filter columns reserved nothing | It reserves one byte per row and field |
| The budget of terms read procfs under a lock that foreground threads take | It samples outside the lock |
| jemalloc ignores an `oversize_threshold` below four pages, so the aarch64 build had no arena for large buffers | The threshold is 256 KiB there. This was not run on aarch64 |

**Cost.** One more low-priority thread per core.

**Not fixed.** A load of a replica still holds file memory while it waits for `Pool::Background`. A flush waits for that only if it cannot borrow.

**Tests.** `writes_complete_while_background_jobs_occupy_their_threads`, `flushed_records_stay_charged_while_the_published_view_has_them` and
`jemalloc_accepts_the_oversize_threshold`, which can fail only on aarch64. The third and fourth row have none.
