# Geo counts, facets, phrases and exact search

**Problem.** Among 300,000 points, a count within 500 km took 330 ms, and a facet of 60,000 values 320 ms. Both read one payload per candidate.

**Method.** `tools/measure_requests.py`: one node on four CPUs, one shard, 384 dimensions, medians of 15 in ms as the Python client sees them. A retrieval
takes 1 to 3 ms there. Other work kept the machine's load at 10 to 25 for the first table, and at 50 to 70 for the second, so only large factors mean anything.

| Step | Count within 500 km | Facet of 60,000 values | Facet of 500 brands | The same for 30% of the points |
| --- | --- | --- | --- | --- |
| Before | 334 | 316 | 25 | 14 |
| Inner and boundary keys | 5.2 | | | |
| A hash table per shard, and values only for frequent terms | | 30 | 16 | 10 |
| Without a filter, counts from the postings | | 13 | 3.4 | 6.9 |

## Geo

The circle had 288 bands of latitude, above a limit of 256, so one key range covered all longitudes. Each band now has a range whose points are certainly inside,
and only the keys at its two ends need payloads: under 2% for that circle. A circle's width rises to one latitude and then falls, so the edges of a band give its
inner width. The limit is now 1,024 bands, a radius of 1,780 km. Larger areas and polygons still read payloads. Storing exact coordinates would have changed the format.

## Facets

An index holds only the hash of a string. Each node now returns all counts by hash, and reads the values of its 512 most frequent terms. If a term without a value
ties with a hit or exceeds it, the request is repeated with all values, so a field of unique values costs one more count than before. A round that only resolves
hashes would avoid that, but needs another message and a rule for deleted rows.

**Wrong guess.** The tree map seemed to be the cost of the small facet. A hash table gained only a third, since the row iteration and the column lookups remained.

## Beside Qdrant 1.18.3

Cells are REST / gRPC, from one run. Qdrant has its default index and no quantization. Its facets, `discover`, `context` and recommendations are approximate.

| Request | liveshard | Qdrant | liveshard, 10,000 points in 8 shards |
| --- | --- | --- | --- |
| Count within 500 km | 5.5 / 4.6 | 66 / 53 | 2.7 / 3.0 |
| Count by range | 3.2 / 1.3 | 26 / 24 | 1.2 / 0.9 |
| **Count by phrase** | 145 / 195 | 22 / 20 | 8.6 / 8.1 |
| Facet of 60,000 values | 37 / 31 | 42 / 42 | 6.7 / 6.7 |
| **Facet of brands** | 7.3 / 6.5 | 3.2 / 2.1 | 4.0 / 3.7 |
| The same, filtered | 13 / 13 | 33 / 34 | 5.4 / 4.4 |
| `discover` | 9.5 / 7.2 | 13 / 14 | 5.8 / 5.3 |
| `context` | 3.1 / 2.7 | 9.5 / 8.8 | 3.8 / 2.4 |
| **`best_score`** | 10 / 12 | 9.6 / 8.2 | 6.4 / 6.0 |
| Groups | 8.6 / 8.6 | 41 / 40 | 4.0 / 4.4 |
| **Search within 500 km** | 13 / 8.2 | 8.6 / 7.5 | 4.3 / 4.7 |
| **Exact search** | 276 / 610 | 46 / 46 | 8.5 / 8.9 |

Bold rows are losses. The queries by examples were not changed, and this data is easier than that on which they took 44 to 140 ms.

## A second pass, in CPU time

Latency on a busy machine had measured the scheduler, so the tool now reads the server's CPU clock. Cells are ms, REST / gRPC, from one run at a load of about 90.
Both servers were built without LTO across crates. Qdrant builds no vector index for the small collection. "Before" had no LTO at all, so changes below 2x include that.

