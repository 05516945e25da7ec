# An unwritable commit record hung the writes of only replicas

**Found by** an independent, model-run check of [that record](undetected-wal-damage.md), whose regression it was.

**Symptom.** With `wal/commit-record` immutable, an upsert got no response, while `status` printed `Healthy`.

**Cause.** Every error was retried without end, and the detection of stalls watches only the WAL's sequence, which advanced.

**Fix.** If a sole voter waits for the record, any error but a full disk stops the node, as an error of the WAL does. The message names
the file. Replacing the file automatically was rejected, because that deletes the evidence on a disk that has just failed.

**Test.** `unwritable_commit_record_stops_only_a_node_with_a_sole_voter`. No attempt failed.

**Cost.** That node's other replicas stop too.
