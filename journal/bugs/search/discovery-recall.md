# Searches by many examples had a fixed number of candidates

**Found by** an independent, model-run test of answers.

**Symptom.** With 16 pairs, recall@10 was 0.24 for `discover` and 0.06 for `context`, at any `hnsw_ef`.

**Cause.** The candidates were 256 or 1,024 neighbors of each example. The few points that satisfy many pairs are near
none. `best_score` with many negative examples had the same design, and `sum_scores` treated Manhattan distances like
squared Euclidean ones.

**Fix.** The last neighbor of an anchor bounds the score of every further point. A search takes four times the candidates
until its hits reach that bound. A `context` query scores growing ranges of the lowest ids, until enough have the best
score. Beyond an eighth of the matches, or 70,000 candidates, a search scores all matches. `hnsw_ef` scales the first round.

**Cost.** A query that few points satisfy now costs as much as one with `exact`, plus its earlier rounds. Bounds from the
codes were not built: by calculation, 16 pairs would take about as long as reading cached vectors.

**Test.** `recall_holds_for_any_number_of_examples` found 12 of 40 hits for 8 pairs before. Through three nodes with
120,000 MiniLM embeddings, `discover` now has a recall@10 of 0.985 with 3 pairs and 1.0 with 8, and `context` 1.0 with 16.
