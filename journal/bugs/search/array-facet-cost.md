# Facets of an array field stalled the searches of other collections

**Found by** an independent, model-run test of clients. Beside 100 facets of a field with 200 integers per point, a search of a collection
with one point took 12 to 19 s. The facets all got 422 after their work.

**Cause.** The cost estimate counted rows, so a job of 2 million values ran as an ordinary one, without a yield. It listed the terms of each shard
separately, and reserved that list after it had built it.

**Fix.** The estimate counts values. Rows are counted in chunks of about 4,096 values. Each chunk is reserved first, merged into the totals of all
shards, and followed by a yield, so a timeout also ends the facet.

**Test.** `facet_of_an_array_field_is_expensive_from_its_start` in `crates/query/tests/reference/isolation.rs`.

**Cost.** A term is looked up once per chunk, not once per shard. It was not measured.
