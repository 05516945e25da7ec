# Exhausted file descriptors refused writes for memory

**Found by** CI: `idle_connections_do_not_take_the_descriptors_of_files` failed in one of three runs.

**How it showed.** Beside a flood of connections, a node with 96 descriptors answered a write with 429, "has almost reached its memory limit", although 100 GB were free. On overloaded CPUs, the test failed so in 44 of 153 runs.

**Cause.** `read_memory_sample` reported no available memory whenever it could not open `/proc/meminfo`, and the [backstop](../../decisions/memory-backstop.md) then refused writes.

**Fix.** It returns the last complete sample instead. The backstop sees no growth while the descriptors remain exhausted. A cgroup's file that cannot be opened still counts as having no limit in that sample.

**Test.** The one above, unchanged.
