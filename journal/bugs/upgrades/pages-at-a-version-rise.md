# Pages that shift without a write

An independent, model-run review listed four cases. Pages have no cursor: a request carries only `offset` and `limit`, so a node cannot know which rules an earlier page used.

| Case | Outcome |
| --- | --- |
| Releases 0.4.0 and 0.5.0 are mixed | Each changed rule waits for cluster version 5. The exception is a round that 0.4.0 ends with fewer than `limit` rows: a new replica completes it, and an old one does not. |
| Releases 0.3.0 and later are mixed: near ties, geo filters | Not fixed. It needs [the old search itself](pages-of-mixed-releases.md), which cannot read the new postings. |
| The cluster version rises | No fix is possible. The old rules return wrong hits, so some pair of requests must differ. Deferring the change to the next write would keep them wrong in a collection without writes. |
| `yellow`, for a new codebook or its first budget | Not fixed. The hits of an approximate search are a function of the index. Only exact searches, or keeping each replaced index for as long as any client may page, would be stable. |
| A shard's replicas change | Not fixed. Shards with the same nodes share one pool. One pool per shard would be stable, but 20 separate shards take 2 to 6 times the CPU of 20 shared ones. |

Three further causes were fixed: [a late budget](../search/late-budget-shifts-pages.md), [long scans](../search/order-of-long-scans.md) and [deep pages](../search/rounds-of-a-deep-page.md).
