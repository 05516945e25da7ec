# The capacity of 120 small machines

## Question

Release 0.4.0 served 2,000 to 3,000 searches/s without errors on 120 machines of 4 vCPUs, and the goal is 20,000. A third of the CPU time was idle at saturation.
[Slow machines](slow-machines.md) now lead nothing and get few scans, but that was measured only with 24 processes on one machine, whose loopback has no cost per packet.

What does a search wait for now, and what uses the CPUs: packets, scans or coordination? Which machines saturate first? Only the full width has 40 parts per search on
machines of unequal speeds, so no smaller cluster answers it.
