# Idle connections ended a node far below `max_connections`

**Found by** an independent, model-run test. A model-run review of the kernel's documentation found the socket buffers.

**Symptom.** Each client sent one request of 128 kB and kept its connection. The kernel killed a node of 512 MiB at about 3,290 connections.

**Cause.** hyper keeps its grown read buffer, 150 kB per connection, and only anonymous connections were charged. Under cgroup v2, a client that
stops reading could also keep 4 MiB in its socket, which the node neither charged nor measured.

**Fix.** A connection owns a charge of 16, 64 or 192 KiB, by its largest read. Beyond the limit, an HTTP/1 response carries `Connection: close`,
which races with no request. Connections that have been idle for 1 s are closed, oldest first, so that active ones can stay open. At 1.5 times the limit,
reads and writes get 429. The same node stays under 80 MiB with 7,000 clients, and refuses none.

Client sockets have a `TCP_NOTSENT_LOWAT` of 64 KiB. The measurement subtracts `sock`, `kernel_stack`, `pagetables` and `slab_unreclaimable` from a limit of version 2.

Deriving `max_connections` from the memory was rejected, because idle connections would then refuse new clients. Smaller reads would keep the buffer
small, but cost four times the system calls for every large body.

**Cost.** One uncontended lock and one clock read per socket read. 10,000 connections that have all sent large requests stay open only from 15 GiB on.
The close of an idle connection can race with its client's next request, as that of `header_timeout` does.

**Tests.** `idle_connections_stay_within_their_memory`, `requests_are_refused_while_active_connections_exceed_their_memory` and
`socket_buffers_and_kernel_memory_count_in_version_2`. The test machine has only cgroup v1, so no kill by socket buffers was reproduced.
