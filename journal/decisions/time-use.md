# Where the time goes on 120 machines

## Question

[A row of 40 machines](row-of-machines.md) sustained under 3,000 mixed searches/s while its servers used less than half of their CPUs. So machines mostly wait,
and that run could not say for what. On one machine, loopback has no limit on bytes or packets, all CPUs are equally fast, and 120 nodes share 32 of them.

At the full size of 120 machines and 64 shards with three replicas, what does a search wait for: the flush of a frame, the network, a barrier, the scans or the
slowest machine? How far is each phase from the limit of the hardware: the upload, the indexing, the steady load, and the rebuild of a node and of a rack?
