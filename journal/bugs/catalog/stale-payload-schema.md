# A node with an older map applied the rules of a replaced payload index

**Found by** three independent, model-run tests: of consensus, of client histories and of reads.

**Symptom.** A node was paused for 0.6 s during an index change. A delete by filter that it received after the
acknowledgement removed points that matched only under the former index. Facets and `order_by` omitted points.

**Causes.** Coordinators copy the schema into requests, and shards must therefore refuse older maps.

- Only a change of text parameters raised the shards' minimum map version. The uuid rule and the field type are copied too.
- The retry of a change that had committed without its fence saw no difference, and returned 200 without one.
- A write that was refused for its map was sent again with the new version and the old binding.

**Fix.** Every index request fences, also one that changes nothing. A refused write is planned again. If it is partly
applied, it keeps its position, and its entries test the pending matches against the new filter. A shard's error now
ends a write; before, `InvalidInput` during a schema change would have dropped that shard's steps and returned 200.
From cluster version 3, the map records the version of the latest change, and each shard's leader commits a missing
fence within 250 ms. That covers a coordinator that crashes and a client that never retries.

A restore into a whole collection was suspected of adding indexes without a fence. It has one: a restored
group starts with the restore's version as its minimum. A later test of clients showed a loss there all the same, through the third cause.

**Rejected on paper.** Fencing before the commit, as for an alias, would also cover the moment between the commit and
the fence, in which the change is visible but unacknowledged. But all reads of the collection would depend on the metadata
group meanwhile, for 30 s after a crash, and no index could be dropped while a shard is down.

**Tests.** `testing/fault-tests/tests/stale_maps/index_changes.rs`. All six failed before the fix.

**Cost.** One log entry per shard for each index request. A request of any index type now gets 504 while a shard cannot
commit, after at most 20 s. The map of cluster version 3 has one more field.
