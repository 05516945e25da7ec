# Choosing replicas, retrying and hedging

## Problem

A search needs one replica of every shard, pays for each node that it contacts, and ends with its
slowest node. Retries and hedges must never omit or repeat a shard (G9). The first version was chosen
by reasoning; later sections give measurements.

## Coverage

A node serves all the shards of a request or none. Partial responses would save repeated work, but the
coordinator would have to reconcile overlapping shard sets from a primary and a hedge whose results are
already merged per node. With whole responses every step is a function from a set of shards to outputs
that cover it, and a retry or a hedge is another call of that function.

Excluding a whole node after a refusal is wrong: if each of three nodes lacks a different shard, all
three are excluded although every shard has two replicas. A refusal therefore lists its shards, and the
coordinator excludes pairs of node and shard.

## Selection

A greedy set cover costs nodes times shards per search. The router instead gives each shard to a node
that it has already chosen, and otherwise to the least loaded replica. Placement keeps replica sets
aligned (`replica-placement.md`), so this finds the same cover in one pass.

## Retry delay

Doubling delays can add as much to a stall as the failover itself took. The delay is a quarter of the
time since the first failure, from 1 to 100 ms. Retries end after 10 s, or as soon as a majority of the
shard's replicas has been silent for 1 s, so a client on the minority side gets its error quickly.
