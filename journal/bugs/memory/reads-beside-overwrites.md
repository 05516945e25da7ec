# Slow reads beside overwrites ended a node

**Found by** an independent, model-run test of the memory account. Release 0.4.0 has it too.

**How it showed.** A green node of 512 MiB had points at 75% of their limit. Two clients overwrote random points while up to eight counted by an
unindexed field, and the kernel killed it within 8 s in 3 of 3 runs. It survived without the reads (478 MiB), without the writes (330 MiB), and at
1,900 points/s. A node of 1,536 MiB rose from 566 to 1,478 MiB. Searches with a `limit` of 10,000 during indexing killed nodes of up to 1 GiB.

**Cause.** A read holds its `View`. Scattered writes meanwhile copy most nodes of the copy-on-write trees and arrays, and
`State::update_memory_usage` charged only the current view. Writes that the backstop had admitted still copied.

**Fix.** A superseded view owns a charge for what it does not share with its successor. If those charges exceed their memory, views expire, and
their reads start again. The [decision](../../decisions/superseded-views.md) has the other designs and the costs.

**Tests.** `superseded_view_is_charged_with_the_memory_that_its_drop_frees`, `slow_reads_beside_overwrites_restart_until_their_views_fit`,
`writes_are_not_admitted_while_views_have_a_part_in_a_shortage` and `memory/reads_beside_overwrites.py`.
