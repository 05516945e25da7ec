# The points that a node had missed ended it after its return

**Found by** an independent, model-run test.

**Symptom.** A node of 384 MiB was at the limit of its points, and was stopped. Its shards then accepted 1.8 million more. The kernel killed it
25 s after its return.

**Cause.** A leader forgot a report of full memory after 1 s. A returning voter applied every entry, and copied a checkpoint without a
reservation, because "a voter's node already had these points".

**Fix.** Keeping the report is not enough: a node at 90% of its limit has sent none, and a restarted leader has lost it. So there are three changes.

- A voter that was full counts as full while it is unreachable, and for 10 s after its return.
- A follower applies no insertion while `MemoryAccount::is_overfull` holds. It keeps logging and voting, and reports itself as lagging.
- A voter reserves what a checkpoint adds to its running replica, and retries until that fits.

A limit of 42/64 for the follower was rejected without a trial. A plain restart can load more than that, because it restores omitted index terms,
and the node would then never finish its own log. So the condition needs a measured shortage, or an estimate of 46/64.

The first version passed the script, but failed its variant, in which the node was at 80% of its limit. At a start, the small replicas were open first, and
applied their backlogs while the large ones were still loading and uncharged. The points reached 306 MiB, and the next two starts were killed. A replica that has
not caught up now also counts a high estimate of those that are being loaded. The variant then survived three starts, but with little margin: its points still reached
315 MiB, presumably through the indexing of vectors that were already applied, and 334 MiB were resident.

**Cost.** A full node that dies refuses inserts until it is replaced, as it did while it ran. A follower that waits cannot apply later deletions of the
same shard, and its log grows. It needs more memory, deletions in other collections, or its replacement. A leader never waits, because
the deletions that free memory would wait too. So a lagging replica that wins an election can still exceed the memory.

**Tests.** `full_voter_refuses_new_points_while_it_is_down`, `returning_voter_loads_missed_points_only_once_they_fit` and
`replica_counts_toward_the_points_while_it_is_loaded`.
