# Training, distributing and replacing codebooks

## Problem

All shards of a collection share one codebook, but a collection starts empty, grows and drifts. Some
node must train a codebook, every coordinator and replica needs it, and replacing it must not stop
searches or writes. The options below were compared by reasoning, not built.

## Who trains

| Option | Consequence |
| --- | --- |
| The metadata leader | All collections train on the node whose latency matters for G4. |
| A trainer named in the map, with a lease | Needs commands for assignment, expiry and failure. |
| **The leader of the collection's first shard** | Failover comes from Raft. Two trainers can overlap after one, so `SetCodebook` names the hash that it replaces and only one succeeds. |

The trainer polls the collection's statistics every 0.25 to 4 s. A local estimate, shard size times
shard count, would need no messages. It was rejected because the collection's `yellow` status uses the
exact count: near a threshold the two would disagree, and the status would never become `green`.

## Whether a codebook must be durable

Copying the file to a majority before publishing its hash would add a protocol. Instead a codebook is
derived data. A replica without it scans the affected vectors exactly, a coordinator without it sends
vectors unencoded, and a trainer that cannot fetch it for 30 s trains another.

## Where vectors are encoded

The coordinator encodes each vector and the encoding travels in the log entry. Encoding on the
replicas would cost three times the CPU, inside the apply loop. After a retraining each replica
re-encodes its own vectors, because sending that through the log would rewrite every point. A new
training waits until reindexing has ended, which normally keeps two versions live at most.

## Drift and the recall estimate

Release 0.1.0 checked every minute whether the distortion had risen. Vectors that contract have a lower
distortion, or the same one, and yet all get the same codes. Drift now also means half the trained
distortion, or 5% of the sample in clusters that are much tighter than their distance from a centroid.
The sample's total variance was the first such test, but by calculation it misses a contraction of only some vectors.

Checks follow the first shard's count of written vectors, so an idle collection costs nothing, and a
replaced one is retrained after seconds.

| Source of `estimated_recall` | Consequence |
| --- | --- |
| The training sample | It stayed at 0.999 while recall was 0.006. Its 8 bits also hide small distances. |
| A new small sample, indexed separately | It would be scanned entirely, so it would not test the probing. |
| Exact searches | Each reads all vectors. |
| **Real searches, compared with exact ones up to 10,000 vectors, and with effort 800 above** | It cannot see an error that both efforts share. |

The trainer keeps the result in memory, and other nodes ask for it. In the shard map it would cost a
version per minute and collection. Two results below 0.91 cause a training, but no further one until
recall has reached 0.95 again.

## Text indexes

A tokenizer changes the result of `match.text`, so replicas must agree on it when they recheck a
logged filter. The first plan was a schema entry in each shard's log. The coordinator now copies the
tokenizer into the filter, which makes the entry self-contained. A change of tokenizer raises the
shards' minimum map version, as a rebind does, so no coordinator keeps using the old one.
