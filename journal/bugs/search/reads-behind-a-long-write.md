# Reads failed behind a long write

**Found by** an independent, model-run test of extreme requests.

**How it showed.** While all replicas applied one entry for more than 10 s, the shard's reads got 503.

**Cause.** A read must wait for every committed entry. Its barrier gave up after 1 s, as if the replica were behind, and the coordinator
after 10 s of such attempts.

**Fix.** The barrier keeps waiting if the replica has the entry and its apply loop has made progress in the last 30 s. It keeps its
read index, so later writes cannot starve it. The coordinator still hedges after 1 s, so one slow replica delays nothing more than before.

**Rejected.** Serving the view before the entry. Another replica may already have applied it and answered, so each read would have
to ask all replicas, and a failed one would block it.

**Test.** `reads_outlast_a_long_write_on_all_replicas`, which fails without the fix.

**Cost.** If the apply loops of all replicas hang, reads fail after about 40 s instead of 10 s.

**Second fix.** The reads still waited for the whole entry, and the coordinator ends a read after 60 s. From cluster version 5, they
[pass a long write](../../decisions/deferred-commands.md), which no replica shows before a later entry has committed.
