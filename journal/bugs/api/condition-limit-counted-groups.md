# `filter_max_conditions` counted groups

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** At a migrated limit of 4, two `should` groups of two conditions got `Limit exceeded 6 > 4`. Qdrant accepts them.

**Cause.** Each group and each `nested` counted as a condition, also the groups that the decoder builds for several tests of one key.

**Fix.** Only leaves count. A `should` of different kinds of test on one key counts once, because that is the decoder's form. A client that writes that
form itself is charged less than by Qdrant, so nothing that Qdrant accepts is refused for it.

**Test.** `test_groups_are_no_conditions`, which fails with release 0.4.0.

**Cost.** None.
