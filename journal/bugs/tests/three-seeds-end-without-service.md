# Three simulation seeds end without service

**Open.** Seeds 0 to 19,999 all passed at the commit "State which founders can serve an old disk". Three fail at the later commit "Format the example of
sparse vectors, and drop a note on delegation", which has read frames, the write queue, lag and the larger metadata group. Each change shifts the schedules,
so it is unknown whether these causes are new. No checker reported a lost write or a wrong answer, but each run ended before its final checks.
Only the logs were read, and neither the product nor the simulation was changed.

## Seed 4584: a disk was destroyed beside a pending join

**Sequence.** A shard had replicas on peers 2, 3 and 6. The host of peer 2 started without its disk, sent a join, and got its disk back 21 ms later,
before it had a response. The simulation then counted peer 2 as intact, and 8 ms later replaced the disk of peer 6 with an older image. The join still
committed and removed peer 2, so the shard had lost two of three replicas. It refused requests, and the log named the remedy.

**Assessment.** G8 counts a disk as lost from the accepted join of a node that has started without it. The simulation's budget of lost disks
ignores a join in flight, so it exceeded what the guarantee covers. `start_without_disk` should keep the id in `unmounted_node_ids` until that join can no longer commit.

## Seed 16512: a rebooted node did not serve within 5 s

Just before the reboot, the metadata group of five hosts had shrunk to three voters. The node was still starting when the timeout expired. The cause is not established.

## Seed 16754: `status` named no remedy

Two of four nodes were lost, and a third crashed, 8 ms after a voter change had begun to add one of the lost nodes. One replacement joined. The other was
refused, because the metadata group would lose its majority. The overview then showed an outage without a command that ends it. The cause is not established.
