# A bulk load on a slow disk blocked reads

**Found by** an independent, model-run test of storage.

**Symptom.** At 5 MiB/s every write got 200, while counts were blocked for 56 of 90 s.

**Cause.** The only back pressure from flushes was in the apply loop, after the commit, and reads wait for every committed entry.

**Fix.** A leader delays a growing write while the memtables and the admitted writes would exceed their budget, and refuses it as
overloaded after 20 s. After 1 s it offers the leadership to a follower, as the stalled apply loop did.

**Cost.** Writes can get 429 where they used to wait. A follower with a slower disk than its leader still stalls, and other replicas serve its reads.

**Test.** `lagging_flush_refuses_writes_and_blocks_no_read`.
