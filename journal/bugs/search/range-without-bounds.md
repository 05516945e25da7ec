# A datetime range without bounds matched no point through REST

**Found by** an independent, model-run comparison with Qdrant.

**Symptom.** Under a `datetime` index, the Python client's `DatetimeRange()` matched every datetime through gRPC, and none through REST.
Qdrant matches them through both.

**Cause.** REST has one `range` for numbers and datetimes, and only its bounds tell them apart. `"range": {}` was always numeric.

**Fix.** The coordinator replaces a numeric range without bounds with a datetime range if the field has a `datetime` index. It does so
before it logs or sends the filter, and uses existing predicates, so no log entry changes its effect. Without the index, `"range": {}`
still matches only numbers, as in Qdrant.

**Rejected attempt.** Decoding `"range": {}` as a numeric or a datetime range needs no schema. It was written first, and dropped: without
an index, a delete would remove points that Qdrant and the earlier releases keep.

**Test.** `range_without_bounds_matches_datetimes_under_a_datetime_index`, which fails without the fix.

**Cost.** A `datetime` index now changes the result of this one condition. A shard restore may still add that index to a collection with
points, unlike a `text` or `uuid` index. During an upgrade, the result depends on the release of the coordinator.
