# The memory of superseded views

## Problem

A view keeps all that later writes, flushes and merges replace. Eight slow reads could thus hold eight copies of a node's indexes, and
[ended it](../bugs/memory/reads-beside-overwrites.md). The points may take 36/64 of the memory, so even one full copy may not fit.

## Measuring it

Only the last option was built.

| Option | Result |
| --- | --- |
| A charge in each leaf, or the version of its creation | Exact, but a leaf has exactly 1 or 2 KiB, so 8 more bytes cost a quarter. Each copy would update a shared counter. |
| Count the bytes that writes copy | Each publication makes the next write copy its leaves again. A hot point would count thousands of times, but is kept once. Every writer would have to report. |
| Reserve those bytes in the scope of each read | 64 reads of one view would pay 64 times. Checkpoints and index builds have no scope. |
| Compare the addresses of a view's leaves with those of its successor (chosen) | A leaf lives in consecutive views, so the differences add up to the whole. No writer knows of it. |

The comparison samples 32 branches of an array and 32 pairs of a tree, so its time does not grow with the rows. Buffers, files and segments are compared one by one.
It runs every 50 ms, only for views that the previous round has found too, and once per pair of views. So an ordinary search is never measured.

With 40,000 points and two indexes, the charge was 12.5 MB where a drop freed 11.9 MB, after an overwrite of all points. After that of one in 50, it was 5.0 of 6.4 MB.

It replaces the separate charge for the memtables that the published view keeps during a long entry.

## Bounding it

| Option | Result |
| --- | --- |
| Delay writes | One count of a minute would stop the writes of its shards. A follower cannot delay them without delaying all its reads. |
| Admit no further slow read | A read is not known to be slow at its start, and one copy is already too much. |
| Expire the oldest view | Concurrent reads would expire in turn, and none would finish. |
| Expire all views but the oldest, and that one if it does not fit alone (chosen) | One read always advances, unless it cannot fit. |

An expired view stays valid, so no answer depends on this. Its part returns `MemoryTimeout`, which every supported release answers with a restart of the read.

The first version expired the oldest view too whenever the sum exceeded the upper limit. In the simulator, two views were enough for that, and three of eight samples found no read running.

It also polled for the expiry. Each poll counted as progress, so a read on a stalled disk was never hedged. `slow_read_is_hedged_only_if_it_makes_no_progress` caught that.

With limits of 1/2 and 3/4 of the requests' share, the script's node of 384 MiB survived four of four runs, but peaked at 340 to 377 MiB. Freed views leave partly used slabs, and in the worst
run 90 MiB stayed borrowed while no read held memory, presumably by background jobs. The limits are now 1/4 and 1/2, and writes wait while views have a part in a measured shortage. Four runs then peaked at 312 to 348 MiB.

## Costs and limits

- A read that must restart after 30 s gets 429. In those four runs, 23 of 33 counts did, and none of the writes. One count there needs more than the limit.
- Three nodes of a debug build took 1,378 to 1,465 µs of CPU time per search before, and 1,380 to 1,732 µs with a first version of this and of the charged send queues. An upsert of 10 points
  took 7.8 to 9.1 ms, and then 8.4 to 9.8 ms. These were three runs each on a saturated machine, so a cost of up to 10% is neither shown nor excluded.
- A written replica has a timer of 50 ms, and a read that waits sets one once.
- A view is charged 50 to 100 ms after it was superseded.
- Checkpoints and index builds are charged, but cannot expire. Writes wait beside them only during a shortage of the leader or of a quorum.
- Unmerged codes and bitsets are not compared.
