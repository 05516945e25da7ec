# A metadata recovery undid an acknowledged deletion

**Found by** reading: it was the recorded cost of `recovery-replayed-overwritten-command.md`.

**How it showed.** In the simulator, the survivor crashed before it had cached a deletion. `recover metadata` brought the
collection back, although the survivor's log had the deletion and a later command.

**Cause.** A restarted survivor could not tell a committed deletion from an overwritten one, so its replay ended before either.

**Fix.** After it has applied a deletion, the leader commits `RecordCommittedVersion` before it acknowledges any command. A replay
passes every version that such an entry of the same log covers. Letting the client submit the entry was rejected by reasoning: it
could reach a deposed leader whose log has another command at that version.

**Test.** `metadata_recovery_replays_an_acknowledged_deletion_and_later_commands`.

**Cost.** One more metadata commit and map version per deletion, from cluster version 3. A survivor whose log ends between the
two entries still undoes the deletion, like one that lacks it.
