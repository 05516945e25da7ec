# What the changes of 0.5.0 cost beside 0.4.0

## Problem

About 100 commits of fixes followed the last benchmark: larger probe budgets, write admission by apply time, deferred long writes and memory charges. Each could cost speed.
The manual also mixed the figures of five releases.

## Result

`436c8657` and `e9340e40` alternated three times on an idle virtual machine with 32 AMD EPYC vCPUs. [Search benchmarks](../../docs/search-benchmarks.md) has the commands.
No request failed, no answer was wrong, and recall@10 was 0.98 or more. The difference includes this release's work on speed, so it does not isolate the fixes.

| Figure | `436c8657` | `e9340e40` |
| --- | --- | --- |
| Searches per CPU-second on one node: unfiltered | 1,776, 1,590, 1,613 | 1,644, 1,860, 1,700 |
| Filtered, with writes | 1,492, 1,516, 1,336 | 1,651, 1,455, 1,474 |
| Three nodes: unfiltered | 1,367, 1,430, 1,367 | 1,332, 1,319, 1,544 |
| Filtered, with writes | 924, 990, 910 | 989, 987, 1,032 |
| Six nodes: unfiltered | 506, 527, 507 | 628, 541, 585 |
| Filtered, with writes | 336, 344, 329 | 382, 372, 373 |
| 36 nodes: filtered, with writes | 106, 112, 113 | 147, 142, 134 |
| Their rate, per second | 2,021, 2,186, 2,293 | 3,034, 3,002, 2,843 |
| Their p50, ms | 16.8, 15.3, 14.9 | 16.7, 17.2, 17.9 |
| Their p99, ms | 46, 30, 29 | 29, 32, 32 |
| Their memory, MiB | 7,401, 7,506, 7,342 | 7,940, 8,090, 8,062 |
| Seconds until `green`: six nodes | 21.6, 21.0, 23.1 | 12.9, 13.5, 13.0 |
| 36 nodes | 35.8, 28.2, 28.5 | 19.6, 19.6, 20.2 |
| Mean ms of 16 concurrent upserts of 1 point | 3.00, 3.04, 3.10 | 3.09, 3.05, 3.22 |
| Of 100 points | 31.3, 27.4, 32.9 | 30.1, 27.3, 29.4 |
| Of payload updates | 2.94, 2.77, 2.68 | 2.77, 2.80, 2.73 |

The costs are 8% more memory on 36 nodes, and about 2 ms of their p50, at a third more searches.

## What did not repeat

- **A loss of 14% for filtered searches on six nodes.** On another machine, `276886ef` had 323, 314 and 340 against 383, 371 and 375. The guess was the larger minimum probe budget of filters.
  The final code has that minimum too, and gains 11%. Either the later changes of filtered searches or the machine explain it; that was not traced. 0.4.0 alone differed by 11% between the two machines.
- **Failed requests on 36 nodes.** In one run of `276886ef`, the host withheld 265 CPU-seconds, and 35 requests failed; the reported error was an overload refusal. In the same run, the p99 after the rebuild of a
  `kill` on 12 nodes was 33 times its baseline, and its search p99 ratio was 1.90. The five other runs on 36 nodes had no error.
- **Writes at twice the CPU time.** That was measured at a load average of 140. On the idle machine, they equal those of 0.4.0.

## G3

[Rebuild benchmarks](../../docs/rebuild-benchmarks.md#measurements) has three runs each of five scenarios, of `76b8c661`. **Two of the 15 missed the bound of 2:** 3.75 in `replace-rack-capped`,
while the host withheld 30 CPU-seconds from three runs, and 7.66 in `kill-rack-capped`, on a quiet host. No fix was tried. Single runs of `276886ef` with shorter windows gave 1.93 for `replace-rack-capped` and 1.51 for `backup`.

`snapshot` still gave search p99 ratios of 0.94, 0.64 and 0.75 with the corrected baseline. In the third run, the last 8 s of the steady window had a p99 of 5 to 6 ms, against 8.7 for all of it,
so a few slow seconds set a baseline. Their cause is unknown.

## Not measured again

Qdrant, the HNSW graph, the extreme requests, the starved node, the shard of 25 million points and the 120 machines. The manual names the build of those that it keeps, and
[earlier-figures.md](earlier-figures.md) has the rest. The measurement of a node's memory was stopped after 250 s, before its last steps. With 64 shards, its searches read 321 KiB from the disk
instead of the earlier 167 KiB, in one run on another machine; that was not traced.
