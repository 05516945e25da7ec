# The rounding error of a query was parallel to its neighbors' residuals

**Found by** an independent, model-run test of the clients.

**Symptom.** Among 20,000 locations around three cities, Euclidean recall@10 fell to 0.69, and points were not found by
their own vectors.

**Cause.** Queries and centroids are both rounded to 8 bits. A query within one step of a centroid is rounded to that
centroid, so its rounding error is the negated residual of its nearest neighbors. The bounds assumed a random direction.
The estimates of exactly those neighbors were about four standard deviations too low.

**Fix.** For such a list, the bounds allow for parallel vectors. Searches among 200,000 uniform 2-d points now rescore 27
vectors instead of 18.

**Wrong guesses.** The ranking of the lists was suspected first, but a scan of all codes had the same recall. So had a
scan with exact centroid scores.

**Test.** `recall_holds_for_locations_around_three_cities` had a recall of 0.825 before.
