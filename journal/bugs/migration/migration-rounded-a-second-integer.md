# `migrate` rounded an integer that a replica held exactly

**Found by** an independent, model-run check of [this fix](migration-of-rounded-replicas.md), whose regression it was.

**Symptom.** Two integers from 2^63 were set in one point through different peers of Qdrant. The copy had one of them as a float, and
`--verify` exited with 0.

**Cause.** `migrate` took the whole payload of the replica with the fewest floats, but each replica had rounded another field.

**Fix.** The payloads are merged value by value, by the function that also compares them. No attempt failed, and no request is added.

**Test.** `each_integer_is_copied_from_the_replica_that_has_it`.
