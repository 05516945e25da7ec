# Geo counts and facets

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

**Remaining.** A phrase reads, parses and tokenizes each payload that has its words; it needs positions in the index, and so a new format. An exact search took 137 to 168 ms
under less load. It runs on one thread, where checksums and copies take 30%, and the wakeups of its yields 22%. Its thread has a low priority: one search took 9 s on the busy machine.
