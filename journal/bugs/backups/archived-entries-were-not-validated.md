# A replay applied archived entries without validation

**Found by** a review of the promises. With a valid checksum, an archived payload that was no JSON was applied, and only the validation after the
replay refused it. `Payload::parse_object` panics on such a payload, but the test did not reach that: without the fix it fails with the later error.

**Cause.** A replay treated an entry of the store like one of a peer, and validated only the resulting points.

**Fix.** `prepare_imported_write` checks payloads, vectors, paths and filters first, and drops encodings that fit no local codebook. Sizes
are not checked, because a changed limit would make an old archive unrestorable.

**Cost.** Each archived payload is parsed once more. The decoder has no limit on nesting, and archives are not signed, so a writer of the
store can still replace points or overflow a stack.

**Tests.** `invalid_archived_write_fails_the_restore_and_no_node`.
