# The simulation destroyed a disk beside a pending join

**Open.** This was analyzed from the log only, and neither the product nor the simulation was changed.

**Found by** seed 4584 at the commit "Format the example of sparse vectors, and drop a note on delegation". The cluster did not converge.

**Sequence.** A shard had replicas on peers 2, 3 and 6. The host of peer 2 started without its disk, sent a join, and got its disk back 21 ms later,
before it had a response. The simulation then counted peer 2 as intact, and 8 ms later replaced the disk of peer 6 with an older image. The join still
committed and removed peer 2, so the shard had lost two of three replicas. It refused requests, and the log named the remedy.

**Assessment.** G8 counts a disk as lost from the accepted join of a node that has started without it. The simulation's budget of lost disks
ignores a join in flight, so it exceeded what the guarantee covers. `start_without_disk` should keep the id in `unmounted_node_ids` until that join can no longer commit.
