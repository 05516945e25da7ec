# One write under a text index ended all replicas, and again at every start

**Found by** an independent, model-run test of clients and extreme requests.

**Symptom.** With a prefix text index and three nodes of 1 GiB, a `set_payload` of 108 kB on 1,000 ids ended all nodes. So did one
document of 30 MB. The entries were committed, so every start replayed them.

**Cause.** The working memory covered parsing, but no budget covered the postings, which take 15 to 25 bytes per byte of such a text.

**Options.** The report suggested an admission on the leader, like that of disk space. It would not have covered a follower with less
memory, an index that is created after its data, a copied checkpoint, or an entry that is already committed. It was not built.

**Fix.** An index never changes a result, so each replica decides for itself. The terms of a row reserve 96 bytes each while they are
encoded and inserted. If that would leave less than 3/8 of the memory that was available at the start, or 2 GiB if that is less, the row is
stored without terms, as partial and outdated. Filters, facets and `order_by` already read the payloads of such rows, and cluster version 2
stores both flags, so no format changed. Writes, index builds and loads share the budget. A load leaves half of that headroom, so that it
keeps the terms that the node had. Rows of up to 32 terms are exempt: otherwise a full node would index no new point.

The job that converts the rows of release 0.1.0 adds the terms once they fit. It needed three changes:

- It assumed that only a load makes a row outdated. A write between its read and its update would have left the terms of the old
  payload, which is a wrong answer. It now compares the sequences of the payload records.
- It inserted under the replica's lock, which is too long for a large row.
- While it lacks memory, the replica does not report that it is indexing. Training and index requests would wait for that forever.

**Result.** The nodes of the first case peak at 753 to 800 MiB, and that of the second at 463 MiB. Nodes of 512 MiB survive 25 million integers
and an index build over 72 MB of text, with the right counts, also after a kill.

**Cost.** Reads scan the payloads of the omitted rows: a count took 1 to 3 s in these cases. Only a warning in the log reports that state. A
row that never fits is encoded again, in at most a tenth of the time. A node above the threshold formerly indexed large rows until it was killed,
and now omits them.

**Limits.** Cluster version 1 defers nothing, because release 0.1.0 would omit such rows from `order_by`. Ids, vector indexes and rows
with few terms can still fill a node.

**Tests.** `crates/storage/tests/storage/deferred_terms.rs`, the deferred rows in `indexes_never_contradict_the_reference`, and
`tests/known_issues/memory/text_index_write_crash_loop.py`.
