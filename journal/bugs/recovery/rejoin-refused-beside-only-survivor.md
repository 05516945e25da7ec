# A rejoin is refused with a false reason beside an only survivor

**Found by** an independent, model-run check of rejoins. **Open:** no fix was tried.

**Symptom.** After `recover metadata`, a removed node with a corrupt WAL starts once without `--rejoin-if-wal-corrupt`. With the flag, it then
exits with "This peer has the only copy of the shard map".

**Cause, by reading.** The first start stores the recovered map. `corrupt_wal.rs` tests that the map has one node, but not that it is this one.

**Test.** `removals/rejoin_refused_beside_only_survivor.py`.
