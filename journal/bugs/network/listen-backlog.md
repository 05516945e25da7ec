# A burst of connections was reset

**Found by** an independent, model-run check of the promises, on the work in `not-shipped/`. 0.2.0 has the same code.

**Symptom.** A saturated node reset connections in a burst of 2,000.

**Cause.** Tokio listens with a backlog of 128.

**Fix.** The client ports and the peer port listen with the kernel's limit, `net.core.somaxconn`. Waiting connections
cost only kernel memory.

**Test.** `connections_beyond_the_default_backlog_wait_for_acceptance` times out at connection 129 without the fix.
