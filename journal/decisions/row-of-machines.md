# One row of the retailer's cluster

## Question

Forty machines with one replica, at 26,667 searches/s, have the load per node of 120 machines with three: 667 searches/s per coordinator and
26,667 parts/s per node. One machine cannot offer that load to more than a few of 40 nodes, and its loopback has no limit on bytes or packets.
Which rate does such a row sustain, and is its limit the scans, the messages or the network? How much do shared rounds of
[majority heartbeats](majority-delegation.md) and [short vectors](short-query-vectors.md) change that?
