# Payload updates ended a node whose memory limit was lowered after its start

**Found by** `under_a_memory_limit_each_request_succeeds_or_is_refused_with_its_limit`, which failed in one of five runs. An independent,
model-run test found the cause, and made it repeatable with slow disks.

**Symptom.** Three nodes started without a limit, and then got one of 1.5 GiB. Four `set_payload` requests of 30 kB for 19,300 points each
made the kernel kill a node. `liveshard_point_memory_limit_bytes` was 63 GiB.

**Cause.** The account's total was the most memory that had ever been available, so the memtables could take 2.25 GiB. They got there only
when flushes were slower than the apply, which made the test flaky. Five more budgets computed their size once, at the start: working
memory, log entries, the headroom of terms, delayed writes and anonymous connections. A raised limit was noticed only in part, because the memory in
use no longer counted as available.

**Fix.** A measurement includes the lowest cgroup limit. When that changes, the total becomes the available memory plus what the process has
allocated since its start. A thread measures at least once a second. No budget stores its size any longer.

Three budgets were semaphores with one permit per unit, and a semaphore cannot shrink below what its holders have. `ProportionalSemaphore` has a
fixed number of permits instead, and a request takes its fraction of the present size. Reservations from before a change keep their fraction until they end.

A total that also follows other programs' use of the machine was rejected: their bursts would cause 507.

**Cost.** One thread, which reads four to ten small files per measurement. A limit below what the node already uses still ends it.
The benchmark's `--page-cache-mib` lowers the limit of running nodes, so they now have the smaller shares, and can refuse points or replicas.

**Tests.** `writes_stay_within_a_memory_limit_that_was_lowered_after_the_start` and `limit_of_the_points_follows_the_memory_limit`.
`payload_updates_stay_within_a_memory_limit_that_was_set_before_the_start` is the control. The flaky test is unchanged.
