# A rebuild that always failed kept a node unready

**Found by** an independent, model-run test of restarts. It is a regression of the fix in [readiness-after-disk-loss.md](readiness-after-disk-loss.md).

**How it showed.** One of three nodes lost its disk, and the same file was corrupt on both other replicas of a shard. The node
served requests, but `/readyz` stayed at 503 while the rebuild was aborted and restarted.

**Cause.** Readiness took a shard with a majority and a target for one that can be rebuilt. It ignored the outcome of the attempts.

**Fix.** The waiting process records the transfer ids that it sees for each replica set. A fourth id means that three attempts were
aborted, whatever the cause and the target, and the process stops waiting for that shard. It still waits for the others.

**Rejected.** A timeout cannot tell a large shard from a failing one. The controller's failure counts exist only on the metadata
leader. The stage `aborting` can be shorter than the interval between two checks.

**Not changed.** Aborted changes of the metadata voters do not end the wait. They are aborted after 10 s, so a slow copy would count
as failing, and the stop of the next node would take the metadata quorum.

**Test.** `node_that_lost_its_disk_stops_waiting_for_a_repeatedly_aborted_rebuild`.

**Cost.** After three aborts with transient causes, the node is ready before that rebuild ends. A rolling restart can then make the
shard unavailable until the next node returns. A restart of the waiting process resets the count.
