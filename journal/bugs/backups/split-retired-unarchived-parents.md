# A split during an outage of the store left a gap

**Found by** the author of the archive, and reproduced by an independent, model-run test. After an outage of 30 s, none of its times could
be restored.

**Cause.** The parents were retired 10 s after the switch, whatever their cursors were.

**Fix.** The retirement waits until each parent has archived its cutover or ended its chain. It waits at most 24 hours, or 60 s for a parent
without a leader, and not after the removal of the schedule. An outage beyond the budget of the WAL remains a gap: the only alternative is
to refuse writes.

**Cost.** The parents keep their memory and files meanwhile, and the cluster does not balance its replicas.

**Tests.** `outage_of_the_store_during_a_cutover_leaves_no_gap` replaces the test that expected the gap.
