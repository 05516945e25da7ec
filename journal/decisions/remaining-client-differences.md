# Client-visible limits that stay

Each was examined for a fix. Unless an entry names a run or a build, its argument comes from reading the code.

| Limit | Why it stays |
| --- | --- |
| `migrate` takes an outdated integer from 2^63 | A healthy pair of replicas has the integer on one peer and its float on the other. A pair in which the first missed a later integer with the same float has the same bytes. The later integer is stored nowhere. |
| `migrate` cannot see the queue of a Qdrant without `update_queue` | No read depends on a queued write. Only a write with `wait=true` waits for the queue, and `migrate` promises to need only a read-only key. The manual gives the operator that write. It was not run against such a release. |
| Between passes, the deletion of an id that the unlocked target lacks is undone | It changes no content, so no checksum of content sees it. Counting requests needs a write counter per shard in the API, which was not built. `--keep-lock` refuses the deletion. |
| `write_consistency_factor` above a majority | [A refusal was built and removed](ignored-request-fields.md#write_consistency_factor-above-a-majority). Waiting for more replicas was not built: an upgrade would stop the writes of an existing collection with a factor of 3 at its first restart, and the factor is also stored by 0.3.0 and 0.4.0, whose leaders would not wait. |
| Two congruence tests fail with some data | An independent, model-run test used their generators. All 14 differences in 3,466 evaluations of `formula_query` had a null value, for which liveshard takes the default. Of 400 `dense_query_root_filtered_prefetch` queries, 50 differed: 45 with `should` in both filters and 5 with `min_should`. Qdrant merges those clauses, and returns points that fail a filter. Both are deliberate. |
| `idf` counts and hits are separate reads | Counts come from all shards, which have no common snapshot. Keeping each node's views between the two reads would need state per request that survives hedges and retries, and was not built. The hits are current, and their weights are those of a moment within the request. |
| Japanese tokens differ from Qdrant's | Equal tokens need Qdrant's segmentation model. [The alternatives](text-indexes.md) were assessed before. Another one would also invalidate the stored vectors and indexes of 0.4.0. Not built. |
| `mmr` on `uint8` with a fractional query | Qdrant selects with the untruncated query, but scores with the truncated one: 2 of 36 queries differed in that test. Under Cosine it selects on unnormalized bytes, and 12 of 12 differed. liveshard uses one similarity for both. |
| 404 or 422 after a part of a batch has applied | Two shards commit independently, so only locks or a commit protocol across shards exclude a write between the validation and the last part. A dead coordinator would then block healthy shards. The error says that parts may have applied. |
| gRPC's `UNAVAILABLE` also means a lost connection | The client library creates that status, so no server can change it. Another code for "not applied" would break the programs that retry on `UNAVAILABLE`, as the manual lets them. The server's message distinguishes them. |
