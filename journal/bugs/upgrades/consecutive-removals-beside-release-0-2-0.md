# Consecutive forced removals do not end the wait of voters on release 0.2.0

**Found by** an independent, model-run test of recoveries, on five real nodes.

**How it showed.** During an upgrade, all nodes lost power and two never returned. One survivor was upgraded and two ran 0.2.0.
Both removals got 504, and the shard stayed unreadable. Nothing was lost.

**Cause.** A replica needs both waivers at once. Only the upgraded voter [kept the first removal valid](../membership/removal-of-two-dead-voters.md);
release 0.2.0 drops an announcement after 400 ms.

**Rejected attempt.** The upgraded voter repeated each pending removal to the voters of earlier releases. A review of that code, not a
test, rejected it. Release 0.2.0 keeps no durable record of a removal on which it has relied, so a crash can let the waived node return
with a longer log. The repetition would extend that exposure from one request to an unbounded time, also for a removal that the
map refuses. It would not help release 0.1.0, or a cluster without a waiting upgraded voter.

**Not fixed.** Upgrade the waiting voters first, or run the removals at the same time.

**Test.** `tests/known_issues/removals/consecutive_removals_beside_old_release.py`, an expected failure.
