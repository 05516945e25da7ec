# Independent check of the promises

## Problem

The authors of the system also wrote its fault tests, and all of those ran in the simulator. Someone who
had written none of the code therefore listed the promises, recorded real clients under faults, and read
the changes that had been made to fault tests.

## Promises

| Promise | Checked here by | Result |
| --- | --- | --- |
| G1: no write is lost, repeated or resurrected | Histories, review | Finding 1 |
| 503 means that a write had no effect | Histories, review | Finding 2 |
| G2: all reads are current, through any node | Histories | Held |
| G5, G6: crashed and cancelled transfers do no harm; no cutover race | Histories | Held |
| G7: a minority refuses writes after 2 s | Writes to 2 of 5 nodes | Held |
| G8: old and empty disks serve nothing stale, and need no operator | Histories, review | Finding 3, and a gap that f21f377 closed |
| G9: no partial result | Exact searches, scrolls and counts | Held |
| A snapshot has all earlier writes; a restore rolls back none | Histories | Held |
| Power loss on all nodes needs no operator; every transfer ends | Convergence | Held |
| SIGTERM ends a node with status 0 | The harness | Held |
| G3, G4; no lock convoy or circular wait | Not checked | Only the authors' tests |
| Backups, corruption repair, full disks, recovery commands, gRPC | Not checked | Only the authors' tests |

## Runs

| Run | Operations on keys | Violations |
| --- | --- | --- |
| Five processes and 8 faults; 7 runs, 6 of them pinned to 2 cores of a shared machine | 28,744 to 39,693 | 0 |
| The same with throttled disks and 8 power losses; 2 runs | 248,895 and 260,325 | 0 |
| Six server VMs and one client VM of 2 cores each, 400 s | 1,873,034 | 0 |

One request is an operation on each key that it covers, and most operations come from scans. The VM run
had 39,462 acknowledged upserts, 262 accepted moves and 38 restores. It used a cluster secret and
`--rebuild-delay 15s`, and preceded the fixes below. Its faults were:

- power loss on all nodes five times, and on one node three times;
- four partitions: 2 from 4, 3 from 3, 1 from 5, and one in a single direction;
- a pause, and a period of capped disks and packet loss;
- two destroyed and replaced nodes, one of them the founder.

No search succeeded during the 20 s split of 2 from 4, while about half of the upserts did. That follows
from G9 if one shard has two replicas on the small side.

With `fsync` and `fdatasync` replaced by empty functions, the harness failed: a node did not start after
a power loss. No bug was planted that only its history check could find; that check is the simulator's.

## Findings

The histories showed no defect. All three came from reading the cases that the tests exclude, and each
has a regression test that failed before its fix.

1. **A batch that overlapped an alias swap was applied twice.** One shard applied its part, another
   refused, and the coordinator repeated the whole batch in the new collection. It now returns an unknown
   outcome. Repeating only the refused points would avoid that error, but a filtered write cannot be
   split for a collection with other shards.
2. **A partly applied batch could return 503**, if the coordinator then received no new map.
3. **An isolated sole voter with an old disk served stale reads** after the rebuild delay: it counted 10
   of 20 points. It waited only for the peers that were up, and to an isolated node none is. It now needs
   half of the cluster. The cost is that a shard with one replica stays unreadable after a restart on the
   minority side.

## Changes to fault tests

| Change | Assessment |
| --- | --- |
| Old-disk schedules of the Raft core skip sole voters | Correct for the core, which has nobody to ask. The layer above had finding 3. |
| Runs with old disks wait 60 s for a voter, not 5 s | **This removed real losses of acknowledged writes from the test by changing its timing.** It matched the default, but G8 did not hold beyond that delay. Fixed since: f21f377 removed the timeout and restored the test's 5 s. |
| Fewer than half of the nodes lose their disks | Excludes a loss of availability, not a wrong answer. Stated as a limit. |
| F18 delivers the retiring map before the partition | Correct: no node may delete a replica without that map. The assertions are unchanged. |
| F11 damages only files of the leased checkpoint | As strict: the transfer reads no other file. |
| F13 leaves 0 bytes available, not 2,000 | Slightly weaker: refusing only full disks would pass it. c17d5dc added the case with 2,000 bytes again. |
| The G5 index, snapshot cleanup, truncated backups, a death during a reinstall, 507 as a refusal | Stricter. |

The read barrier's path without a leader was also reviewed, by reasoning only. The first command or
configuration after a settled commit index commits on a quorum of that configuration, so every quorum
has a member that reports it. A replica that may have forgotten entries reports nothing. No defect was
found.

## A wrong guess in the harness

