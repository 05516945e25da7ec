# Slow reads beside overwrites end a node

**Open. Found by** an independent, model-run test of the memory account. Release 0.4.0 has it too.

**How it showed.** A green node of 512 MiB had points at 75% of their limit. Two clients overwrote random points while up to eight counted by an
unindexed field, and the kernel killed it within 8 s in 3 of 3 runs. It survived without the reads (478 MiB), without the writes (330 MiB), and at
1,900 points/s. A node of 1,536 MiB rose from 566 to 1,478 MiB. Searches with a `limit` of 10,000 during indexing killed nodes of up to 1 GiB.

**Cause,** from reading. A read holds its `View`. Scattered writes meanwhile copy most nodes of the copy-on-write trees and arrays, and
`State::update_memory_usage` charges only the current view. Writes that the backstop has admitted still copy.

**Not yet tried.** Charge the bytes that writes copy while an older view exists. Beyond a limit, delay writes or retry the oldest read.

**Test.** `memory/reads_beside_overwrites.py`, an expected failure.
