# Founding a cluster only once

## Problem

In release 0.1.0, `--bootstrap` founded a cluster whenever the data directory was empty and no former
peer probed the node within 1 s. The setting stays in a configuration file. A founder without `--join`
that lost its disk during a partition of 3 s therefore founded a second cluster, reported ready, answered
404 for existing collections, and ignored its former peers from then on.

An empty, isolated node cannot distinguish its first start from a later one. The options below were
compared by reasoning; `recovery/founding.rs` and `operator/founding.rs` test the choices.

## Prevention

| Option | Assessment |
| --- | --- |
| A longer wait | Any longer partition defeats it. |
| An offline command that prepares the data directory | It ends up in an init container or `ExecStartPre=`, and then runs on every empty disk. |
| A cluster id in the configuration | The second cluster gets the same id, which is worse. |
| Other nodes in `--join`, which must all answer as uninitialized | Kept. It fails only if all listed nodes lose their disks during a partition. |
| A request to the running node, `liveshard init` | Added. Nothing stores it, and all nodes can have the same settings. |

A node recognizes itself in `--join` by its join token, because the list may name it by any alias. A node that may
not found a cluster waits instead of exiting, so it rejoins without an operator when the partition ends.
With loopback addresses `--bootstrap` alone still suffices: that is the single-node setup.

The lowest token decides among nodes with `--bootstrap`. That is not enough for two init requests: the node with the
higher token may have probed the other before the other's request arrived. An init therefore yields to every other
candidate. Each announces itself before it probes, so at least one of two sees the other.

## Repair

A probe between two clusters makes each side ask the other for its members and its quorum.

| This node's cluster | The other cluster | Effect |
| --- | --- | --- |
| Unchanged since its founding | Lists the address, with a quorum | The node joins it |
| Unchanged since its founding | Lists the address without a quorum, or cannot be asked | 503 for all requests, which also keeps it unchanged |
| One member, changed | Lists the address, with a quorum | Not ready; its data stays accessible |
| Any other case | | A log error, and a line in `status` |

Stopping in every case was rejected: one forgotten node of an obsolete cluster could then stop a working one.
Without a quorum, the other node's map may predate the removal of the address.

A client can create a collection while the founder decides to leave. Refusing new requests does not cover those in
flight, and counting those in flight does not cover a proposal that timed out and commits later. The map store is
therefore frozen in the same step that finds it unchanged, and no change is acknowledged before the store has it. A
linearizable read comes first, because after a restart an acknowledged change may exist only in the log.
