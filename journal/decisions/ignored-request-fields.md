# Which of Qdrant's request fields were ignored

`min_active` was ignored because Qdrant's OpenAPI file hides it. Scripts therefore listed every type that a REST body, a query
string or a gRPC request reaches in the source of Qdrant 1.21.0 (`59dc45d`), with its serde aliases, for a comparison with `crates/api`.
The messages of the served gRPC services have the same fields as in `qdrant-client`.

| Field | Decision |
| --- | --- |
| `min_active` | [Honored](guarded-replica-drops.md) |
| `write_consistency_factor` above a majority | Refused. It promises that more disks hold a write than Raft waits for. Honoring it would stop writes with one dead replica. `migrate` lowers it, because a refusal would make operators weaken their source. |
| The aliases `optimizer_config`, `quantization` and four `*_kb` names | Honored; the values were missing from the collection's description |
| Four hidden resharding operations | Already refused; the error now names resharding |
| `uuid`, `created_at` of a new collection | Ignored. Qdrant replaces the first, and liveshard returns neither. |

`docs/compatibility.md` lists what remains without effect. The check of `write_consistency_factor` precedes the commit, so it
can miss a concurrent update of `replication_factor`. Stored and restored collections keep their value.
