# The deletion of a collection returned `false` although it had taken effect

**Found by** reading, in an independent, model-run test of the core.

**Symptom.** A request deleted a collection, and answered `false`, which means that the collection did not exist.

**Cause.** After any error, a collection that had disappeared counted as deleted by a concurrent request. That included an unknown
outcome of the request's own command, as when its map arrives more than 10 s late.

**Fix.** An unknown outcome stays 504. No other handler of the node turns an error into a result in this way.

**Test.** `deletion_with_a_late_map_does_not_deny_its_effect`.

**Cost.** None.
