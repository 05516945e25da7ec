# A backup failed after 2 s of an S3 outage

**Found by** an independent, model-run test of backups. Its proxy closed connections for 60 s, or refused them after the nodes had restarted.

**Cause.** Only refused connections were retried, and only by a process that had already received a response.

**Fix.** Closed connections and timeouts are retried too. If an uploading node reports an unavailable store, the coordinator
waits for the store with a request of its own, and repeats the upload once. A wrong endpoint is still reported at once.

**Test.** `requests_outlast_closed_connections_and_timeouts`. The restart is covered only by the script `short_s3_outage_fails_backup`.

**Cost.** A backup takes longer to report a permanent outage.
