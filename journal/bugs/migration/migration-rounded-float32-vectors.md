# `migrate` rounded vectors that only declared `float16`

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** From a liveshard collection of release 0.3.0, `[2049.0, 0.1]` became `[2048.0, 0.099975586]`, and `--verify` passed.

**Cause.** The target was created with the declared datatype instead of the stored one, and the comparison rounds the source to the target's datatype.

**Fix.** `Source::fetch_info` replaces the declaration, before anything else reads it. The report covered an upgraded source, which has a warning. One that still
runs 0.3.0 has none and was rounded too, so the source's cluster version is read as well.

**Test.** `compaction/migration_rounds_float32_vectors`, which shows both cases with release 0.4.0.

**Cost.** A liveshard source with `float16` needs a key with global read access. An existing `float16` target still rounds, as documented.
