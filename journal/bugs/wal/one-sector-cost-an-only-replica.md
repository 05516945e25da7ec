# One damaged sector cost an only replica its later writes

**Found by** an independent, model-run review, which rejected the claim that this was unavoidable.

**How it showed.** After one sector of its WAL was zeroed, a single node refused to start. A salvage served the shard as it was before that entry.
It also dropped the intact records of two adjacent batches whose headers were destroyed.

**Cause.** An entry of an only replica existed once until the next checkpoint. A salvage found batches only by their headers.

**Fix.** From cluster version 5, such a batch is written twice. A salvage also finds a batch by the trailers of its records.
[wal-mirrors.md](../../decisions/wal-mirrors.md) has the options, the cost, the limits and the tests.
