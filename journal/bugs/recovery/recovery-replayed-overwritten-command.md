# A metadata recovery replayed an overwritten deletion

**Found by** an independent, model-run test of the fix in [unstored-map.md](unstored-map.md), on five real nodes. No release has the bug.

**How it showed.** The metadata leader crashed after it alone had logged `DeleteCollection`. Its successor overwrote the entry,
and the collection accepted more writes. After the loss of three other nodes, `recover metadata` deleted the collection.

**Cause.** The replay recognized a deposed leader's log only by a different map of the committed version. The successor's empty
entry produces no version.

**Fix.** Each survivor reports the commit id of its metadata log, and a replay ends at the first command that one of them
excludes. A restarted survivor has no commit id, so a replay also ends before any deletion of a collection.

**Tests.** `fault-tests/tests/recovery/overwritten_commands.rs` has one test for each rule.

**Cost.** One more request per survivor. An acknowledged deletion, and the commands after it, are undone if the majority is lost
and every survivor crashes before it has cached that map.
