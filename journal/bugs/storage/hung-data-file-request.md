# One hung request on a data file went unreported

**Found by** an independent, model-run test of storage.

**Symptom.** A node wrote no checkpoint for 45 s and stayed ready.

**Cause.** The watchdog timed only WAL commits and its probe, which use other threads than bulk I/O.

**Fix.** The bulk thread and each thread for reads, syncs and metadata publish a request counter, and the watchdog times them all.
Such a wait is published from 4 s on, because a deletion or a sync can take seconds on a working disk.

The script that found the bug also passed without a fix, in 3 of 3 runs on release 0.2.0. It accepted any `Degraded` status, and the
stalled replica caused one, while the node stayed ready and `status` named no hung disk.

**Cost.** Two uncontended atomic additions per request.

**Test.** `node_with_one_hung_bulk_write_is_not_ready` fails without the fix.
