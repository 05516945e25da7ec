# Queries with few nonzero coordinates had a recall of 0.86

Two-term queries on 20,000 TF-IDF vectors of 512 dimensions had a recall@10 of 0.86, while `estimated_recall` was 0.98.
A row is in two lists, and has more terms than that. A neighbor that shares one term with the query can therefore lie in a
list whose centroid scores like any other, and probing converges without it.

**Rule.** From the default effort, a query scans all codes if at most one in 16 of its coordinates is nonzero, and the
collection's median is zero in one of those. The second condition exempts dense vectors that are padded with zeros.
Any other search gains one count of nonzero coordinates and is otherwise unchanged. Calibration omits the rule: it would
otherwise stop raising the effort that denser queries need.

| Option | Result |
| --- | --- |
| Compare the query's nonzero count with the points' | Queries with as many terms as the points had 0.92 too. |
| Lower `MAX_DISTANCE_RATIO` | Its median was 0.66 to 0.85 for the four worst sets, and 0.81 for clustered dense vectors. |
| The distance to the neighbors, relative to their residuals | 1.55 to 1.75, and 1.53 for clustered dense vectors. |
| Scan only within `FULL_SCAN_BUDGET_NS` | 100,000 vectors of 256 dimensions exceed it, and had 0.93. |
| Scan by the query's sparsity | Chosen. Every scan had 1.000. |

**Data that chose no constant.** The ratio was fixed before these runs. "Probing" is `hnsw_ef` 99, which also omits the
default's wider bounds and extra probes, so it understates the earlier recall and time. Times are per index search on an overloaded machine.

| Vectors, dimensions, terms | Distance | Lowest recall: probing, default | Three terms, ms: probing, default |
| --- | --- | --- | --- |
| 50,000, 768, 9 | Euclid | 0.866, 0.998 | 3.6, 3.1 |
| 50,000, 640, 25 | Euclid | 0.922, 0.999 | 2.7, 2.0 |
| 80,000, 96, 6 | Dot | 0.992, 0.999 | 0.3, 1.3 |
| 150,000, 320, 8 | Cosine | 0.965, 0.998 | 0.4, 3.0 |
| 1,000,000, 256, 12 | Cosine | 0.930, 0.992 | 1.5, 20 |
| 20,000, 512, 6 | Manhattan | 0.921, 0.997 | 7.6, 10 |
| 80,000, 200, 5 | Manhattan | 0.980, 0.992 | 3.0, 39 |

The lowest defaults belong to queries just above the ratio, which still probe. On servers with 50,000 hashed TF-IDF vectors
of Rust documentation lines, queries of one to eight words rose from 0.96–0.99 to 1.00.

**Cost.** The time of a sparse query now grows with the collection, also where probing sufficed. Under Manhattan it rescored
every vector. An inverted index on the coordinates would avoid both.

**Small values in place of zeros** defeated the first form of the rule, which counted exact zeros. Now a vector's noise level is the magnitude that at most
one in 16 of its coordinates exceeds. A query scans if one coordinate is above 100 times its noise level, and the collection's median there is within
the noise level of the medians. Both levels are zero for exact term vectors, so every query that scanned still does. A dense query costs two passes.

| Uniform noise on unit vectors | Recall of two terms, by exact zeros | By noise levels |
| --- | --- | --- |
| ±0.000001 | 0.88, 0.79 | 1.00, 1.00 |
| ±0.001 | 0.87, 0.87 | 1.00, 1.00 |
| ±0.003 | 0.84, 0.85 | 1.00, 1.00 |
| ±0.01 | 0.84, 0.85 | The same |
| ±0.03 | 0.85, 0.90 | The same |

The pairs are for 20,000 Cosine vectors of 512 dimensions, and 30,000 Euclid vectors of 768. The ratio was fixed before these runs.
**Noise of 1% of a term defeated that rule.** A lower ratio, or a bound on the energy outside the largest coordinates, would also match dense vectors with a decaying
spectrum and a mean of zero, and make all their searches scan; neither was measured. A deviation per coordinate would separate the two, but codebooks store none.

The centroids separate them too. A query now also scans if its participation ratio is at most a sixteenth of the dimension, and its median cosine with 33
centroids, times the square root of that ratio, is below 0.03. Points that share its coordinates give about 0.4. A limit of 0.08 made about one in 1,000
dense queries of the slice benchmark scan, whose clusters vary along single coordinates. The test with noise of ±0.01 now passes. Larger noise was not measured again.
