# The build profile

## Problem

A search's profile outside the index is flat and runs on cold caches ([foreground-executor.md](foreground-executor.md)), so denser code helps all of it. CI builds the release profile.

## Options

Three builds started together on 32 idle vCPUs. Figures are filtered searches with writes per CPU-second, in two windows. The first build had frame pointers, and more compilations ran beside its windows.

| Profile | Build time | 36 nodes | Six nodes |
| --- | --- | --- | --- |
| Thin LTO with 16 codegen units (kept) | 292 s | 89, 87 | 331, 319 |
| Thin LTO with one codegen unit | 563 s | 90, 95 | 341, 336 |
| Fat LTO with one codegen unit | Unfinished after 745 s | | |

At most 5% does not justify twice the build time. Never measure a build with `lto = "off"`: it also disables the optimization across a crate's codegen units, which halves the speed of scans.

## Profile-guided optimization

A committed profile would reach every build, but was rejected. Its symbol names depend on the compiler, the features and the lock file, so it would silently stop matching.
`packaging/build-optimized-binary` trains on two temporary clusters instead. They use the benchmark's generator and its filters, but other node counts, shard counts, dimensions, limits,
key distributions and seeds than any reported figure.

- The benchmark kills its servers, so the counters are written continuously. Such a file lacks the value profiles that its header announces, and `llvm-profdata` calls it truncated.
  The script therefore disables them, and loses the promotion of indirect calls.
- The training reaches no replica of over 2 million vectors, no sparse or text search and no transfer. Their functions stay without a profile, and are not optimized for size. They were not measured.

Two clusters of six nodes ran side by side on four CPUs of a busy machine, with 200,000 real embeddings, which the training does not use, at 400 searches/s with writes. Both binaries
were of `5b61e711`, and swapped clusters after two windows. No request failed.

| Build | CPU ms per search |
| --- | --- |
| Release | 3.70, 4.27, 3.40, 3.91 |
| Profile-guided | 3.50, 3.46, 3.19, 3.43 |

That is 6% to 19% less, and below the 30% of an earlier trial. The Debian package is built from it. `cargo install` and the container image are not.
