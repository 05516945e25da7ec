# A peer that had missed a stamp never received it

**Found by** an independent, model-run test of consensus.

**How it showed.** An only replica acknowledged 90 points while two nodes were cut off. Five seconds after the partition, the
one informed node stopped, and the replica's node was rolled back. It served 10 of 100 points.

**Cause.** Each log position was announced once, to all peers together, including those that were down.

**Fix.** A node records per peer which position it has announced, on which connection, and whether the peer accepted it. Each
audit repeats the announcement until all three are current. That also informs a peer that has restarted.

Reading the code showed a second gap. A replica with a matching boot record, or with `--assume-current-disk`, continued once
half of the peers had accepted its stamp, although a slower peer was about to reject it. For the first 1.5 s of a process it
now waits for every peer that is not down. An unbounded wait would let any node that is reading its WAL stop the shard.

**Tests.** `peers_learn_the_log_position_that_they_missed_in_a_partition` and `old_disk_waits_for_the_verdict_of_a_slow_peer`.

**Cost.** One message per reconnection. A restart beside one dead and one starting node serves up to 1.5 s later.
