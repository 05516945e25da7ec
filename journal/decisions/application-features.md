# Application features

Options without figures were compared by reasoning.

## Writes that depend on stored points

An operation of a batch can fail after earlier ones have succeeded, and a shard must then change nothing.

- One log entry per operation is not atomic.
- Applying to the live state and undoing would have to undo the record layout, which must be identical on all replicas.
- **Chosen:** one entry, evaluated on a private copy of the named points. Its net effect is applied under one lock.
  Payload updates use the same code; plain upserts and deletes bypass it.

Across shards, the coordinator traverses the batch backwards to find the ids that must already exist,
and reads them before it proposes anything. Postings are immutable, so a vector change moves the point to
a new row. Its other vectors are copied, and scanned exactly until they are indexed again.

## Reads

| Feature | Rejected | Chosen |
|---|---|---|
| `order_by` | Sorting all matches: linear per page | Key ranges of growing size, found by binary search on the index's range counts. A range includes all ties, so a field with few values is still linear. |
| Facets | Top values per node: inexact. Resolving only the winners' hashes in a second call: it would see other views. | Each node returns all its counts, and reads one payload per distinct value. This is slow for a field that is nearly unique. |
| Groups | A fixed number of rounds: groups stay incomplete | Rounds whose filter admits only points that can change the result |
| `mmr` | Selection per shard: depends on the sharding | Selection at the coordinator |

## Prefetch, samples and geo conditions

We added the optional features that need no new stored structure. Sparse vectors and multi-vectors need their own
columns, indexes and log commands, and remain errors.

| Feature | Rejected | Chosen |
|---|---|---|
| `prefetch` | Stages inside each shard: one round trip, but the result depends on the sharding | Each stage is an ordinary query on all shards. Rescoring is an exact search with a `has_id` filter. |
| Fusion, `formula` | Reading the winners' payloads afterwards: another round trip, and other versions than were filtered | The prefetches return the payloads, also of hits that lose |
| `sample` | The lowest seeded hashes of all matching ids: one id lookup per match. A random start in id order: not uniform. | Each node samples positions in its match bitsets, and the coordinator draws in proportion to the match counts |
| Geo index | Z-order keys: a rectangle needs a recursive decomposition | Latitude bands of 1/32 degree, then longitude: one key range per band in the existing index. Payloads decide the candidates. |

## Scores from several examples

`best_score`, `sum_scores`, `discover` and `context` have no single query vector. A full scan is exact but linear.
Instead, each node searches near a few anchor vectors and scores the union exactly. A sum of dot products is one dot
product, so `sum_scores` needs one anchor.

The table is for 100,000 real 384-d embeddings in one shard, 50 queries per cell, 3 positive and 2 negative examples
or 3 pairs. Examples are among the 500 neighbors of one point ("related") or random. Times are medians from one run of
a debug build on a machine with a load of about 100, so only their ratios have meaning.

| Query | Candidates per anchor beyond `limit` | Recall@10, related; random | Time relative to a full scan |
|---|---|---|---|
| `best_score` | 256 | 1.0; 1.0 | 0.14 |
| `sum_scores` | 256 | 1.0; 1.0 | 0.07 to 0.10 |
| `context` | 256 | 1.0; 1.0 | 0.15 to 0.18 |
| `discover` | 256 | 0.916; 0.856 | 0.20 |
| `discover` | **1,024** | 0.996; 0.990 | 0.42 to 0.59 |

## Limits must apply during parsing

We had assumed that the body limit also bounds the memory of parsing. An empty query has 2 bytes in protobuf and 3 in
JSON, and hundreds of times that when decoded. A batch of 500,000 empty queries (1 MB through gRPC) was refused only
after 1.5 s, and the node's peak memory was 1.27 GB. The message limit allows 64 times as many.

- A lower message limit would refuse real upserts.
- Counting length-delimited fields without the schema cannot distinguish a million points from a million queries.
- **Chosen:** gRPC messages from 16 KiB are scanned with their descriptors before decoding, and the JSON parser stops
  storing queries at the limit. The same batch is refused in 5 ms (REST: 41 ms instead of 587), and the peak over all
  limit tests is 267 MB. Lists of small elements, such as payload arrays, still expand by an estimated 30 to 40 times.

The generated tonic servers offer no hook before decoding, and report undecodable input as `INTERNAL`, so
`grpc/call.rs` replaces them.

## Qdrant's own test suites

The first runs were against three-node `liveshard dev` clusters. Only their addresses and one import path were changed.
The two snapshot files of `tests/openapi` were not run. The shared fixture of that suite declares sparse
vectors and multi-vectors, so it also ran with those removed from the fixture.

| Suite | Tests | Passed at first | Passed after the fixes |
|---|---|---|---|
| `tests/congruence_tests` of the Python client 1.21.0 | 435 | 157 | 188 |
| `tests/openapi` | 1,281 | 146 | 154 |
| `tests/openapi`, dense fixture | 1,281 | 486 | 511 |

Our own Python suite passed on its first run, and missed these defects:

- A datetime with `T` and a space before its offset was not parsed, so ranges and `order_by` omitted its point.
- A payload index reported 0 points right after its creation.
- We had assumed that filters behave as in Qdrant 1.18. In 1.21, unindexed `match.text` tests tokens, `is_null`
  enters arrays, and `values_count` applies to each value of a path.
- A point with one ungroupable value must join no group. `candidates_limit` defaults to `limit`, without `offset`.

| Cause of the remaining failures | Congruence | OpenAPI, dense fixture |
|---|---|---|
| The test uses a feature that liveshard reports as unsupported | 224 | 701 |
| The test needs a vector that was removed from the fixture | | 6 |
| The test expects a rejected write to be partly applied | 11 | |
| Another 4xx status | | 20 |
| Another error text, health text or title | 4 | 14 |
| `1` matches `1.0` (2), UUID facets as written (3), metadata merge patch (2) | 7 | |
| Other limits, or an unchecked name or parameter without effect | 1 | 11 |
| Qdrant's engine: `indexing_threshold`, deferred points, diagnostic fields | | 14 |
| The undocumented spelling `quantization` is ignored | | 4 |

A test stops at its first unsupported feature, so its later assertions on supported ones did not run.

The features above were added after these runs. With one harness before and after, the congruence tests went from 186
to 271 passes (266 in another run), and the dense `tests/openapi` of 1.18.3 from 390 to 675 of 893. The suite of 1,281
tests was a later version; [docs/compatibility.md](../../docs/compatibility.md) has the current counts of both.

- `slice` conditions seemed too rare to add, but the suite's random filters contain them, so they hid 20 tests of other features.
- Collection metadata now replaces top-level values as Qdrant does. Each value is stored in an array, which a merge patch replaces whole.
- We did not copy two behaviors that the congruence tests expect. With `dbsf` on a Euclid prefetch, Qdrant 1.18.3 returned
  the farthest of three points first. It also joins the `should` clauses of a query and its prefetch with OR, which
  returns points that the query's filter excludes.
