# Backups of tens of terabytes

## Problem

A review for 2 billion points of 1536 dimensions, which are 40 TB of backups, found five limits:

1. A listing decoded all plans at once: 3.7 GiB for 60 synthetic plans. So did each backup and each deletion.
2. A holder that was absent for 15 s discarded all that the backup had uploaded.
3. One node verified one file at a time, in ranges of 1 MiB: 45 MB/s at a latency of 50 ms, or 10 days. An increment
   checked its shared objects with the same ranges, which are 38 million requests.
4. `object_store` resumes a response only within `retry_timeout` of the request's start, so an archive that took more than
   100 s failed at its first interruption.
5. The validation of an upload had 1,800 s per shard, whatever its size.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Limit | Chosen | Rejected |
|---|---|---|
| 1 | `completed/<name>`, which was empty, holds a summary. Plans without one, and those of a deletion, are read two at a time. | A new prefix: release 0.3.0 would leave its objects behind when it deletes a backup. |
| 2 | The failed attempt is the parent of the next one, and is deleted after the new plan is stored. The ordering argument for parents applies unchanged. | Rewriting the plan under the same name: a delayed duplicate of the first write could replace it. A longer wait: a dead holder then delays every backup. |
| 3 | One streamed request per object. After 1 s, workers for all healthy nodes take files from one queue. The coordinator repeats each read that fails on a peer, and alone reports damage. | Ranges of 16 MiB: eight times the requests, and 16 MiB of memory each. A fixed share per node: the slowest node decides. |
| 4 | The same stream continues from its offset with `If-Match`, if the interrupted response has delivered a byte. | Fixed ranges: they still need a retry, and the same condition. |
| 5 | The holder fails after 1,800 s without a new batch of records. The coordinator waits while the holder is reachable. | The gauge of hung disks: a short stall would abort an upload of hours. |

Summaries, delegation and the unlimited wait begin at cluster version 4.

## Measurements

From `testing/fault-tests/tests/snapshots/large_backups.rs`, in simulation, with chunks of 1 KiB and files of up to 8 KiB.

| Figure | Before | After |
|---|---|---|
| Plans that a listing of 4 backups reads | 4 | 0 |
| Plans that an increment reads | All | 1 |
| Bytes of 47,533 that the second attempt uploads, after the first has stored 22,977 | 47,533 | 26,204 |
| Requests of an increment for 36 shared objects | 66 | 36 |
| Verification of about 120 objects at 2 s per request, by one node | 421 requests, 338 s | 121 requests, 34 s |
| The same by three nodes | | 123 requests, 16 s |
| An archive whose responses end after 1,000 bytes | Fails | Restores |
| A validation whose second batch begins after 100 s, and hangs | Fails at 1,800 s | Fails at 1,900 s |

With files of 128 MiB, 40 TB take 300,000 requests (calculated). No real store and no large backup was measured.

## What remains

- A restore still reads a backup in ranges of 1 MiB, four at a time per file.
- A deletion reads all remaining plans, and lists all files.
- The second attempt reads the objects of the first once, as it does all shared objects. A backup has four attempts.
- The crash of the coordinator still loses the backup's progress.
