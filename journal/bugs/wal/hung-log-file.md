# A hung log file blocked writes through all nodes

**Found by** an independent, model-run test of the core.

**Symptom.** With one node's standard error on a frozen file system, upserts through every node hung for a minute or more, while
all shards were `healthy`. With the log on the data disk, that disk's hang was never reported, and nothing was rebuilt.

**Cause.** The logger guarded its write with `poll` ([process-limits.md](../api/process-limits.md)), for which a regular file is always writable. Every
thread that logged then blocked, among them the disk watchdog, just before it would have published the stall. Heartbeats log nothing.

**Fix.** A separate thread writes the records, behind a queue of 1,024. Such a queue had been rejected, because it loses the last records
before an abort. The emitter therefore still waits up to 100 ms for its record, unless an earlier one is unwritten.

**Cost.** One thread, and two wakeups per record. The message with which a node stops itself is still written directly.

**Test.** `blocked_output_drops_records_and_reports_their_number` tests the new writer. It cannot run on the old one, which had no
replaceable output. The old one failed two scripts with real processes and `fsfreeze`.
