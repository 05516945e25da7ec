# An update could not remove a name's strict-mode limit

**Found by** an independent, model-run test of clients.

**How it showed.** After an update of `sparse_config` to `{}`, the former `max_length` still refused upserts.

**Cause.** The update is a JSON merge patch, which merges maps. Qdrant replaces them.

**Fix.** The patch has a null for every stored name and every vector name that it omits. Wrapping the map in an array, as for quantization, would
change the stored form that nodes of 0.4.0 read.

**Test.** `test_update_replaces_the_limits_of_all_names`, which fails with release 0.4.0.

**Cost.** Such an update reads the configuration first.
