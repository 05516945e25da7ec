# A codebook was calibrated for another search than the one that used it

**Found by** an independent, model-run test of upgrades.

**Symptom.** Under a dot product codebook that 0.2.0 had trained, nodes of 0.1.0 had a recall@10 of 0.53 to 0.84.

**Cause.** Calibration stores the lowest effort that suffices for the trainer's own search. An earlier release needs more.

**Fix.** Calibration omits the corrections that a release of the cluster's version lacks (`Query::search_version`). This
approximates the earlier search, and is no copy of it. Such a codebook keeps its higher effort until the next training.

**Test.** `only_a_codebook_of_cluster_version_1_suits_the_search_of_that_version` checks both calibrations. The case that
showed the bug passes with the binary of 0.1.0, as did other dot products (0.972) and sparse Manhattan data (0.952).
