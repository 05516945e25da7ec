# A removal accepted the verification of an abandoned request

**Found by** an independent, model-run test of verified removals.

**How it showed.** A forced removal got 503 while replicas verified their files, and the node returned. After its next death, a removal succeeded at
once beside two damaged replicas, and a point was lost.

**Cause.** The start time of the first request stayed set, and any verification since then counted for 24 hours.

**Fix.** The time is reset if the unreachable node has responded since. An expiry after a minute without a request was rejected: an operator who
repeats the request by hand would never see a long verification end. While the node stays down, a verification still counts for 24 hours.

**Test.** `verification_does_not_count_after_the_node_has_returned`.
