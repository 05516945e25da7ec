# A node with a stale map restored an alias's former collection

**Found by** an independent, model-run test. After a partition of 3 s, `latest` of a rebound alias got 200 with the former collection. If
the schedule was new, `latest` lacked the last writes, and a deletion archived nothing first.

**Cause.** `load_history` and `flush_archive` read the cached map. The first linearizable read came after the source was chosen.

**Fix.** Both read the linearizable map, and so does the expiry before each deletion.

**Cost.** One metadata read per deletion of a collection. `backup windows` needs a metadata quorum.

**Tests.** `node_with_a_stale_map_*`.
