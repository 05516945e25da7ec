# A replay applied archived entries without validation

**Found by** a review of the promises. With a valid checksum, an archived payload that was no JSON was applied, and only the validation after the
replay refused it. `Payload::parse_object` panics on such a payload, but the test did not reach that: without the fix it fails with the later error.

**Cause.** A replay treated an entry of the store like one of a peer, and validated only the resulting points.

**Fix.** `prepare_imported_write` checks payloads, vectors, paths and filters first, and drops encodings that fit no local codebook. Sizes
are not checked, because a changed limit would make an old archive unrestorable.

**Nesting.** postcard has no limit on recursion, so an entry of one repeated byte overflowed the stack of its decoder, before any validation. The four fields through which a write or a
filter contains itself now count their depth in a thread-local, and fail beyond 256 levels. The first limit was 64, since a request reaches 32. An independent, model-run test then got 500 for a legal
chain of 33 prefetches, each of which adds levels (`backups/prefetch_chain_exceeds_nesting_limit`). The limit applies to the messages of peers too.
A deserializer that wraps postcard's would need no attribute on new recursive types, but has to forward every method of serde, for each component of each vector. It was not built.

**Cost.** Each archived payload is parsed once more. Archives are not signed, so a writer of the store can still replace points. A segment is read and decoded whole, so a
huge one can still exhaust the memory. A bound by the worst ratio of decoded to encoded bytes would refuse valid large writes on small nodes.

**Tests.** `invalid_archived_write_fails_the_restore_and_no_node` and `deeply_nested_archived_write_fails_the_restore_and_no_node`.
