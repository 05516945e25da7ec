# A restore brought a later codebook into cluster version 1

**Found by** an independent, model-run test of upgrades and backups.

**How it showed.** After a backup of a version 3 cluster was restored beside nodes of 0.1.0, their recall@10 was 0.70, with status `green`.

**Cause.** [The earlier fix](mixed-release-recall.md) covered trainings only. A restore adopts the codebook of its snapshot, with the
effort that was calibrated for a later search.

**Fix.** In cluster version 1, a restore is refused if its snapshot has a codebook and comes from another cluster.

**Rejected.** Training again after the restore leaves the recall low until then. A marker in new snapshots would miss those of 0.2.0,
and earlier releases could not read it.

**Test.** `cluster_version_1_restores_only_its_own_codebooks`.

**Cost.** A harmless snapshot of another 0.1.0 cluster is refused too, until the upgrade is finished.

**Limits.** A node of 0.1.0 that receives the request makes no such check.