Partitions use one proxy per node, which needs no root, but must learn which node opened a connection.
The first version read `/proc/net/tcp` each time, and passed its first runs. With five concurrent runs,
the table reached 11,335 entries and the proxies over 1,600 threads, because each connection that timed
out started another read. Those runs failed during setup or were stopped, and are not in the table above.
One `sock_diag` lookup replaced the read.

## Second check

Another engineer who had written none of the code checked most of what the first check left out, with
the official Python client, plain HTTP and the operator commands. The nodes were loopback processes on a
shared machine, with rebuild delays of 6 to 8 s and at most 12,000 points. The scripts are not in the
repository. The binary preceded the last fixes, such as 3527374.

| Promise | Workload | Result |
| --- | --- | --- |
| G1, G2 and G9 over REST and gRPC | 10,315 acknowledged batches of plain, conditional and filtered writes; 10,247 retrievals, scrolls, counts, facets and searches, each compared with a model | Held |
| An alias swap is visible through every node | 465 swaps in the same run | Held |
| A backup has all earlier writes | 12 backups of that run, restored into another cluster | Held |
| Conditional upserts are atomic; operations fail no request | 4 clients on 2 points, 3,967 writes and reads during a fill, drains, a rack replacement and a reboot | Held, with no error |
| G4 | 30 collection updates on 6 nodes during 9 running or queued throttled transfers | At most 0.16 s |
| Snapshots | Download, upload into another cluster, damaged archives; SIGKILL of all nodes during a restore | Held |
| Corruption repair | Files of running and stopped nodes, a WAL, an only copy | No wrong answer; findings 4 and 5 |
| The recovery commands | 2 of 3 and 3 of 5 nodes dead or emptied, with and without a restart of a survivor | All surviving points were kept |
| The README's Python example and the commands of `operations.md` | As written, with other addresses, ports and ids | Worked |
| G3, full disks, S3, `demo`, packaging, migration from a real Qdrant | Not checked | |

The first three rows are one run of 5 nodes with 33 accepted moves and 9 faults: SIGKILL of one node and
of all, SIGSTOP of one and of two, SIGTERM, an empty disk, an old disk, and a downtime beyond the rebuild
delay. It had no partition. Each point had one writer, which stopped using it after an unknown outcome.
A client that skipped 1% of its writes made the check fail, as expected. A second run, with
`--rebuild-from-backup`, 12 faults, 13,499 batches and 14 backups, also had no violation.

c17d5dc fixed findings 4 and 5, and the third check confirmed both. The docs state finding 6, which is
the client's behavior.

4. **A shard whose replica cannot be opened was reported as healthy** by `liveshard status` and the
   metrics, although its reads failed. Health counted reachable nodes, not running replicas.
5. **A corrupt vector index was not recomputed** from the intact vectors. With the same chunk damaged on
   all three replicas, two restarts left the shard without a quorum. The script had done that
   unintentionally; with one intact copy at each step, the replicas were repaired.
6. **gRPC's `UNAVAILABLE` does not imply that a write had no effect**, unlike 503: the client reports a
   lost connection with the same code.

## Third check

A third non-author checked c682f16. The nodes were loopback processes in a private network namespace, with
data in tmpfs and partitions by packet filter, on a heavily loaded machine. Rebuild delays were 5 or 6 s.
Deleting a boot record imitated a reboot, so no unsynced write was dropped. The scripts are not in the repository.

| Promise | Workload | Result |
| --- | --- | --- |
| G8, with G1 and G2 | 44 scripted and 230 drawn scenarios; see below | Findings 7 to 12 |
| G1, G2, G5, G6 and G9; 503; atomic batches | 6 histories of the Python client over REST and gRPC, on 5 or 24 nodes with 20,000 indexed points of 64 to 768 dimensions: 63 faults, 438 moves, 97 cancellations, 11,682 batches, 463,802 observations of points | Held |
| Conditional upserts; aliases; backups | In those histories: 6,259 compare-and-set requests, 1,046 swaps, 12 restored backups | Held |
| G7 | 48 writes to a minority after 2 s | All got 503 |
| G4 | 60 updates during throttled transfers | At most 0.86 s |
| G2 and G9 for wide searches; 429 | 4 runs of 96 or 1,500 clients on 24 or 3 nodes: 32 faults, 17,598 searches | Held. Only reads got 429. No metric shows whether searches were delegated. |
| Repair and health | A corrupt index, manifest or point file on all three replicas | As documented |
| API keys; no secret in logs | 40 requests over REST and gRPC | Held |
| G3, power loss, full disks, snapshots, S3, client TLS, upgrades | Not checked | |

