# Peer connections that stalled while heartbeats passed

Found by two independent, model-run tests of release 0.2.0: of consensus, and of suspected bugs.

**Symptom.** A firewall forgot the idle peer connections, or one link dropped packets above 1,400 bytes. Requests through the
affected nodes timed out for as long as they were observed, while `status` said `Healthy`.

**Cause.** Each traffic class has its own connection, and only the control connection carries heartbeats, which are small.

**Fix.** Peer sockets have `TCP_USER_TIMEOUT` and keepalive probes. A connection that times out or is reset makes its route
suspect. Link probes and their replies carry 4 kB of padding, which every release ignores, so a link with a wrong MTU stays relayed.

A probe on each connection was the alternative. It would also see through a proxy that acknowledges data without forwarding it,
which the fix does not. But its reply waits behind throttled chunks and low-priority threads, so it would close working connections.

**Test.** `connection_fails_if_its_packets_are_dropped`. The change of route is tested only by the reproduction, because the
simulated network has no packets.

**Cost.** One keepalive packet every 3 s on an idle connection. The kernel also counts a full receive window as a stall, so
connections with files get 30 s instead of 5 s.
