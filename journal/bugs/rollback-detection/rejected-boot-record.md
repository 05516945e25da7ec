# An accepted truncation revived the boot record of an old disk

**Found by** adding the waivers after an accepted truncation (commit 48afe61) to the fence model.

**How it showed.** A copy of B's data directory ran on another machine, and acknowledged a write with A while C was down. A died,
and the original returned with its matching boot record. C rejected its stamp. B had an only replica of another collection, so
the operator deleted `wal-truncated`. B then waived A for the replicated shard too, and served it without the write.

**Cause.** The acceptance allows waivers again, which is safe for fences and removals. But the boot record still counted as
evidence, although the rejection had disproved it.

**Fix.** A rejection clears the intact replicas of the boot record. That also protects the next process, which the rejecting
peer may not reach. Replicas are listed again once they have caught up.

**Tests.** `acceptance_does_not_revive_the_boot_record_of_a_rejected_disk`, and `Rule::RejectionClearsBootRecord` of the fence
model. The model assumes that the rejection precedes the replica's start. Without any rejection, such a copy remains a limit of G8.

**Cost.** A node that restarts while it catches up from an old disk needs all reports again, also for the replicas that had caught up.
