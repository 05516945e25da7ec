# The lost replica of a recovered shard served an old alias

**Found by** reading; an independent, model-run test of the core reproduced it.

**How it showed.** Three metadata voters recovered a shard whose only replica ran among the four other nodes, and swapped its alias. Those four still
counted and wrote the old collection.

**Cause.** The new, empty group committed the fence, so the rebind asked no member for a confirmation.

**Fix.** If a shard of the collection has been recovered, more counted nodes must store the rebind than there are members that do not. The others
then are no node majority of the older map, even if the recovery ended their count. Version 3 records no recoveries, so it always waits, for up to
200 ms. The report proposed to wait for all members. That would refuse every later swap of such a collection beside any dead node, since nothing
records who has stored the recovery. Not covered: members that are first counted after the recovery, and silent members beside removed nodes that
still run.

**Test.** `fence_of_a_recovered_shard_does_not_suffice_beside_its_lost_replica`.

**A split bypassed the first fix,** as a second independent, model-run test showed: its children have new keys and no recovery version. Every
collection that comes from a split now takes the wait. Test: `split_does_not_hide_the_recovery_of_a_shard_from_a_rebind`.
