# A metadata recovery undid an acknowledged deletion

**Found by** reading: it was the recorded cost of [recovery-replayed-overwritten-command.md](recovery-replayed-overwritten-command.md).

**How it showed.** In the simulator, the survivor crashed before it had cached a deletion. `recover metadata` brought the
collection back, although the survivor's log had the deletion and a later command.

**Cause.** A restarted survivor could not tell a committed deletion from an overwritten one, so its replay ended before either.

**Fix.** After it has applied a deletion, the leader commits `RecordCommittedVersion` before it acknowledges any command. A replay
passes every version that such an entry of the same log covers. Letting the client submit the entry was rejected by reasoning: it
could reach a deposed leader whose log has another command at that version.

**Test.** `metadata_recovery_replays_an_acknowledged_deletion_and_later_commands`.

**Cost.** One more metadata commit and map version per deletion, from cluster version 3. A survivor whose log ends between the
two entries still undoes the deletion, like one that lacks it.

## Not fixed: changes that no survivor has stored

A change is acknowledged once a majority of the voters has logged it, and a recovery follows the loss of such a majority. A survivor that
has stored neither the entry nor the map has the same disk as if the change had never been requested, so no recovery can restore it.
If its log ends with a deletion, it has the same disk as in `deletion_that_no_survivor_has_applied_is_not_replayed`, where a replay
loses acknowledged writes.

Only an acknowledgement that waits for the disk of every node would help, and one dead node would then block all changes. A wait for
the reachable nodes leaves the case of a survivor that was cut off, and lets one slow disk delay every change. Neither was built.
`metadata_recovery_undoes_unstored_changes_only_with_consent_and_deletes_no_replica` asserts the safest behavior.
