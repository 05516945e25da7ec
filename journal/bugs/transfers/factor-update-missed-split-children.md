# A new replication factor missed the shards of a starting split

**Found by** an independent, model-run test of splits.

**How it showed.** The update returned 200, but shards that had inherited a replica count of their own kept it, and were `healthy` with one replica.

**Cause.** The update cleared `replica_count_override` in the parent, and `copy_parameters` kept the shards of the child.

**Fix.** From cluster version 5, it copies that field too. Below, a logged command must keep its effect, so the coordinator answers 504 and asks for
a repetition after the split.

**Test.** `replication_factor_of_a_starting_split_applies_to_its_children`.
