# An entry larger than a peer message

Found by an independent, model-run stress test of release 0.2.0.

**Symptom.** An upsert of 11 MB in `batch` form, with 64 long vector names, became an entry of 559 MB, because an entry repeats
each name per point. Sent to the shard's leader, it was appended, and every attempt to replicate it closed the connection that
all groups share. The shard committed nothing until that leader was killed.

**Cause.** Only the transport checked the size, and a local proposal does not pass through it.

**Fix.** Planning measures each entry, with the vector codes that the coordinator adds, and refuses the request with 422 above
256 MiB, before any shard applies a part. That is half of a peer message, which leaves room for the entries that an append
carries beside it. The entries of a write by filter were already bounded. The report also suggested a check in the leader. A
remote proposal has passed the transport's limit, and its refusal would need a new variant in a released message, so there is none.

**Test.** `entry_beyond_the_size_limit_is_refused`.

**Cost.** One more pass over each planned entry, not measured by itself. Entries of 256 to 512 MiB, which could commit, are refused.
