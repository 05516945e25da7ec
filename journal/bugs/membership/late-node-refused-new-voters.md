# A late node took a skip and new voters for a recovered copy

**Found by** an independent, model-run test of the fix in [joined-copy-removed-originals.md](joined-copy-removed-originals.md), which caused it.

**How it showed.** A member was down during a skip of versions, and while all voters were replaced at new addresses. It never became ready.

**Cause.** Only a voter from before a gap proved that the gap was a skip.

**Fix.** A recovery now has a larger gap; see [recovery-reused-skipped-versions.md](../recovery/recovery-reused-skipped-versions.md). That alone is no proof, because a copy that 0.1.0 or
0.2.0 has recovered has the gap of a skip. So the map must also have cluster version 3, and the late node at its former address.
A copy has removed that node, or registered the address of its copy.

**Test.** `late_node_follows_a_skip_and_the_replacement_of_all_voters`, `recovered_copy_is_recognized_with_the_gap_of_each_release`, and
`histories/late_node_after_new_voters.py`.

**A removed late node** learns of its removal from the new voters too, since the [recovery history](../../decisions/recovery-history.md) tells a skip from a recovery.
`removed_late_node_learns_of_its_removal_from_new_voters` passed without a change. At cluster version 3, which has no history, it does not.
