# A burst of upserts through many coordinators ended a leader, and then its successor

**Found by** an independent, model-run test.

**Symptom.** 120 upserts of 10 MB went through 24 nodes of 1 GiB to one shard. The kernel killed its leader within 7 s. The coordinators repeated
the burst on the next leader, and the shard lost its majority.

**Cause.** Only a coordinator charged a write. A leader held the sum of all coordinators' budgets in its queue, and one incomplete frame per peer and
size class in its transport. The queue also admitted by the size of the command, so a payload update of 100 kB that stores 256 MiB waited
after its commit, where it blocked reads.

**Fix.**

- A received proposal owns a charge of `MemoryConsumer::Proposals`, of its size while it is queued, and of four times that from its admission.
  Beyond the limit it is refused, and its coordinator retries. Deletions have a consumer of their own, so that no upserts can refuse them.
- The first fragment of a large request charges the upper bound of its size class. If that does not fit, its fragments are discarded as they arrive.
- The leader computes one `WriteCost` before the queue. The write limit of a copy, the window, the memtables and the disk space all use it.

The [decision](../../decisions/memory-backstop.md) has the rejected designs.

**Cost.** In two runs on a saturated machine, with a debug build, the leader peaked at 554 MiB. 62 and 65 upserts succeeded. The others got 429, except for 24 of
the first run, which got 503 for a reason that was not recorded.
Each retry sends its command again. An update is decoded on the leader before its queue instead of after it. Below cluster version 5 the refusal
does not name the limit.

The [send queues](send-queue-memory.md) were bounded later.

**Tests.** `leader_refuses_the_proposals_that_exceed_its_memory`, `large_request_is_refused_while_incomplete_ones_fill_their_memory` and
`payload_updates_wait_for_flushes_before_their_commit`.
