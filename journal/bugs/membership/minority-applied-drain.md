# A minority applied a drain

**Found by** an independent, model-run test on real processes.

**How it showed.** Three metadata voters of seven nodes answered `PUT /cluster/peer/{id}/drain` with 200, in 4 of 4 runs.

**Cause.** `SetNodeDraining` was on the list of membership commands, which need no node majority.

**Fix.** It is not. No remedy for a lost majority needs a drain, so this costs only the usual round of heartbeats.

**Test.** `minority_with_a_metadata_quorum_drains_no_node`.
