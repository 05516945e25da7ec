# A client without a key ended a node, stalled it or locked others out

**Found by** independent, model-run tests of extreme requests and of suspected faults.

| Trigger | Effect | Cause |
| --- | --- | --- |
| 20 connections with 16,000 health watches each | A node of 2 GiB was killed | Public routes skipped every limit |
| 4,500 connections with 400 kB of unfinished headers | The same | hyper's default buffer, outside every budget |
| 32 clients with gzip bodies | The median search took 400 ms instead of 1 | A refusal discarded the inflated body |
| 10,400 idle connections | 429 for clients with the key | A connection took its permit before any key, and kept it |
| 3,500 TLS handshakes per second on the peer port | False failure detections | They ran on the thread of the heartbeats |

The common cause is that work before authentication had at most a limit per connection.

**Fix.** A connection is anonymous until a request has a valid key. `docs/security.md` lists the limits that then apply.

- A limit closes the connection that is oldest, or that has the most requests. Refusing the newest request instead would let
  one client fail every health probe.
- Counting requests is not enough for HTTP/2. `h2` parses all available frames before it reports a request, and reads on while its
  responses queue. An anonymous connection therefore reads 4 KiB per turn, and nothing while its output is blocked. That also bounds
  bursts of resets, so `h2`'s own limits stay raised for clients with a key, whose expired calls need that ([request-isolation.md](../../decisions/request-isolation.md)).
- Anonymous connections take turns on a quarter of the threads.
- The peer port accepts and authenticates on a thread of its own. The first version left the listening socket registered with
  the thread of the heartbeats, which the test that blocks that thread showed.

**Not built.** A byte rate per anonymous connection would delay the 401 of a large request with a wrong key by minutes. Low-priority
threads would fail liveness probes on a busy node.

**Cost.** One more thread, a second hash of the key per request, and fewer threads for the TLS handshakes of a server with keys.
HTTP/1 reads at most 64 KiB at a time. No format changed.

**Tests.** The five in `api/tests/protocol/anonymous_clients.rs`, `oldest_unfinished_handshakes_are_closed_before_their_timeout` and
`tls_handshake_does_not_use_the_thread_of_heartbeats` fail without the fix. The limits on reads and on threads have no test of their own.

## What an independent check found

The memory limit closed the oldest anonymous connection at once. An event loop opens all its connections before it sends the first key, so a
node of 1 GiB closed 325 of 1,000 legitimate ones. At that limit the listener now waits until the oldest has had a second
(`young_connections_are_not_closed_at_the_memory_limit`).
