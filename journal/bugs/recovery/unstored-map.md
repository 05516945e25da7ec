# A node acted on a map that it had not stored

**Found by** an independent, model-run test of consensus, on real processes. Two further cases were known limits
([majority-loss.md](../../decisions/majority-loss.md), [promise-check.md](../../decisions/promise-check.md)).

## How it showed

All cases need a crash within the 200 ms between two writes of the cached map.

- A drained sole metadata voter returned as a voter without its log. It led a second group, and then panicked or gave up its id.
- `recover metadata` deleted a new collection of which the survivors had a majority.
- `recover metadata` reversed the move of an only replica, and `recover shard` then recreated the shard empty. The same
  followed if the survivor was still loading, or after the rollback of a two-node cluster's founder.

## Cause

The garbage collector deleted logs, including the metadata replica's, by the published map. Supervisors created logs by it too.
A restart uses the cached map. The recovery also used only that map, although the voters' logs had the later commands.

## Fix

- A replica without a log starts only once the map is durable, and the garbage collector waits likewise. A waiting task ends the
  200 ms interval. On a full disk the data files are deleted without the wait, and the log is not.
- Each survivor replays its metadata log, with deduplication. A log that does not pass through the newest committed map belongs to
  a deposed leader, and is ignored. Among the others, the latest entry wins. A replay stops before it removes a survivor, and a
  decision in a shard's log overrules a replayed one.
- The recovery waits 10 s for replicas that are loading, and then refuses.
- The first garbage collection after a recovery moves replicas to `orphaned/`. It copies their logs there, because a young replica
  has most of its writes only in the WAL. `outdated/` would not do: it is deleted automatically.

## Tests

`fault-tests/tests/recovery/unstored_maps.rs` holds the cache writes on a failpoint. Five of its six tests fail without the
fix. The sixth rolls back a founder whose peer has stored the start of the move, which the fix now guarantees.

## Cost and limits

- The creation of a replica waits for one more durable file write.
- A recovery can apply a command that was never committed. Its client was told that the outcome is unknown.
- A replica that cannot open blocks `recover metadata` until its directory is moved away.
- If two survivors' logs diverge after the newest committed map, nothing shows which branch was committed. The later term is
  taken, and the quarantine keeps the other branch's replicas. No command reattaches them.
- A survivor that runs release 0.2.0 or earlier reports only its cached map.

## Not fixed: reattaching `orphaned/`

No existing command can do it. A manifest has a vector schema, indexed fields and replica ids, but no collection, name or shard id;
only the lost map had those. The orphan of a moved replica and that of a lost collection with the same schema are therefore the same
to `recover shard`, and attaching the wrong one would serve another collection's points. An operator must name the target, which needs
a new command that also replays the exported log. None was built.
`replica_that_the_recovered_map_lacks_is_quarantined_with_its_log` shows the state.
