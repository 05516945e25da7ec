# `migrate --update` could not replace a point of 30 to 32 MiB

**Found by** an independent, model-run check of the fix in [migration-reverted-concurrent-writes.md](migration-reverted-concurrent-writes.md), which had caused it.

**Symptom.** Each pass failed with the size limit of a request.

**Cause.** The precondition of one point can hold 30 strings of 64 KiB, which the request had no room for.

**Fix.** A replacement above 16 MiB tests no payload value.

**Test.** `compaction/migration_precondition_exceeds_body_limit.py`.

**Cost.** A concurrent change of such a point can be reverted.

**Remaining.** The request still carries the preconditions of the other points of its chunk: `removals/migration_chunk_exceeds_body_limit.py`.
Not tried: a chunk of its own for such a point.
