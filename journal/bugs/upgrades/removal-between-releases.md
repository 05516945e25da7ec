# A forced removal through the other release did not end a wait

**Found by** an independent, model-run test of upgrades.

**How it showed.** A node rebooted into a new release while another died. `remove --force` through a node of 0.1.0 got 503.

**Cause.** Release 0.1.0 carries requests in its stamp verdicts, and later releases neither read nor filled that field.

**Fix.** Both directions work again. A verdict may stem from an unchecked join, so only the metadata replica relies on it, only in
cluster version 1, and only if every group has a reachable majority without that node.

**Test.** `removal_in_a_stamp_verdict_ends_the_wait_in_cluster_version_1`, where a failpoint stands for the old release.

**Cost.** As for any join below cluster version 3, a voter does not complete such a removal itself.
