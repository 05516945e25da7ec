# Recovering without a majority

## Problem

A group without its majority can commit nothing, including its own membership change. The recovery must
keep as much as possible, and stay correct if the lost nodes were only cut off.

## Shards

Founding a new group from a survivor's checkpoint loses the entries that the survivor has logged and not
applied. After a restart, those are all entries since its last checkpoint.

The cutover already lets the voters that the map has decided act without any earlier quorum. A recovery
is therefore a transfer that begins in the finishing stage, with the survivors as its decision. They
elect a leader and commit its whole log. The best log stays with at most one other voter, whose log is a
prefix of it. Release 0.1.0 kept all surviving voters. Two lagging ones could then elect a leader that
lacked entries which the third had applied ([consensus-review.md](consensus-review.md)).

## Fencing

The transport accepted any node id of the cluster, because a node that has just joined is unknown at
first. A lost leader with a higher term could then overwrite the survivor's log. Ids are allocated in
order, so the transport now refuses an id that is allocated and no longer a member. The recovery removes
the lost nodes in one command, compares the logs once every survivor has that map, and decides in a second.

## Metadata group

There is no outer authority to decide, and possibly no surviving voter. But every node has the whole map,
so the survivor with the lowest id founds a new group from the newest one. The survivors must agree on
who is reachable, which makes the founder unique. The lost nodes may have committed any number of further
versions. Adding 10^9 to the version and to each id counter supersedes them with no epoch field in any
message or file.

A shard's log can be ahead of every surviving map, because nothing waits for the map cache. At first such
a transfer never finished, and an abort would have deleted a target that had acknowledged writes alone.
Correcting the map afterwards would race with the controller's aborts. So the survivors report their
replicas' configurations with their maps, and the first recovered map decides the voters of the latest
configuration that a lost version produced. The losing replica stays until that decision has committed.

Only running replicas report. [unstored-map.md](../bugs/recovery/unstored-map.md) covers those that are still loading, or that their node's map lacked.
