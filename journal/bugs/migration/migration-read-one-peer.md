# `migrate` verified what one peer of Qdrant showed

**Found by** model-run reviews: a point on a minority of the replicas was a documented limit, and a test of the
operator's tools saw once that `--verify` accepted an integer of 2^64 - 1 that a peer had rounded.

**Cause.** Qdrant merges the answers of its replicas to their intersection, minimum or median, never to their union or
maximum. Its peers also exchange integers from 2^63 as floats.

**Fix.** `--source-peer-url` names the other peers, each of which reads its own replicas. Their counts join the check for
lagging replicas, and a point with a float from 2^63 to 2^64 is read through each. Without a needed URL, `--verify`
fails, and such a point is incompatible.

| Rejected by reasoning | Why |
| --- | --- |
| Detecting the extra id by a short page with `consistency=all` | It misses an id after the last common one, and other shards fill the page. |
| Deriving the REST addresses from the peer addresses | It would send the key to a guessed port. |

**Tests.** `migration/source_peers.rs`. In one trial with three Qdrant 1.18.3 peers, two replicas were rolled back by one
point. Release 0.2.0 reported "equal"; the new code failed with and without the URLs, and passed after the repair. Two integers
that were exact on only one peer arrived exact.

**Cost.** A source with three replicas cannot be verified unless each peer is reachable.
