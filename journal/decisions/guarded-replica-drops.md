# `drop_replica` ignored `min_active`

Qdrant hides this field from its OpenAPI file, and gRPC lacks it. Two drops with `min_active: 3` left one replica of three.

| Option | Result |
| --- | --- |
| Count on the coordinator, then queue the drop, as Qdrant does | Concurrent drops all count the same replicas. This remains the rule at cluster version 3, where a 0.3.0 coordinator ignores the field anyway. |
| Store the minimum with the queued transfer | Not built: new map state, which the scheduler and the requeueing of transfers must carry. |
| Submit the existing `StartTransfer`, which compares the replica set | Not built: it skips the conflict with a restore and the end of a fill, which belong to queueing. |
| Queue and start in one command | Passed in the simulator. On real processes, 7 of 7 drops right after the collection's creation were aborted, presumably on the controller's older reports. |
| `QueueExclusiveTransfer`: queue only if the shard has the counted replicas, no transfer, and no surplus that the controller would drop | Chosen. |

A coordinator whose command is rejected counts again, for up to 5 s. It also waits that long for replicas that are starting,
because a drop can directly follow the creation of its collection. As in Qdrant, a replica that fails after the count does
not stop the drop; the existing rule for a working majority still does.

**Tests.** `concurrent_drops_leave_min_active_replicas` sends five drops with a minimum of three to five replicas.
`replica_of_a_dead_node_does_not_count_toward_min_active` covers liveness.
