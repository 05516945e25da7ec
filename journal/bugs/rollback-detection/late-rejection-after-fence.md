# A late rejection discarded a replica that its fence had made safe

**Found by** reading the limits of G8.

**How it showed.** B returned with an old disk that had its recorded fence, and continued with C beside the dead A. A node that had been
cut off then rejected B's stamp. B discarded its replicas, and the shard lost its majority.

**Cause.** Any waiver made a later rejection fatal, because it might have relied on a current disk.

**Fix.** A waiver that a fence justifies no longer counts. The fence model shows that it loses nothing with any image, so the
node catches up under its id if a group needs it, as it does without a waiver.

**Test.** `late_rejection_keeps_a_required_replica_that_relied_on_its_fence`.

**Remaining.** A waiver by a boot record, a witnessed stop, a removal or `--assume-current-disk` still makes the node rejoin. So does a
restart before it has caught up, if no replica has passed its check when the rejection arrives.
