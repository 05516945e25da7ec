# Collection metadata rounded large integers

An independent, model-run test of clients stored 9223372036854788153 in a collection's `metadata` through REST, and read
back 9.223372036854788e+18.

**Cause.** REST converted the metadata to protobuf values and back. Those have no unsigned integers.

**Fix.** Metadata stays JSON between REST and the shard map, and only gRPC converts it. A gRPC client still reads such a
number as a double, but its updates of other keys keep it. The stored form is unchanged. Numbers that were already
rounded must be stored again.

**Test.** `test_metadata_keeps_unsigned_integers` in `tests/python/test_collections.py`.
