# A rescored hit did not match the filter of its prefetch

An independent, model-run test of clients alternated a point between `public` and `private`, and rescored a prefetch with
the filter `public`. Of 1,000 queries, 19 to 33 returned the private payload.

**Cause.** Rescoring is a second read, which supplies the payload and the vectors. It was restricted only by id.

**Fix.** The second read requires each point to match the filter of a prefetch that returned it. That filter includes the
disjunction of the filters of the prefetch's own prefetches. Dropping every hit whose version changed would have omitted
points that match in both versions.

**Cost.** The prefetches' filters are sent and evaluated once more. Queries without such filters are unchanged.

**Test.** `testing/fault-tests/tests/prefetches.rs` holds the prefetch on a failpoint while it replaces the points.
