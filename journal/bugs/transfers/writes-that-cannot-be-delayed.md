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

## Refusals after other shards had applied their parts

**How it showed.** In that test, 541 of 2,004 requests got 429 only from the leader, after at least 10 s of retries. A request to several shards has by then applied its other parts.

**Cause.** New requests competed with the retries for the leader's room.

**Fix.** For 2 s after a leader's refusal, the coordinator refuses new requests to that shard as a whole. The test now limits the leader's final refusals to 1% of the successes, and had none.

**Cost.** Clients get 429 at once instead of waiting: 17,015 times, with a retry every 3 s. In that one run, 3.1 instead of 3.5 requests succeeded per second, and the rebuild took 574 instead of 413 s.

**What remains.** A copy that is slower than its shard's writes can end only if they slow down, so the delays, the refusals and the abort of a move stay. A burst that reaches the leader before its
first refusal can still fail in part. Ruling that out needs a reservation on all shards before any applies, which was not built.
