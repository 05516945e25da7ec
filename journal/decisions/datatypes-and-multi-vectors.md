# Datatypes and multi-vectors

## Problem

`float16` was accepted and stored as `float32`, and `uint8` and multi-vectors were refused. The shared fixture of Qdrant's OpenAPI
tests declares a multi-vector. The `float32` path must not get slower, and released collections must keep their files.

## Where a vector is narrow

| Option | Drawback |
| --- | --- |
| A kernel per datatype, distance and instruction set | Training, encoding, rescoring and every example query would be generic over the datatype |
| Narrow records, decoded when they are read | An allocation and a pass per record |

Only the second was built. A `Vector` holds `f32` values that its datatype represents exactly, so the log and peer messages encode
it narrowly without loss. A `float32` read gains one comparison.

The files of 100,000 vectors of 768 dimensions shrink from 347 MB to 193 and 116 MB; the rest is the index. The guess that half
the bytes would also speed up a scan was wrong while they are cached: an exact `float16` search costs 1.0 to 1.3 times as much. Decoding
into one reused buffer was not tried.

## Qdrant's semantics

Queries are rounded like points. A `uint8` Cosine vector cannot be a unit vector, so it has a stored form and a scoring form, and
`read_vectors` returns the latter. Normalizing a rounded `float16` vector again could change its bits, which `migrate` would see as a
foreign write. A vector of `float16` values whose norm is within 2^-10 of 1 is therefore kept.

A Qdrant 1.18.3 collection with all 24 combinations of datatype, distance and multi-vector was migrated. All stored values were equal.
The scores of a vector, an id, `average_vector`, `best_score` and `mmr` differed by at most 2e-6 of their value, except `mmr` on `uint8`
with a fractional query. Qdrant probably does not truncate that query; this was not confirmed.

A released `float16` vector has the datatype only in its tuning parameters, so it stays `float32`. `migrate` must predict what the target
stores, and recognizes such a target by its warning. Refusing `float16` at cluster version 3 would fail a request that 0.3.0
accepts, so it falls back instead.

## `max_sim`

The query is transposed once. Each lane then adds the terms of one pair in index order, so tiles of different sizes give equal bits, and
no horizontal sum is needed. With AVX-512, the inner loop has 12 fused multiply-adds for 8 loads. The AVX2 kernels now also require FMA.

A nearest query is sent as `sum_scores` of one example, which is the existing exact scan and needs no new message. Its cost is that the
multi-vector queries of a batch run one after another.

A scan costs 7 µs per point of 64 vectors of 128 dimensions against 32, including the read and the checksum of 32 kB. The 262,144
multiply-adds alone need 8,192 cycles at two per cycle and lane. Qdrant takes 17 to 22 µs. `docs/vector-kinds.md` has all figures.
An earlier run on the more heavily loaded machine took 12 µs, and Qdrant 16.

That run used isotropic random vectors of 64 dimensions for the prefetch. Alone, it cost 10 to 12 ms among 10,000 points, where Qdrant needs
1.4 to 2.1 ms, and dominated the query. The cause was not examined. The tool now uses clustered vectors, with which it costs 2.3 to 3.3 ms.

## Not built

An index of multi-vectors, and the `turbo` datatypes.
