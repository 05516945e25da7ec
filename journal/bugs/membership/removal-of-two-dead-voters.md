# Forced removals did not end the wait for two dead voters

**Found by** an independent, model-run test of consensus, on five real nodes.

**How it showed.** After a power loss, a rack with two metadata voters stayed down. Both proposed removals got 504 and changed nothing.

**Cause.** A replica needs all waivers at once, and an announcement expired 400 ms after its request.

**Fix.** A waiting voter keeps a forced removal valid while that node is unreachable and a majority of the voters is reachable.
The evidence is still the operator's request, so the fence model is unchanged.

**Tests.** `consecutive_removals_end_the_wait_for_two_voters`, `peer_that_returns_during_the_wait_is_not_removed`.

**Cost.** The first removal still gets 504. It takes effect later, also if the other voter returns instead.
