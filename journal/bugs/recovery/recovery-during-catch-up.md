# A survivor kept following its lost leader after `recover shard`

**Found by** an independent, model-run test of the operator's commands, on real processes.

**How it showed.** One of three nodes was copying a checkpoint when the others were lost. After both recoveries, the shard acknowledged
writes but refused all reads. If the copy could still finish, from the backup store, it replaced the recovered replica. That
lost the new writes and brought back the lost voters, which stopped the shard for good.

**Cause.** A replica counted as caught up only at the first commit index that it had heard, which was the lost leader's. Only
catching up cancels a copy, and the install compared log indexes of two histories that the recovery had separated.

**Fix.** The catch-up index is the lowest commit index that a leader has reported. A checkpoint is installed only if the replica's
term has not changed since its copy began, because every recovery starts a new term. That also covers the copy for a corrupt
replica, and the deletion of files beside which a checkpoint does not fit.

**Test.** `survivor_abandons_the_checkpoint_of_a_lost_leader` in `fault-tests/tests/recovery/majority_loss.rs`. It fails without
either part.

**Cost.** After a failover during a copy, the replica fetches one more manifest, and copies the files that have changed.
