# A lookup and its search resolved an alias differently

**Found by** independent, model-run tests of query answers and of clients.

**Symptom.** During alias swaps, a request with `lookup_from` or `with_lookup` searched one collection with the vector
of the other. A recommendation through an alias returned its own example if the lookup used the collection's name.

**Cause.** Each read of the request resolved its name again, and the exclusion compared names as written.

**Fix.** The request compares the bindings of all its names in the node's map before and after its reads, and is repeated
if one differs. A stale binding is detected too, since a shard's refusal makes the node wait for the newer map. A binding
includes the collection's minimum map version, so an alias that leaves and returns does not compare equal. The exclusion compares collection ids.

**Tests.** `request_with_a_lookup_is_repeated_after_a_rebind_between_its_reads` and
`test_lookup_through_an_alias_excludes_its_example`, which fail without the fix, and `alias_that_returns_to_its_collection_has_another_binding`.

**Cost.** A request with a lookup is copied once, and gets 503 after 16 repetitions. Below cluster version 3, any change
of the map repeats a lookup through an alias.
