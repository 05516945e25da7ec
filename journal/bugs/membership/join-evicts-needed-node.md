# A join evicted a node that ran, or whose disk was needed

**Found by** independent, model-run tests of consensus and of upgrades.

**How it showed.** A shard is on A, B and C. A and B acknowledge 90 writes, and A dies. B starts once without its volume.
That join removed B's id, so its intact disk could not return, and `recover shard` left 10 of 100 points. Separately,
`liveshard dev` inherited a node's `LIVESHARD_JOIN` and `LIVESHARD_ADVERTISE_ADDR`, and replaced that running node.

**Cause.** The only check was in the shard map, where a dead member counts toward a majority. Nothing asked whether the
replaced node was running.

**Fix.** The member that admits a join (`cluster/src/admission.rs`) refuses it while a process answers under a replaced id.
Each shard of that id, and the metadata group, must have a majority of other replicas that work or wait only for replaced
nodes. The check needs no metadata quorum, and precedes the announcement. From cluster version 3 the command carries those
replicas, and is [checked again when it applies](removal-checked-before-commit.md). `dev` and `demo` remove the membership
variables from their nodes' environment.

A wait for a second node whose address also answers as joining is accepted. Otherwise two empty disks among five voters would
block each other after a power loss.

**Tests.** `empty_start_beside_a_dead_node_evicts_no_disk`, `join_with_the_address_of_a_running_node_is_refused` and
`dev_ignores_the_membership_variables_of_another_node`. `two_empty_disks_of_five_rejoin_after_a_power_loss` passed before the
fix too. `a_failing_rebuild_is_retried_with_exponential_backoff` runs no shards, so its nodes now report working replicas.

**Cost.** A node whose disk is really lost stays out of the cluster while one of its shards has no majority, so its other
replicas are rebuilt only elsewhere. A replacing join makes two calls to every node.

**Limit.** A node reports its waits for all its replicas together. While it waits for the replaced node, or while there is no
metadata quorum, a replica that it cannot open therefore counts as waiting.