The histories' reads were retrievals, scrolls, counts, and exact, approximate and fused searches, with keyword,
phrase and geo filters. Their faults were SIGKILL of one, two or all nodes, SIGTERM, pauses, partitions, corrupt
files, and old and empty disks. Three planted client defects made the check fail: skipped writes, cached reads
and a dropped `update_filter`. The first version also rejected a correct history, because it required a batch
with a filtered delete to be atomic.

An old-disk scenario takes an image, changes the cluster, restores the image, and sends requests to that node
from its start. The scenarios vary the node count (1 to 6), the replica count, how the image was taken, its path
and port, the boot record, the change (writes, moves, aliases, a recreated collection, new nodes) and the state
of the peers. Random draws found only findings 7, 8, 11 and 12, and the histories found none.

7. **A former sole voter served its old replica after the rebuild delay**, beside a lagging node, although the
   shard had moved to a third. It counted 10 of 19 points, and acknowledged 58 writes that were then lost.
8. **A founder's image from a cluster of one or two nodes led its own metadata group**, even with all peers
   healthy. It served stale reads, lost 4 to 169 acknowledged writes, and sometimes aborted on the real map.
9. **A returning voter was waived before it had opened its replica**, if it had not saved the old disk's log
   position. An author found this by reading. It appeared in none of 8 runs until file leases delayed the
   opening by 2 s; then 6 of 8 runs with three replicas lost acknowledged writes.
10. **One start on an empty directory made an intact only copy unusable.** The join removed the peer id, and no
    command could use the real disk afterwards.
11. **An isolated old disk listed its old collections** after 2 s, although the metadata group had a quorum.
12. **A collection that is created while one of three nodes is down starts with two replicas.** An old or empty
    disk then needs `recover shard`, like any shard with two replicas. The docs said that it needs no operator.

| Change to a fault test | Assessment |
| --- | --- |
| f21f377: old-disk runs use the short rebuild delay again | Stricter. |
| bf4903b: a graceful restart also writes the shutdown mark | As strict, and closer to the binary. |
| c17d5dc: only the record files of an only copy must stay corrupt | Stricter: all other files must now be repaired. |
| 715c617: the linearizability search tries the log order first | As strict: the hint only restricts the orders, and a failure falls back to the full search. |
| c682f16, 84f443f, 40870e3, d823cff | Moved helpers, a new field and new tests. No assertion or limit changed. |
| 4cebee5: F13's full source has a capacity of 1,024 bytes, not 1, and a deadline of 10 s | Stricter in time, but a different fault. With 1 byte the reserve is 0, so writes fail without the node considering its disk full. That case still completes, in more than 10 s, and is no longer tested. |
| 3cb374e: the replication simulation confirms every sole voter; cc17c4b: random map histories remove a sole owner before its replacement joins | As strict. The first keeps that layer's former behavior, and the second reaches the same states through the operator's step. |

### After the fixes

3cb374e and cc17c4b fixed findings 7 to 11, and the docs now state finding 12. A repetition confirmed that. New
scenarios, written from a reading of the fixes, found three more defects.

13. **An old disk waived a voter whose replica had moved away**, and elected a leader with a lagging replica while
    the new voter was down. With three replicas, 4 of 6 runs lost acknowledged writes.
14. **Finding 10 remained if all nodes of a shard started on empty directories.**
15. **The founder of two nodes elected itself with an old log after it had received a newer map.**

2ae754b fixed these three; its changes to tests are as strict. The repetition also passed each documented way to
end the wait after a reboot beside a dead node. Three cases remain, all within documented limits:

- A single node serves whatever disk it starts from.
- If the founder of two nodes is rolled back, and its peer is killed before it has cached the latest map,
  `recover metadata` continues from the earlier map. The peer then deletes a replica that had just moved to it,
  although that has the only copy of acknowledged writes.
- Backups and restores run at a low CPU priority. With several hundred runnable threads of other programs, some
  of 22 MB exceeded a client timeout of 20 s; in the fastest run the median was 0.3 s.

The last repetition had 155 scenarios, of which 95 passed and none broke a guarantee. The other 60 met a documented
limit of a shard or a metadata group with fewer than three voters, and 8 of those lost writes.

### On the final server

The same 155 scenarios gave 94 passes, 60 limits and one failure: a write had been refused and yet applied. The checker
was wrong. Its HTTP library silently repeats a `PUT` after a lost connection, so a killed node had presumably applied
the first attempt, and its next process refused the second. Another non-author provoked this with 282 kills: 11 of 631
repeated and refused writes were applied, and none of 2,030 that were sent once. Without the repetition, none of 1,568
refused writes was applied, and three runs of the corrected scenario passed.

F13's source with a capacity of 1 byte is tested again, beside the one with 1,024.