| Request | Before, gRPC | liveshard, 300,000 points | Qdrant | liveshard, 30,000 in 4 shards | Qdrant |
| --- | --- | --- | --- | --- | --- |
| Retrieval | 0.1 | 0.5 / 0.4 | 1.5 / 0.5 | 0.8 / 0.4 | 1.7 / 1.5 |
| Search | 0.7 | 1.9 / 1.2 | 4.8 / 3.1 | 1.6 / 1.0 | 7.9 / 8.2 |
| Search within 500 km | 3.7 | 4.1 / 2.5 | 5.4 / 4.4 | 3.2 / 3.1 | 15 / 14 |
| **Exact search** | 211, on tmpfs | 106 / 103 | 29 / 29 | 12 / 12 | 9.1 / 8.7 |
| Count within 500 km | 4.0 | 2.7 / 2.2 | 43 / 45 | 1.7 / 1.4 | 12 / 11 |
| Count by a phrase of two words | 231 | 0.6 / 0.2 | 15 / 17 | 0.5 / 0.1 | 3.9 / 3.4 |
| The same of three words | 153 | 11 / 11 | 23 / 22 | 2.4 / 2.3 | 4.1 / 2.3 |
| Count by range | 0.2 | 0.4 / 0.3 | 19 / 18 | 0.7 / 0.2 | 4.3 / 3.1 |
| Facet of 60,000 values | 14 | 5.2 / 5.0 | 28 / 21 | 4.7 / 4.3 | 16 / 13 |
| Facet of brands | 2.1 | 0.5 / 0.5 | 0.9 / 0.4 | 1.4 / 0.9 | 3.1 / 3.5 |
| The same, filtered | 6.3 | 2.3 / 2.0 | 25 / 28 | 2.0 / 1.4 | 7.1 / 6.6 |
| **`discover`** | 10 | 8.0 / 7.4 | 8.1 / 6.5 | 4.3 / 3.3 | 8.0 / 7.0 |
| `context` | 1.0 | 1.2 / 1.2 | 4.5 / 4.4 | 1.7 / 1.2 | 8.8 / 8.7 |
| `best_score` | 7.7 | 4.0 / 3.3 | 5.0 / 5.0 | 3.4 / 2.4 | 9.7 / 9.6 |
| `sum_scores` | 6.2 | 4.7 / 4.0 | 5.1 / 4.7 | 3.8 / 3.4 | 11 / 11 |
| Groups | 6.4 | 5.8 / 4.1 | 32 / 32 | 4.2 / 3.6 | 55 / 59 |
| `order_by` | 0.2 | 0.5 / 0.3 | 1.5 / 1.0 | 0.9 / 0.5 | 2.0 / 1.6 |
| Filtered scroll | 0.6 | 0.7 / 0.2 | 1.4 / 0.9 | 0.9 / 0.5 | 2.0 / 1.4 |

**Phrases.** Positions would need a second kind of posting, file and transfer. Pairs of adjacent tokens are ordinary terms, and decide two words without a payload. They exist only under
`phrase_matching`, because they are expensive: 100,000 real passages took 155 MB instead of 89, and 7.3 s of CPU time to write instead of 2.8. Without that option a phrase costs as before.

**Facets.** Reading 512 values was most of the brand facet. A node with all shards now reads only the hits and their ties. Other nodes still read 512: with even counts, a hit is often frequent on no single node.

**`best_score`.** Its first round has 64 extra candidates per example instead of 256. That alone changed 7.3 / 6.2 ms to the figures above. On 1 million real embeddings, it changed
6.8 ms to 2.7, and the recall@10 of 60 queries from 0.998 to 0.993. `discover` keeps 256, since pairs exclude many neighbors.

**Exact search remains 3.5 times slower.** It now yields once per 16 batches, and reads ids only for scores that can be hits; switches of threads fell to 2% of its profile.
The kernel's copy and page lookups take 41%, which alone exceeds Qdrant's time, checksums 17% and scores 6%. Two designs could close the gap, and neither was built:

| Option | Drawback |
| --- | --- |
| Mapping the record files | A page fault blocks a thread, an I/O error becomes a signal, and the simulator has no such disk |
| Pruning by a deterministic bound from the codes | An exact result would depend on the index that it is used to check. By estimate, 1-bit codes would rule out under half of real embeddings |
