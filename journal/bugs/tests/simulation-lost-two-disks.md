# The simulation destroyed a disk beside an unmounted one

**Found by** seed 8106 of the random simulation at `fecaa86`.

**How it showed.** A shard was on A, B and C. A ran without its disk, and its join had been checked. The test then destroyed B's
disk, and 3 ms later the join replaced A. The shard had no majority, and the step allows no operator.

**Cause.** The test counted A's disk as intact. To the cluster, this run equals one in which the join commits first and B's disk is
lost afterwards, which the test already excluded as the loss of two disks.

**Fix.** The test counts a node whose host runs without its disk as lost when it decides whether to destroy another disk. No check changed.
