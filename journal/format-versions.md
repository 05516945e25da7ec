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

## Peers

The handshake carries a range of versions, and succeeds if the ranges overlap. With only one version,
nothing uses the agreed value yet. The release that adds version 2 must track it per peer, and delay new
log commands until every node has it. No real rolling upgrade between two releases has been run.
