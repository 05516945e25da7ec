# A returning node exhausted its memory at every start

**Found by** an independent, model-run check of [node-wide-working-memory.md](../../decisions/node-wide-working-memory.md).

**Symptom.** A node of 512 MiB missed 125 writes of 4 MB to 256 shards, and was killed in 8 of 9 starts.

**Cause.** Log entries had limits only per group. Every replica cached up to 8 MiB, and decoded an entry before it queued for the
memory of a step. At the next start, every replica read an entry from the WAL at once. Leaders did the same for a returning follower.

**Fix.** `entry_memory.rs` has limits per node.

- Above a sixteenth of the memory, caches evict entries that the WAL has too. A cached entry never waits, so ordinary writes gain no queue.
- An entry above 128 KiB waits for a reservation before it is read from the WAL. Applying, the scan at a start and each peer have
  separate queues, so a shard that awaits a flush blocks no start, and a slow peer blocks no other. A leader holds its reservation until the
  follower has acknowledged the entry.
- A reservation is granted while the usage is within the limit, whatever its size. With a semaphore, an entry above the limit
  would wait for every holder, including one that awaits a repair.

The node above now peaks at 348 MiB.

**Cost.** Under memory pressure a follower reads entries from its disk again, and large replays take turns. No format changed.
A leader keeps its unapplied entries, which the budgets of their requests bound.

**Test.** `returning_node_holds_few_large_entries_at_a_time`.
