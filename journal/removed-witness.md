# A removed witness confirmed an old disk

**Found by** an independent, model-run test of [the fix for rack reboots](rack-reboot.md), which caused it. It was never released.

**How it showed.** Voter A of four nodes stopped in order, and its disk was copied. The non-voter D was removed by force while it was
cut off. A and B acknowledged 50 points and a collection. B died, A returned from the copy, and A and C served without them.

**Cause.** A removed witness counted as one that had heard A's second process. It was still running, and confirmed the stop for the
third. The two sets of witnesses no longer intersected. The model of the rule has no removals.

**Fix.** A removal stands in for a witness only if that node is a voter, whose disk then counts as lost. Removing the dead voters
still ends every such wait.

**Rejected.** Counting only committed removals: a variant of the test commits the removal first.

**Test.** `removed_witness_confirms_no_image_of_a_voter_that_has_taken_part_since`.

**Cost.** A removed non-voter counts as silent until the rebooted voter has taken part once.
