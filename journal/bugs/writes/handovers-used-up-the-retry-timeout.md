# Handovers used up the retry timeout of a write

**Found by** both tests of concurrent large payload updates under a memory limit, after such updates began to wait before their commit.

**How it showed.** Four `set_payload` requests of 580 MB each got 504 "has no leader with a quorum" after 13 to 30 s. On one CPU, that
happened in 2 of 2 runs.

**A wrong guess.** The message suggested an outage caused by the machine's load. The logs showed that no election took over 10 ms.

**Cause.** A leader whose apply stalls hands over to its follower, which then stalls on the same entry, so a shard changed its leader every few
seconds. Each handover returned the queued commands. The coordinator's timeout of 10 s counts from its first failure, and so included
the time in the queues of working leaders.

**Fix.** An attempt that a leader has held for a second, and that ends with its handover, restarts that timeout. It does so only within the
60 s that one attempt may take. The first version covered only `NotLeader`, and 2 of 4 runs then failed with an entry that was appended but not applied.

**What remains.** The handovers are useless when all replicas are equally busy.

**Test.** `payload_updates_stay_within_a_memory_limit_that_was_set_before_the_start`, which fails without the fix under `taskset -c 0`.
