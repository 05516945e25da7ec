# A conditional vector update of a missing point succeeded

An independent, model-run comparison with Qdrant updated the vector of an unknown id with an `update_filter`. It got 200,
where Qdrant returns 404. A client whose update overtook the insertion had no error on which to retry.

**Cause.** The log entry skips a point that does not match, and treats an unknown id alike. The coordinator required ids
only for updates without a filter.

**Fix.** The coordinator reads the ids of every conditional vector update first, also if it is a single entry. The entry
keeps its effect, so this works beside earlier releases. A point that is deleted after that read is skipped, as if the
update had preceded the deletion.

**Cost.** One more read per such request. Clients that relied on the skip now get 404.

**Test.** `test_conditional_update_of_missing_point` in `tests/python/test_statuses.py`.
