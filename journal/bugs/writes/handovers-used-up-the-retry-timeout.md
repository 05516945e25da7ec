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

**It failed again in CI,** when the host took a third of the CPU time. The four writes then took over 60 s instead of 18 s, and three got 504 "the replica is not
the leader" after 62 and 72 s. Three mistakes remained:

- The handovers restarted the timeout only for 60 s, so a write that all replicas were applying failed at 70 s, and at 120 s on an only replica.
- The retry of a logged write passes the next leader's queue again. If that refused it, the client got 504.
- A write that had only waited in queues got 503 "no leader with a quorum".

**Second fix.** A write that may be in the log waits for its outcome for 5 minutes, through handovers and full queues. One that no leader has logged gets 429 after 60 s
in their queues. An outage still ends a write after 10 s. A timeout by the write's cost was rejected by reasoning: the coordinator does not know the size of the points
that an update rewrites, nor the writes ahead of it.

**Cost.** If all replicas hang while they run, a client without a `timeout` waits for 5 minutes instead of 1 or 2.

**What remains.** The handovers are useless when all replicas are equally busy.

**Test.** `payload_updates_stay_within_a_memory_limit_that_was_set_before_the_start`, which fails without the first fix under `taskset -c 0`.
The simulated `write_timeouts.rs` shows the second.
