# A removal ended the wait of an old disk

**Found by** an independent, model-run test on real processes.

**How it showed.** While B was down, A's directory was copied, and A and C acknowledged 90 points. A rebooted from the copy, B returned, and `remove C --force` succeeded.
The shard counted 10 of 100 points. 4 of 4 runs.

**Cause.** Only C knew A's later log position, and its removal waives its report.

**Fix.** The rollback cannot be detected, but the lack of a witness can. The file `last-peers` has the peers that were reachable. After a start without a matching boot record
it stays unchanged until one of them returns, or all are removed. Meanwhile the node's waiting replicas do not count in a shard with one of those peers,
so a removal needs `recover without-peer`.

| Option | Outcome |
| --- | --- |
| Require `--accept-data-loss` beside every replica without evidence of a current disk | Not built. It closes the case entirely, but the documented remedy for each power loss would need the flag, which also waives all other checks. |
| Compare A's WAL position with B's record of it | Not built. B saves that record up to 3 s late, so after any power loss under load A is ahead. In the test, A was idle until the copy. |
| Compare the times at which the disks were last written | Not built. It depends on the clocks of two nodes. |
| Record the reachable peers, and refuse joins too | Built first. Seeds 306 and 534 of 600 never converged: one disk was emptied beside a reboot, which needs no operator today. The refusal also saved nothing, because the other disk was gone. |
| Record the reachable peers, for removals | Chosen. |

**Cost.** One small file write per change of a peer's reachability, at most two per second. A current disk in that state also needs the flag.

**What remains.** A copy from the few seconds around B's stop, or from a time without any peer, equals the disk after a power loss of all nodes. So does a disk that an earlier
release wrote. An empty node at C's address still ends the wait. Two of three disks are then lost, which G1 does not cover. A node that is rejected after a waiver still gives up its replicas; their files move to `outdated/`, and are deleted only with a proof.

**Tests.** `disk_that_only_the_lost_node_could_confirm_prevents_its_removal`. `old_disk_beside_an_emptied_one_answers_no_read` is an expected failure.
