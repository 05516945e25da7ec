# Versions of stored formats and of the peer protocol

## Problem

Later releases must open the files of 0.1.0, and run beside it during an upgrade. Every file had a format
version, but no test read a file of another build. postcard has no field names, so a reordered field or
variant changes a format silently. The peer handshake required equal versions, so the first protocol
change would have required a restart of the whole cluster.

## Fixtures

| Option | Assessment |
| --- | --- |
| One file per format, decoded by a unit test | Not built. It misses the directory layout, the log commands inside WAL records, and the hash that assigns ids to shards. |
| The directories of a real cluster, opened by the server | Chosen. Any binary generates them, and the expected points come from the Python client's in-memory implementation. |

The first fixture had 796 kB. A payload on only 300 points, and 2,050 instead of 2,200 points, gave
262 kB. The generator fails if a magic number in the source occurs in no generated file. The test also
reads the nodes' logs, because a node that repairs an undecodable file gives correct answers.

## A newer format

A node treats a WAL or replica file that it cannot decode as corrupt, and may replace it. A separate
error kind in each repair path was considered and not built. Instead, the version of the file `node`,
which startup reads first, stands for the whole directory.

## The cluster version

Release 0.1.0 accepted one version of each format, ignored the version that a handshake agreed on, and
stopped at an unknown log command. Stopping is right: a replica that skips a command diverges. So no node
may ever receive one.

| Option | Assessment |
| --- | --- |
| Encode for each peer by its negotiated version | Not built. A log entry or a checkpoint file reaches nodes that its author never contacts, some of which join later. |
| Each node's supported version in the map | Not built. The command that records it is itself new, and 0.1.0 voters would stop at it. |
| An operator's command finishes the upgrade | Not chosen as the default: fixes of wrong answers would stay off until someone ran it. `--max-cluster-version` gives that behavior. |
| **One version in the map, raised by the metadata leader** | Chosen. |

The leader waits until its handshakes show the new version on every member. It then asks all of them
twice. The first round only asks, so that one node with `--max-cluster-version` costs no other node its
downgrade. In the second, each rewrites the file `node` with the new version. Only then does the command enter the
log. With the file written after the command instead, a node that crashed in between could start with
0.1.0 and find that command in its WAL.

A join can race with the command in both orders. The command names the last node id that accepted, and a
join names a map version that its node saw through a handshake; whichever commits second fails. From
then on the handshake refuses lower versions.

The map is nested in several files and messages, so new fields could not follow it as trailing bytes. Its
encoding describes itself instead: map version 0, which never exists, introduces the later form. At cluster
version 1 the bytes are those of 0.1.0.

The upgrade test builds 0.1.0 from the repository's history, and restarts five nodes eight times under
reads, writes, moves and restores, with one downgrade before the version rises and a refused one after. Its first
run had 8,795 requests on points, none failed, and the history was linearizable. One in eight seeds of the
random simulation starts at version 1, and upgrades under faults once its founder has restarted.
