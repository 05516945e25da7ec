# Which of Qdrant's request fields were ignored

`min_active` was ignored because Qdrant's OpenAPI file hides it. Scripts therefore listed every type that a REST body, a query
string or a gRPC request reaches in the source of Qdrant 1.21.0 (`59dc45d`), with its serde aliases, for a comparison with `crates/api`.
The messages of the served gRPC services have the same fields as in `qdrant-client`.

| Field | Decision |
| --- | --- |
| `min_active` | [Honored](guarded-replica-drops.md) |
| `write_consistency_factor` above a majority | Stored, with a warning; see below |
| The aliases `optimizer_config`, `quantization` and four `*_kb` names | Honored; the values were missing from the collection's description |
| Four hidden resharding operations | Already refused; the error now names resharding |
| `uuid`, `created_at` of a new collection | Ignored. Qdrant replaces the first, and liveshard returns neither. |

`docs/compatibility.md` lists what remains without effect.

## `write_consistency_factor` above a majority

It demands that more disks hold a write than Raft waits for. Release 0.3.0 documented it as stored and without effect.

| Option | Result |
| --- | --- |
| Honor it | Not built. A collection of 0.3.0 with a factor of 3 would stop writes with one dead replica. |
| Refuse it, and let `migrate` lower it | Built first, and removed. A documented creation got 400, also on the first upgraded node of a rolling upgrade. So did a change of `replication_factor` from 5 to 3 under a factor of 3. The remedy was to send a lower number, which made no write more durable, and `migrate` did that without a message. |
| Store it, and report it in the collection's `warnings` and in `migrate` | Chosen. No request fails, and the warning names the `replication_factor` whose majority has the demanded size. A client that reads neither still gets only a majority. |

The factor's other use in Qdrant, reads that see a write on every replica, holds for every value by G2.
