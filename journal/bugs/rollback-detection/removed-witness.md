# A removed witness confirmed an old disk

**Found by** an independent, model-run test of [the fix for rack reboots](rack-reboot.md), which caused it. It was never released.

**How it showed.** Voter A of four nodes stopped in order, and its disk was copied. The non-voter D was removed by force while it was
cut off. A and B acknowledged 50 points and a collection. B died, A returned from the copy, and A and C served without them.

**Cause.** A removed witness counted as one that had heard A's second process. It was still running, and confirmed the stop for the
third. The two sets of witnesses no longer intersected. The model of the rule has no removals.

**Failed attempts.** Counting only committed removals does not help, because the witness need not know of its removal. The first fix let a
removal stand in only for a voter, whose disk counts as lost. That guess was wrong: a second independent test removed a voter. The metadata group
had then lost two disks, which G8 allows to roll it back. But the old map revived A's fence, so a shard with one lost disk lost writes too.

Ignoring all removals is safe, but nothing then ends the wait beside dead witnesses. The image cannot tell whether a later process relied on a removal.

**Fix.** The witnessed stop of a metadata voter is withdrawn, with its model and its hard state format. The witness of a cluster of three stayed,
because it is a replica of every shard that has three. That was [wrong too](removed-witness-of-three.md).

**Test.** `removed_witness_confirms_no_image_of_a_voter_that_has_taken_part_since`.

**Cost.** The orderly reboot of metadata voters can again wait for one that died meanwhile. Two tests show that as expected failures.
