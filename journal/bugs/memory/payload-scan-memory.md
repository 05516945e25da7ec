# Concurrent payload scans ended the node

**Found by** an independent, model-run test of clients. On a node of 1 GiB, 1,500 counts with an unindexed filter on payloads of 100 kB
made the kernel kill it. So did 8 deletions by such a filter on 256 shards.

**Cause.** A scan read a batch of 1 MiB plus one payload, and only then reserved the tree of its largest payload. It held the batch while it
waited for that memory. A write by filter had one scan per shard.

**Fix.** A scan reserves its batch before it reads it. This covers filters, facets, `order_by`, payload selectors, and the vectors of an
expensive search. With that alone, the deletion would need over 256 MiB and could get 422, although it needs no more than one batch. So:

- The scans of one request on one node share 3 MiB of buffers. A scan releases its buffer before it waits for the next, so it never waits for itself.
- A write by filter searches 32 shards at a time, because its coordinator reserves the buffers of nodes that are short of memory. After the
  first failed search, the bound ends. Otherwise 256 unavailable shards would take 8 timeouts.

The vector batch of an ordinary search is not reserved. It is held for one disk read, and a search must not queue behind scans for it.

**Tests.** `concurrent_payload_scans_stay_within_the_budget`, `scans_of_one_request_share_its_buffers` and
`concurrent_partial_payload_reads_stay_within_the_budget` in `crates/query/tests/reference/isolation.rs` count allocations and concurrent disk reads.
`write_by_filter_searches_a_few_shards_at_a_time` in `testing/fault-tests/tests/expensive_reads.rs` counts 101 concurrent reads without the bound of 32.
Wrong guess: counting allocations would do. The first three passed without the fix, because a simulated disk allocates only when a read ends.

**Cost.** A write by filter on more than 32 shards takes more round trips, and the scans of one request read fewer batches from the disk at once.
Neither was measured.
