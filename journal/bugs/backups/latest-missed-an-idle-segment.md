# `latest` from a running cluster's directory store restored an old state

**Found by** an independent, model-run test. With 2 ms per `stat`, one of 37 restores in a second cluster got 200 with a state that was 29
to 107 s old.

**Cause.** An idle shard replaces its last segment every 4 s, and one listing of a directory can miss both. The window then ended at that
shard's last write.

**Fix.** A chain's last 15 s are listed again until a listing shows the chain's end, or two show nothing new. `latest` is also refused if
one shard ends over 10 s before another, which covers a shard without a quorum too. The running cluster takes the end from its cursors.
Keeping a second idle segment was rejected by reasoning: a listing of over 8 s misses both.

**Cost.** Two to four short listings for each chain that does not end with an idle segment.

**Tests.** `listing_that_misses_an_idle_segment_shortens_no_window` and `latest_from_the_store_alone_is_refused_if_one_shard_ends_early`.
