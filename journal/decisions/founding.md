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

## Evidence of the first peer

A disk from before a node's first peer equals that of a single node, so [only evidence outside it](../bugs/rollback-detection/founder-without-join-addresses.md) can make the node wait.
Off loopback that is another join address. These options for loopback were compared by reasoning:

| Option | Assessment |
| --- | --- |
| Require `--join` there too | One rule, but it breaks every script that adds nodes to a running `serve --bootstrap`, including this project's harnesses. |
| The boot record | Already used. A reboot deletes it, and the founder may then start before its peers. |
| A file in the user's state directory | A service account often has none. |
| **An empty file in `/var/tmp`, named after the cluster and the first peer** | Chosen. All peers are on this machine, so a rollback of the whole machine is consistent. |

The file is created once the cached map has the peer. Created at the admission, it would block the next reboot after a join that failed.

**What remains.** A join list that is rolled back with the disk (`old_founder_with_old_settings.py`), an old disk that is the first to start with this release, and a file that
`systemd-tmpfiles` or `PrivateTmp=` has deleted leave no evidence. Neither does a survivor that grows again at the addresses of removed nodes: its old disk must ignore their silence,
as its current one did.

**A loopback founder with an empty disk** has no cluster id to look up. A file named after its address or directory would stop it, but would equally stop a
user who has deleted all data directories to start again. The two differ only in nodes that are not running. Only requiring `init` separates them, and would end
`serve --bootstrap` as the documented start of a single node. That founder overwrites nothing: it joins its former cluster on contact, or keeps what it was given and reports the conflict.
