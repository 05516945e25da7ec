# An isolated node reported old collections and aliases as current

**Found by** an independent, model-run test of suspected bugs.

**Symptom.** A node without a metadata quorum listed deleted collections and former aliases, and answered 404 for a new collection.

**Cause.** All catalog reads fell back to the local map after 2 s, because clients read a description before they search.

**Fix.** Lists of collections, aliases, snapshots and restores need the metadata quorum, as does every negative answer.
A description, or a validation error that depends on the schema, may use the local map if a shard accepts its version
after a read barrier. One shard suffices, because an acknowledged change of a name or an index has fenced all.
A snapshot download, a shard recovery and a collection's replica placement still use the local map if it has their subject.

**Test.** `isolated_node_describes_only_a_collection_that_a_shard_confirms`, which failed before the fix.
It was replaced when [isolated nodes stopped serving](removed-node-serves-old-name.md).

**Cost.** Those requests get 503 without a metadata quorum. A confirmed description can still have an old replication factor
or old tuning parameters, whose changes are not fenced.
