# One write ended all its replicas, and again at every start

**Found by** an independent, model-run test of extreme requests.

**Symptom.** With 2 GiB per node, one 5 kB `set_payload` into `variants[]` of 48 points in 12 shards ended all three nodes. So did
200 kB for 10,240 points in 256 shards. The entries were committed, so every start replayed them and ended too.

**Cause.** [bounded-writes.md](bounded-writes.md) bounded the memory of one entry on one replica, but all replicas of a node apply at once. Each kept
eight staged steps, parsed a whole top-level key for an index on one path in it, and added a step to the memtables before it
looked at their budget. Each flush had its own buffers too.

**Fix.**

- A step is planned from an upper bound of its result, and reserves its memory in one queue per node before it reads. A step that
  exceeds the limit runs alone, so no entry that 0.2.0 has logged is refused.
- Staged steps are kept for the second pass only while a separate share is free. Nothing waits for that share.
- Above 1.75 times the memtable budget, a step waits for the flushes of the whole node, unless it stays within its replica's share.
- Flushes, checkpoints and loads reserve from a second queue. They run at a low priority, so one queue would have made writes wait for them.
- An index parses only the values at its path, and a text's tokens are deduplicated while they are collected.

The holder of a reservation must not wait for a flush or a repair. On a full disk it would hold back the deletions that free the
disk. So a step checks the memtables after its turn has come, and gives the turn up if they are full.

**Cost.** Large writes of many shards take turns on a node with little memory, and other steps of 16 kB or more queue behind them.
No format changed. Log entries that are in memory before they apply are still outside this budget.

**Wrong guesses.**

- The queue alone seemed to make parsing only the path unnecessary. The nodes then survived the first case, but peaked at 1.4 GiB, and the write
  ended with 504. They now peak at 180 MiB.
- The first version flushed after every step above the budget. That also changed the flushes of a lone replica, and
  `checkpoint_defers_the_indexes_that_do_not_fit` failed. Such a flush now starts at 1.25 times the budget, and the test is unchanged.

**Tests.** `concurrent_large_writes_wait_for_flushes_within_the_memory_of_the_node`, `values_beside_the_indexed_path_are_not_parsed`
and `repeated_tokens_of_a_long_text_are_not_all_held` fail without the fix. `concurrent_large_writes_complete` guards against a deadlock.

## What an independent check found

- The single queue was a new bug. With any index, a step reserves 64 times its largest payload, so one long write to one large point took
  the whole share, and an upsert of 300 bytes to another collection waited for it. Steps of up to 4 MiB now have their own queue
  (`ordinary_write_does_not_wait_for_a_large_step_of_another_replica`). With an index, a payload above about 60 kB still waits.
- The same factor serializes large indexed payloads. On a node of 2 GiB, setting 3 MB of text on 128 points took 59 s instead of 14 to 21, and
  searches of that collection failed meanwhile. See [measured-parsing-memory.md](../bugs/memory/measured-parsing-memory.md).
- A node that catches up on large entries of many shards was still killed. See [catch-up-memory.md](../bugs/memory/catch-up-memory.md).
