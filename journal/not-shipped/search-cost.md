# Lowering the cost of a search

**Not shipped.** This describes [work that was withdrawn](README.md), not the product.

## 64 shards on six nodes, after the redesign of wide searches

The target was three times the searches per CPU-second of Qdrant with one shard on three nodes. `f83b13f` reached 0.6 to
2.0 times, and is no faster than 0.1.0 in that layout. `docs/search-benchmarks.md` has the figures. To alternate between
loaded clusters, a temporary patch stopped each benchmark client before a round. The servers of the others stayed idle.

The wrong guess was that a cheaper index and cheaper filters would suffice. A profile of `0eac621`, at 1,930 µs per
unfiltered search, has these shares by symbol name:

| Vector index | Kernel: TCP and wakeups | Record reads | HTTP/2 and gRPC | tokio and runtime | Allocator and libc | Barrier | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 21% | 23% | 12% | 9% | 6% | 7% | 3% | 19% |

The target allows about 930 µs on such a machine, and the work outside the index alone takes 1,500. A search wakes four
processes seven times, and each wakeup runs with cold caches. So the target needs fewer messages per search, not faster
scans. The filter is 3% of a search by category, 6% by brand, 9% by price and 18% with three conditions.

With one shard, unfiltered searches were 8% to 9% slower than in 0.1.0 in two simultaneous runs, and 14% in the alternating
ones. Simultaneous profiles showed no single cause: the runtime took 15 µs more, the index 13, and the node and the reads 9
each. On six nodes the loss is 22%. There the interleaved placement gives each node two shard groups instead of one, which
is a suspect; no run isolated it.

### Build settings

Searches per CPU-second of `f0b4feb` with 500,000 real points, in three alternating rounds without an error, at recall
0.95 to 0.96. Compare only the rows of one pair.

| Pair | Build | Unfiltered | Filtered |
| --- | --- | --- | --- |
| 1 | Thin LTO (the default) | 423, 517, 517 | 325, 260, 379 |
| 1 | Fat LTO and one codegen unit | 504, 469, 520 | 360, 345, 411 |
| 2 | Thin LTO | 380, 421, 478 | 291, 260, 304 |
| 2 | Fat LTO, one codegen unit and a profile from synthetic data | 494, 598, 580 | 350, 358, 333 |

Fat LTO links for about 10 minutes on one core, so it is not the default. A profile needs two builds, a training cluster
and `llvm-profdata`, which `cargo install` cannot provide, so it is an optional script: `tools/build-optimized`.

That script keeps thin LTO. With 200,000 points its binary made 996 to 1,080 filtered searches per CPU-second, against 473
to 478. Do not trust that ratio. The baseline cluster was loaded while a build used all CPUs, and afterwards had a p50 of
10 ms, more than twice the usual one. Why it stayed slow was not determined.

### Other observations

- Six nodes were `green` after 146 s, and 0.1.0 after 86 and 90 s. `875074b` also took 146 s, and other builds 106 and 152 s.
- While 300,000 points were loaded into six saturated nodes and searched, they suspected a leader 142 times without a fault.
