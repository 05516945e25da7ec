# Qdrant's test suites

## Method

Both suites of release 1.21.0 ran unmodified against one node, in a network namespace. Tests that start a server or a program, or that name a URL or a
file as a snapshot's location, were skipped. The OpenAPI suite asks for `schemathesis` 4.36.1. It ran on 4.32.5, with two exception classes exported under their later names.

| Step | OpenAPI, of 1,330 | Congruence, of 435 |
| --- | --- | --- |
| Sparse vectors | 555 | 330 |
| Multi-vectors, `float16` and `uint8` | 803 | Not run |
| Text indexes, strict mode, distance matrices, examples and `mmr` on sparse vectors | 865 | 397 |
| Vector names, and strict mode in a REST description | 880 | 398 |
| Repeated at `f23c02bd`, with new random data, and without the two files of snapshot tests | 873 | 393 |
| Release 0.5.0, in an independent, model-run test that skipped 31 OpenAPI tests. 0.4.0 passed 876 in it | 877 | 397 |

The last two features of the third row were built because they caused 30 of the congruence failures. A matrix is a sample followed by exact
queries, so it has no code of its own below the protocol servers. One of 100 points costs 21 to 33 ms of CPU time, which was not tuned.
Error texts and statuses were not changed to match assertions, except that strict mode uses Qdrant's phrases.

## Remaining causes

These are from the run with 880 and 398. Each is taken from the message of a test's first failure.

| OpenAPI tests | Cause |
| --- | --- |
| 240 | The `turbo` datatypes |
| 56 | Qdrant's engine: telemetry 17, index warnings and thresholds 12, rescoring strategies 12, metric names 6, optimization reports 3, the update queue 2, `created_at` 2, deferred points 1, the keys of `GET /` 1 |
| 42 | Missing features: `nested` indexes 11, whole-node snapshots 8, partial snapshots 6, `with_prefetch_scores` 5, `on_error` 4, `relevance_feedback` 4, the `code` tokenizer 2, shard keys 1, changing a `modifier` 1 |
| 30 | Another 4xx status, mostly 400 against 422 |
| 28 | Another error text |
| 27 | Skipped |
| 9 | Strict mode: `hnsw_config.m = 0` 3, the `range` and `lookup` options of an integer index 2, Qdrant's overhead per payload 2, a token per match of a filter 2 |
| 8 | The layout of Qdrant's snapshot archives |
| 8 | Values that only Qdrant refuses, such as `hnsw_ef: 0` or a `memory` placement |
| 2 | A `limit` above 1,000,000 |

| Congruence tests | Cause |
| --- | --- |
| 15 | An invalid write applies in part in Qdrant |
| 7 | `relevance_feedback` 5, `on_error` 2 |
| 6 | Documented differences: `dbsf` on distances 2, `1.0` equals `1` 2, `slice` inside `nested` 1, a payload selector with an index 1 |
| 2 | Vector names that only Qdrant refuses |
| 2 | Skipped |
| 5 | One each: the title, float32 rounding, a tie in `mmr`, the rounded length of a long text, and `{}` for the sparse vectors after the last is removed |

With other random data, `formula_query` and `dense_query_root_filtered_prefetch` fail too. Their causes were not confirmed. In the repetition, four cases of `context_with_filters` failed because one score differed
by 0.000011 at a tolerance of 0.00001; they passed with other data.
