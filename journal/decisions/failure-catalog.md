# Defects found by the scripted fault tests

Each test suspends one step on a failpoint, waits for the hit, and injects its fault there. The first
run passed 48 of 53 tests. No test found a lost write or a stale read. Four of the six defects share
one wrong assumption: that a node which counts as reachable also works. All times are virtual.

## Defects

1. **Reads waited without limit for a node with a stalled disk.** Only approximate searches were
   hedged, and only within a 5% budget. Six requests reached the client's 15 s timeout. A deadline
   per attempt would fail long exact scans, so any read is now hedged after 1 s or 32 times the mean
   latency, whichever is longer. The cost: a scan that takes longer than that runs on two replicas.
2. **A live replica could be dropped just after another had died (F20).** The request was accepted,
   because the controller and the leader both judged liveness by past messages. A probe by the
   controller would leave the same race, and would miss a stalled disk. Now the leader appends an
   empty entry, and enters the joint configuration only once the new voters have it durably.
3. **A reachable target could block a shard with one or two replicas indefinitely.** Its disk stalled
   in the joint configuration, and the controller aborts only for unreachable nodes. A check on the
   leader is insufficient, since such a shard may have none. Now any replica aborts a joint
   configuration that commits nothing for 3 s. Without the fix, the test is still blocked after 180 s.
4. **The same stall during staging held the shard's only transfer slot,** so a later rebuild could not
   start. The target now aborts after 15 minutes without progress. Defects 3 and 4 were found by
   searching for the cause of 1 and 2 elsewhere; their tests fail with the timeouts disabled.
5. **An aborted `drop_replica` returned success.** It now returns an error, if the abort comes within
   the 2.5 s that the call waits.
6. **Cancelled transfers leaked directories in `trash/` (F16).** The task was cancelled between the
   rename and the request to delete. The reclaimer now rescans the directory in that case.

Two more were fixed later. A source with a full disk delayed a transfer until the 120 s checkpoint
timeout; it now refuses after 2 s. One chunk corrupted in transit excluded its peer for the whole file,
which failed the attempt if no other peer had that file; the chunk is now requested again.

## Tests that were wrong

- The G3 test first required p99 under 2x baseline for searches of the moving shards. With 24 small
  shards that all move their leader, it measured 16 to 27 ms against 8 to 9 ms, over five seeds. The
  likely cause is that every search waits for any handover in progress, which takes an election and
  a commit. G3 covers unaffected shards, so the test now applies the 2x bound to a second collection
  on the same nodes, and a 100 ms bound to the moving one. The handover latency is not fixed. A
  successor whose whole log is committed could answer barriers before its first entry commits; that
  has not been tried.
- An F11 test expected no failed read after it had corrupted the only copy of a record. Another
  damaged a file that a checkpoint had already replaced.
- The F20 test demanded a refusal where a deferral is allowed. It now asserts that the leader never
  appends the joint configuration.
- The F13 test expected an exact free byte count while the node was writing.
- Two reported linearizability violations were false. The checker ignored the id of an upsert with an
  unknown outcome, although a later conditional delete named it.

## Limits

- The simulator has no page cache, file descriptor limit or CPU cost. F15 to F17 and G3 therefore
  check the mechanisms, not memory use or real latency.
- The simulated network neither corrupts nor duplicates bytes within a connection, so the cluster
  tests of F11 and F12 omit those cases. `crates/transfer/src/peer/tests.rs` covers them.
- The metadata group cannot abort a joint configuration in which most new voters have stalled,
  because the abort must commit in that group. It tolerates one; see [membership.md](membership.md).
