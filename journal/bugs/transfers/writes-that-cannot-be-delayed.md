# A rebuild never ended beside more writes than its leader could delay

**Found by** reading the limit of [the previous fix](moves-and-many-writers.md), and then shown in the simulator.

**Cause.** A leader delays writes of at most 1/128 of its memory, and let further ones pass. Enough writers therefore kept any rate.

**Fix.** During a rebuild or a repair, the leader refuses those writes. The coordinator retries them as after any overload, and then
returns 429. The shard's write rate is now at most the larger of its limit and the delayed bytes divided by the longest delay.
Both fall until the copy converges, starting from half of the copy's rate. A move still lets the writes pass, and is aborted instead.

**Rejected.** Exempting a rebuild from the throttle, up to twice its shard's write rate. An operator sets the throttle to protect reads, and
writers could then override it. It would also not help where the disk is the limit.

**A failure on the way.** A retried write failed with an unknown outcome after 92 s. The longest delay had quadrupled since its first
attempt, and the coordinator had computed its timeout only once. Each attempt now computes its own.

**Test.** `rebuild_beside_more_writes_than_its_leader_can_delay_ends`.

**Cost.** A new refusal in cluster version 4. The other shards of a refused request may have applied their parts.
