# Exhausted file descriptors refused writes for memory

**Found by** CI: `idle_connections_do_not_take_the_descriptors_of_files` failed in one of three runs.

**How it showed.** Beside a flood of connections, a node with 96 descriptors answered a write with 429, "has almost reached its memory limit", although 100 GB were free. On overloaded CPUs, the test failed so in 44 of 153 runs.

**Cause.** `read_memory_sample` reported no available memory whenever it could not open `/proc/meminfo`, and the [backstop](../../decisions/memory-backstop.md) then refused writes.

**Fix.** It returns the last complete sample instead. The backstop sees no growth while the descriptors remain exhausted. So does a failed read of a cgroup's file, which counted as no limit, or as no usage.
Only a missing or forbidden file is still taken as empty.

**Tests.** The one above, unchanged, and `unreadable_file_fails_the_sample`.
