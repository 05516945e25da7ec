# One memory account per node

## Problem

Each budget took its own fraction of the available memory: requests 1/2, memtables up to 28%, log entries over 19%, write steps 14%, and 1/8 each for
files, anonymous connections and two kinds of downloads. That is over 160%, and points were in none. Accepted upserts ended a node of 384 MiB.

## Options

| Option | Result |
| --- | --- |
| Refuse by the measured resident set | Not built. A deletion frees rows for reuse, but returns little to the kernel, so the refusals would not end. Bursts and other programs would cause them too. |
| Fixed shares | Not built. With all others halved, points would get under a third, less than the sizing model allows. |
| Small fixed shares; requests and memtables divide what the points leave (chosen) | An empty node keeps the request and memtable limits that it had. Points get 9/16, which leaves room for the 60% that a restart adds. |

The fixed shares are a third to an eighth of their former size. The effect on throughput was not measured.

Followers report a full memory to the other voters, and a leader refuses new points if any voter is full. A quorum would not do: the remaining
voter must apply every committed entry. Changes of existing points continue, so that a full node can still take price updates.

## The estimate

One node, two shards, debug build, single runs. MiB above the empty node:

| Points | Estimate | Resident after a restart | Peak of the load |
| --- | --- | --- | --- |
| 1,000,000 of 2 dimensions | 183 | 178 | 394 |
| 400,000 with 30 distinct indexed integers | 337 | 369 | 487 |
| 400,000 with 20 indexed words | 174 | 192 | 368 |
| 300,000 of 128 dimensions, with four indexes | 88 | 205 | 273 |

The last row was sampled 20 s after a restart, possibly during a training; the difference was not explained. The peaks are those of a node of 2 GiB,
whose other shares are larger. The first estimate omitted the key lists of multi-valued rows, and the node of 384 MiB was killed at 330,000 points.
It now refuses at 250,000, and restarts.

## 422 for an oversized read

The limit per request followed the largest budget ever seen, because the allocator returns freed memory late. After a lasting shrinkage, a read between
the two limits always got 429. The limit now follows the peak of the last 10 to 20 s, and such a read waits: it proceeds if the memory returns, and gets 422 otherwise.

## What still ends a node

An independent, model-run test used one node with two shards, and a debug build. The limit of the points was 209 MiB of 384, and 425 MiB of 768.

| Workload | Memory | Result |
| --- | --- | --- |
| Upserts of 128 dimensions, with four indexes | 384 MiB | 507 at 668,000 points. The next training ended the node, and again after each restart. |
| The same | 768 MiB | Killed before any 507, in both runs: at an estimate of 404 MiB beside a training, and at 315 MiB without one, for an unknown cause. One of three restarts was killed too. |
| 30 indexed integers added to existing points | 384 MiB | Never refused, and killed. One of two runs restarted. |
| A new index of 30 integers on 500,000 points | 384 MiB | Killed after each restart, as was 0.3.0. |

The sampling of a training holds about 100 MiB in its four batches of 8 MiB. With batches of 1 MiB, one load survived a short observation and a restart. Of two restarts
from a full directory, one was killed before the training, and one 2 s after it. That change was dropped.

## Limits

- Transfers and restores do not check the account, and the planner does not know it.
- Codebooks, merges, training samples and the validation of uploads are not charged. The last two size themselves by the available memory.
- The shares of log entries assume that a node sends large entries to two peers at a time.

The load of 768 MiB was repeated with release builds, twice each and side by side, to see whether the account had made it worse. Without the account,
the node was killed at 1.31 and 1.56 million points, and three of four restarts were killed too. With it, both runs got 507 at 1.36 million. One node was killed
within the next 8 s, and both restarted.

## Borrowing, and the remaining charges

This section supersedes "What still ends a node", and the first two limits above.

| Change | Why |
| --- | --- |
| Write steps, files, downloads and anonymous connections borrow from the requests' share, up to their sizes in 0.3.0 | The fixed shares were up to eight times smaller. Log entries still have a quarter of their former size. |
| Trainings and merges borrow; codebooks, index builds and staged replicas count as points | They were in no share. |
| Above 38/64, indexes omit the terms of every row | Committed updates and index builds cannot be refused, and readers already scan omitted rows. Refusing all updates would let one new index stop a price feed. |
| Inserts wait while the points are large and little memory is measured | The estimate misses the allocator's overhead and copied pages. Small points are exempt, so that another program causes no refusal. |
| A sample is read 64 rows at a time | A bulk read keeps the records between its rows. A sample of 2% thus held 50 times its size, which is why smaller batches had not sufficed. |

One node with two shards, single runs on a busy machine:

| Workload | Memory | Before | Now |
| --- | --- | --- | --- |
| Upserts of 128 dimensions, with four indexes | 768 MiB | Killed at 1.04 million points, beside a training | 507 at 1.30 million, and a restart. With all but the last change: killed at 1.19 million |
| 30 indexed integers added to 500,000 points | 384 MiB | Killed, as above | All succeed. The points stop at 224 MiB |
| A new index of 30 integers on 500,000 points | 384 MiB | Killed, as above | Survives, and restarts with 296 MiB resident |

Work first borrowed from the memtables too. A step then lowered their limit by its own reservation, gave up its turn because they were full, and so
raised the limit again, forever. `concurrent_large_writes_complete` caught that.

After a training, the node of 768 MiB still reached 651 MiB at an estimate of 273 MiB, while it encoded its vectors again. [The indexing job](retraining-large-collections.md)
held the previous postings, and no longer does. The planner still ignores memory.