## Fourth check: release 0.2.0

A non-author checked debug builds from 588d1e8 on, and repeated the check on cfaa496. Each of 40 scenarios ran 3 to 7
loopback processes in a private network namespace, on an overloaded machine. Routing rules cut links. Deleting a node's
boot record imitated a reboot, so no unsynced write was dropped. The scripts are not in the repository.

Nineteen REST clients sent each request once, to all nodes. Every write had a unique version. A read had to return a write
that was neither refused nor superseded before the read began. Planted client defects, skipped writes and stale reads,
made the check fail.

On cfaa496, 242 faults and 71 moves met 252,431 requests: 73,354 acknowledged writes, 2,047 refused ones, 1,369 with an
unknown outcome, and 6,226,835 observations of keys. **No history had a violation.**

| Promise | Scenarios | Result on cfaa496 |
| --- | --- | --- |
| G1, G2, G9; 503; conditional upserts; aliases; indexes agree with payloads | All | Held |
| G8 for old, empty and corrupt disks; refused removals; a replica that cannot open | 13 scripted, 7 random | Held |
| A reboot beside a dead node serves within 5 s; otherwise `status` names the command | 5 | At most 3.4 s |
| An empty founder rejoins, or reports the conflict | 3 | Held |
| One failed link | 2 | None of 8,578 requests failed from 5 s after the cut |
| G7, and `/readyz` on a minority | 1 | All 97 writes got 503 |
| G4 to G6 with rebuilds beside throttled moves | 1 | Updates took at most 0.81 s |
| A rollout that trusts only `/readyz` | 2 | None of 8,372 requests failed |
| Large and filtered writes under kills; atomicity per shard | 2 | Held |
| Upgrade from 0.1.0 and downgrade, with 4,615 REST and 1,224 gRPC queries, all index types, training, moves, snapshots and 9 backups | 2 | None of 69,195 load requests failed; finding 18 |
| Mixed releases under kills and empty disks | 1 | Held |
| Pages and ties; SIGHUP; `timeout` | 1 | Pages held; see below for `timeout` |
| G3, power loss, full and hung disks, DNS, S3, TLS, memory limits, recall, `migrate` | None | Only the authors' tests |

One scenario failed: `timeout=1` took 3.3 s, against the script's bound of 3 s. Its timer included the client's generation
of 5,000 queries. With the same bound and the timer started at the send, one further run took 1.0 s.

The first runs also reproduced four known faults whose fixes had not landed: writes lost after a failed forced removal, the
wait after a reboot, the exit on a corrupt WAL, and the failed link. These were new:

16. **A forced removal that got 503 was applied 17 s later**, to a node that had returned with the only current copy.
    Since 88ab782 the response is 504, and only a voter whose disk may be old completes the removal.
17. **A node with a corrupt WAL and its rebooted peers waited for each other.** While the node kept restarting, `status`
    said that the wait would end by itself. The checker fixed this in dfa78f6, so that fix has had no independent review.
18. **While releases are mixed, a datetime range can follow the new rules on some shards only.** It counted 312 points
    with the suffix `UTC`, and 0.1.0 alone counts none. [value-rules.md](value-rules.md) has the cause. No replicas diverged, and the
    upgrade ends it. It is not fixed; the script counts these results instead of failing, and saw 6 on cfaa496.

| Change to a test of 0.1.0 | Assessment |
| --- | --- |
| 622f620 replaced the cutover model | Stricter for safety, but with smaller bounds. 2e01dc4 restored them; a move among three voters with all candidates is in an ignored test. G5 is now sampled, not exhausted. The random schedules detect the removal of each of the three rules that the model no longer removes. |
| Two tests of a failed link disable relays | The same fault, but no longer the default configuration. 27785ab runs both. |
| 38b7c85: the simulated operator removes a node whose join is refused | **Weaker.** 3d37c91 limits it to the waits that the new rules require. Those cases needed no operator in 0.1.0, but could lose writes. |
| The transfer limit omits suspended transfers | As strict: another test shows that they copy nothing. |
| The latency check applies from a node's first readiness | As strict: it still covers isolated nodes. |
| The test of a decreased process id assumes a current disk | As strict: it would otherwise miss its fault. |
| Older formats are accepted; a selection includes ties; `status` exits with 3; a corrupt WAL needs no flag | Intended changes, with exact assertions. |
| The failover time includes a write; new faults, reads and quotas in the random and full-disk tests | Stricter. |

The check was repeated on `b587321`, after the last fixes. All 40 scenarios passed, with 272 faults, 219,414 requests
and 63,335 acknowledged writes. Six results again had the corrected datetime rules while releases were mixed.
