# The example alerts misreported an isolated node

**Found by** an independent, model-run test of monitoring.

**Symptom.** If Prometheus scraped `/metrics/cluster` on an isolated node, `LiveshardNodeUnreachable` did not fire for it, and
`LiveshardShardsUnavailable` fired although the other nodes served all shards.

**Cause.** The rules took the maximum over all scraped views. An isolated node reaches itself and no other replica.

**Fix.** A recording rule marks the views without the node majority, and the alerts ignore those. It marks none if no scraped
node has that majority, because a real outage must still fire.

**Test.** The second case of `packaging/prometheus/alerts_test.yml`, which failed before the fix.

**Cost.** None. If only minority nodes are scraped, their view is all that Prometheus has.
