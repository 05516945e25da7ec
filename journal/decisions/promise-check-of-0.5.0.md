# The promise check of release 0.5.0

An independent, model-run check of an optimized build of commit 5a2a0516. **No record showed a lost write or a wrong answer, outside the known issues below.** It found one new outage.
Two fixes followed that commit: 3f41ce28 and 649a3a69.

**Method.** The main campaign had 59 runs of 40 to 60 s, on 3 to 24 processes with 1 to 5 replicas. It recorded 356,121 requests without retries, 44% over gRPC, beside 1,037 faults. Among them were 210 power losses, 143 kills,
82 reboots, 73 pauses, 56 partitions, 57 old or empty disks, 29 full disks and 16 starved CPUs. Smaller programs added the other counts. Shards had at most tens of MB, most disks were in memory, and the machine was overloaded.

| Promise | How it was checked | Result |
| --- | --- | --- |
| G1: durable, applied once | 16,247 keys checked for linearizability, with 99,262 acknowledged writes, 11,366 with 503 and 3,477 of unknown outcome. 12,574 upserts under overload and starved disks. | Held |
| G2: reads are current | 175,699 answered reads. 26,557 more requests beside 204 writes of 20,000 points, which over 500 reads bypassed. 8,516 reads of the catalog. | Held |
| G3: p99 under twice its baseline | 5 runs with 24 throttled moves and a restore. The p99 during them was 3.6 to 16 times the one before, but that alone ranged from 79 to 3,614 ms. | **Not shown**, see 3 |
| G4: metadata within 2 s | 59,619 samples of map versions, with a lag of at most 52 ms apart from faulty nodes and clocks. 119 changes beside 23 concurrent transfers took at most 0.72 s. | Held, except 3 |
| G5, G6: transfers | 2,989 accepted moves, 206 cancellations and 118 throttles under the checks of G1 and G2. 38,313 more requests beside random operator commands. | Held |
| G7: the minority refuses writes | None of 2,621 writes on a minority succeeded. | Held, except the time in 2 |
| G8: old and empty disks | 47 old and 10 empty disks, including 11 pairs at once under five replicas. 16 forced removals, 5 corrupt WALs. | Held |
| G9: every shard once | 4,240 counts around writes by filter, 459 comparisons with brute force, 325 final dumps. 456 searches were delegated. | Held |
| Splits | 457 in the campaign. 10 sweeps over 24 collections, each with one fault or operation, and 79,110 acknowledged writes. | Held |
| Snapshots and backups | 86 restored ones checked as reads at their creation, 91 restores that raced with upserts, and a chain of 10 restores. | Held |
| Restores to a time | 32 restores from S3 and a directory, after kills, partitions and power losses. | Held |
| Aliases, indexes, vector names | 4,195 swaps, 1,287 changes of text and uuid indexes and 1,584 of names, each effective once acknowledged. | Held |
| Recovery within 180 s of the last fault | 58 of 59 runs converged, within 34 s. | **Broken**, see 1 |
| A rolling upgrade fails no request | 6 nodes of 0.4.0, rack by rack with default settings, behind a `/readyz` check. The cluster version rose to 5. | Held: 0 of 11,910 failed |
| Fixes of bugs of 0.4.0 | The 11 scripts from the previous check: removals, recoveries, splits and elections. | All pass |

**The checkers can fail.** The campaign's checker rejected all 26 planted violations in one history, and 25 in another. There, a removal of the vector name with an unknown outcome could explain the planted loss.
The checker of the upgrade and the long writes detected a planted stale read, lost write and applied 503 in each of its 4 runs. The other programs got no planted violation.

## Violations

1. **New: a restore that began during a drain blocks the replacement of a lost disk.** Among three nodes it installs only two replicas, although the target shows three healthy ones once the drain is cancelled. If one of those two nodes loses its disk,
   its join is refused until the restore is aborted after 300 s. A reboot of another node then made every collection unavailable for 274 s. `status` proposes `recover without-peer`, which needs `--accept-data-loss`,
   although `DELETE /restores/{id}` ends the outage. A script showed it in 2 of 2 runs and on 0.4.0, and passes without the drain. No data was lost.
2. **Late refusals.** Four writes on a minority got 503 after over 3 s instead of about 2, in a run that limited nodes to at most a tenth of a CPU.
3. **Overload (known).** In three of the five runs of G3, the p99 was over 2 s before any transfer. Metadata changes then took up to 20 s, up to 19% of the searches failed, mostly with 429, and in one run 2 of 24 moves did not take effect.
   The client was starved too. The other two runs failed no request, and had a ratio of 3.6; in one of them the p99 stayed as high afterwards. These runs cannot separate transfers from other programs.
4. **Known issues.** Eight of the nine scripts of open bugs showed theirs. An isolated founder served an old disk and lost 90 acknowledged writes, a forced unlock lost a migration's changes, and a write ignored `write_consistency_factor`.
   `backup verify` missed lost segments, a written shard refused an old backup, a scheduled backup blocked the deletions of 0.3.0, and two restarts waited for dead nodes.
   `old_release_on_images_restores_other_time` did not show its bug in 5 runs, and now restores in another cluster, where it does. The other known issues were not run.

Two restores of snapshots got 500 after the only holder of a file had an old disk or a corrupt file, which the manual allows.

## Not checked

- Full speed during rebuilds, capacity, shards of GB, and more than 24 nodes. G3 needs an idle machine.
- Internal rules, such as the absence of a collection-wide lock, which no record can show.
- Recall on large collections, stable pages, restores to a time under wrong clocks, and the values of throttles and limits.
- The undecidable cases, the stopped upgrade, upgrades from 0.3.0, and downgrades.
- Qdrant's test suites and connectors, migration, security, monitoring, the console, runbooks and packages.
