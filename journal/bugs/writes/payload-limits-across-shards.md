# A write beyond a payload limit was applied in part

An independent, model-run test of clients set a value in `offers[]` of 30 points in three shards. One point would have
exceeded 1,048,576 values. The response was 504, and 20 points had changed.

**Cause.** Three limits depend on stored points: the values and the bytes of a merged payload, and the bytes of rewritten
vectors. Each shard checked them only while it applied its entry.

**Fix.** Before a write of several entries proposes any, one replica of each shard evaluates its entry on a view
(`node.check_limits`, from cluster version 3). That uses the code which applies entries. It reads only payloads that are
near a limit, or all if the key has `[]`. A write by filter first checks its current matches in the same way.

Only the first step of each shard is checked. A later one runs after a write by filter, or selects by filter after other
writes, so the current view could reject a valid batch. Such a batch, and a write that races with another, gets 422 with
the message that other parts may have been applied. [A dry run](mixed-batch-statuses.md) later covered the batch. The race needs a
transaction across shards.

**Cost.** A `set_payload` with ids in several shards takes one more read per shard, 16 at a time, or one at a time if the
key has `[]`. A `set_payload` by filter resolves its filter twice. Upserts and deletions are unchanged. The time was not measured.

**Test.** `test_payload_limit` in `tests/python/test_statuses.py`.
