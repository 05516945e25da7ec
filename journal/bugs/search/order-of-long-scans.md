# Replicas disagreed on a scan of more than 262,144 codes

**Found by** an independent, model-run reading of the code. A first test with 700,000 uniform vectors did not show it. Queries between 800 clusters do.

**Symptom.** Two replicas with the same points in another order returned different hits among the best 100, so pages could repeat or skip points.

**Cause.** A full queue was admitted to the pool at once. Early batches met lower thresholds, so which marginal rows survived depended on the order of the entries.

**Fix.** From cluster version 5, a scan moves the 131,072 entries with the best bounds out of each full queue, and admits them as one batch at its end. The result is that of an
unbounded queue. Probes are added in steps of about 50,000 entries, so they do not fill it.

**Cost.** Up to 15 MB per long scan, and one selection per 65,536 retained entries.

**Limits.** If more than 131,072 rows reach the pool's thresholds, the scan repeats in the old way. So does a step whose lists hold over 2.5 times their mean. Keeping all entries instead would take 32 bytes per match.

**Test.** `scan_of_more_codes_than_the_queue_holds_gives_the_same_results_on_each_replica`.
