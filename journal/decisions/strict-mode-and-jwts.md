# Strict mode and JWTs

## Problem

A collection with strict mode could not be migrated, and a service could not get access to only its own collection.
Only the chosen option of each table was built.

## Where strict mode is checked

| Option | Drawback |
| --- | --- |
| In the service, after a fenced name resolution | `exact` in a count, `oversampling` and `timeout` are not in the model. Internal reads, such as lookups and revocation checks, would need an exemption |
| In the protocol servers, after a linearizable read of the parameters | One more round per request, also without strict mode |
| **In the protocol servers, against the node's own map** | A tighter limit reaches a node milliseconds late |

A stale map could also refuse a filter whose index has just been acknowledged, so a refusal is confirmed with the current parameters.
The limits are in the tuning JSON, which already has merge patches and travels through snapshots, backups and `migrate`. A collection
without them costs one substring search. `migrate` would be refused by the limits that it has just copied, so its lock suspended them, at first [for all clients](../bugs/api/migration-lock-suspended-strict-mode.md).

Rates count per node. Counting per replica, as Qdrant does, would let a write fail on some of its shards. A size is measured at most once a second, unless the
writes that the node has admitted since could have reached a limit. Only a measurement refuses, so a deletion frees room at once.

## Where access is checked

| Option | Drawback |
| --- | --- |
| A check in each handler | A forgotten check allows the request |
| A `Service` wrapper per request | An allocation per request, and about 60 forwarding methods. Metrics and events are not service calls |
| **The route table, which defaults to `m`, and a task-local grant for lookups and lists** | For gRPC, the name is read from the encoded message |

A test compares a list of all routes with the router and the gRPC descriptors, and sends each with ten credentials.
A grant covers names, not collections. Resolving an alias first would need a current map, and could race with a swap.
The secret is a separate setting, since the holder of a token can search for it offline. Qdrant gives a token without `access` full access; liveshard refuses it.

A scroll of one point through gRPC cost 0.12 to 0.20 ms of CPU time with a key, 0.14 to 0.35 ms with a JWT, and 0.19 to 0.31 ms under strict mode,
at 30,000 and 300,000 points on a shared machine. Through REST the noise exceeded the differences. A token is verified twice per request, and the limits are parsed each time.

## A migration

A collection of Qdrant 1.18.3 with 3,000 points, a named dense and a sparse vector, a stemmed text index, strict mode and an alias was copied under writes.
After a second pass it verified, with equal limits and index parameters. `migrate` does not copy the alias.
