# The first write to a restored shard logged its large filter for every batch

**Found by** an independent, model-run test of the fixes for indexes and restores. [Rising versions](restored-point-versions.md) had extended it to all points.

**Symptom.** A write by a filter of 1.8 MB wrote 4.6 GB and took 42 s, instead of 0.4 MB and 0.3 s.

**Cause.** An entry treats a version between its read's log index and its own as possibly repeated, and falls back to the
filter. A loaded view has its log index without the version offset, so every version was in that range.

**Fix.** A group with a version offset never repeats a version, and omits that test.

**Test.** `first_write_to_a_restored_shard_does_not_log_its_large_filter`, which failed before the fix.

**Cost.** None. Groups that were restored below cluster version 3 keep the fallback.
