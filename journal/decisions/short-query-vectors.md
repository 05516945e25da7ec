# Sending the vector of a wide search in 16 bits

From cluster version 5, [no query is rounded](../bugs/search/rounded-query-scores.md).

## Problem

A filtered search of 19 shards on 36 nodes sent these bodies, with 1536 dimensions:

| Phase | Parts per search | Request bytes | Response bytes |
| --- | --- | --- | --- |
| Scan | 14 | 1,892 | 224 |
| Rescoring | 10 | 6,261 | 351 |

The vector of the second phase was thus two thirds of all bytes. A prototype collapsed on the test network at 140 kB per search of 40 nodes.

## Options

The benchmark requires scores within 1e-5 of the exact ones. The errors below are calculated for unit vectors.

| Encoding | Standard deviation of a score |
| --- | --- |
| float16 | Up to 1e-4 if one component dominates, as in some embedding models |
| 16-bit multiples of the largest component / 32,767 | 1e-6, but 6e-6 with a component of 0.7 |
| The same for blocks of 32 components | 8e-7, but errors of up to 1e-5 from such a component |
| 16-bit multiples of the length / 2^18, and larger components in full (chosen) | 1.1e-6 for any vector |

The coordinator rounds the vector before it plans any search of a page. Probe plans, local parts, lookups and retries therefore all use the same vector, and
the encoding itself is lossless. Only approximate cosine and dot searches of 384 or more dimensions are rounded, and only if they run in phases on eight or more
nodes. An exact search of the same point can differ by the error above. A distance can be far shorter than the query, so Euclidean searches are not rounded.

## Measurements

36 processes, 300,000 points, 1,000 filtered searches/s through one coordinator. The bytes are those of the loopback interface, with gRPC and TCP headers.

| Vector | kB per search | Recall@10 | Wrong answers |
| --- | --- | --- | --- |
| float32 | 97.5, 97.8, 100.5 | 0.999 to 1.000 | 0 |
| 16 bits | 73.2 | 0.999 | 0 |

The change of the CPU time was within the noise. With these sizes, a search of 40 nodes takes about 130 kB instead of 170, **twice the goal of 65 kB**. Its 40 probe
plans are 76 kB of that: each holds 16-bit levels of the projected query, and 6 to 7 bytes per list.
Among 10 million points, plans are longer: [a row of 40 machines](row-of-machines.md) sent 220 kB per unfiltered search, and 440 kB with filters.
