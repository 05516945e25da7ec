# Limits that applied to a request, and not to its result

Found by three independent, model-run tests of release 0.2.0: of stress, of backups, and of suspected bugs.

**Symptom.** Accepted updates took a collection's `metadata` beyond 1 MiB, and concurrent requests created up to 282 payload
indexes. All its backups then failed, because the reader of a snapshot's index enforced both limits. Aliases had no limit: with
2.1 million, the shard map exceeded a peer message and no node could join.

**Cause.** A coordinator validated the patch or the single index, on its own map. Nothing looked at the resulting map.

**Fix.** `size_limits.rs` compares the maps before and after a command. It refuses only growth, so a collection that is already
too large can still be changed and reduced, and it exempts the commands of membership, transfers and backups. `Command::Guarded`
runs it on every voter, which decides among concurrent requests. The coordinator runs it first, which keeps a refused command out
of the log and covers sequential requests before cluster version 3. Snapshots and restores accept any tuning size and index count.

Reading found three more cases of the kind. Many collections or snapshots outgrow a peer message as aliases do, so the whole map
has a limit. 256 indexes with 1 MiB of parameters each outgrow the 16 MiB of an uploaded snapshot's index. And the last 256
commands, which a lagging node receives in one message, could each be 25 MB; a large command now replaces that history.

One limit for the whole map was the first design. It would have refused to restore a backup beside a catalog at its limit, so
restores have a higher one.

**Tests.** `size_limits.rs` of `shard-map` and of `fault-tests`, and `update_contains_at_most_one_large_command`.

**Cost.** Each such command is applied once more on its coordinator, and measures the map twice on every node. A cluster has at
most 100,000 aliases. A snapshot of a collection whose configuration already exceeds 16 MiB can be restored by name or as a
backup, but not uploaded.
