# Projecting high-dimensional vectors

## Problem

A search is bound by cache misses. An entry of 1536 dimensions spans more than three cache lines, and
the memory target leaves no room for refinement bits. An entry of 384 dimensions fills one line.

## Decision

From 640 to 8,192 dimensions, training finds 384 principal axes. Codes describe the projected part, and
an entry keeps only the length of the remainder, the tail. The unknown dot product of two tails widens
the interval of a score. Training measures that error, and keeps all dimensions if it is too large.

Postings of 200,000 generated 1536-d vectors take 303 bytes per point with the projection. With
`--distribution full-rank`, training rejects it, and they take 435. The default generator has all its
structure in 96 dimensions, which favors the projection.

## Wrong guesses

- The mean cosine between the tails of neighbors was counted as error. It is positive on real
  embeddings, but does not change their order. Searches rescored up to ten times too many vectors.
- Tails above the sample's 99th percentile were treated as possibly parallel. A topic with 2% of the
  points and a subspace of its own sets that percentile itself: its median tail was 0.49, against 0.28
  for the others. The threshold is now at most `median² / 10th percentile`, which is 0.35 there.
  [vector-rare-topics.md](vector-rare-topics.md) has the recall; this change was not measured alone in its final form.

## Limit

A rare topic whose tails are correlated but not longer than the others is not detected here. Rescoring
detects it; see [recall-of-correlated-tails.md](../bugs/search/recall-of-correlated-tails.md).
