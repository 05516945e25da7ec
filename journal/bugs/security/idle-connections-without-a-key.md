# Idle connections delayed all new ones

Found by an independent, model-run test of the fix in [clients-without-a-key.md](clients-without-a-key.md), which caused it.

**Symptom.** With 3,500 connections that sent nothing, each new connection to a node of 1 GiB waited for seconds, health probes too.

**Cause.** Each accepted connection was charged 192 KiB of buffers at once. At the limit, the listener accepted only as fast as
connections became old enough to be closed.

**Fix.** A connection is charged, and gets its buffers, when its first byte arrives. The first attempt waited for `readable()`, and
the reproduction still failed; it passes with `peek()`, which reports only real data. Connections that each send a few bytes can still
delay new ones, as `docs/security.md` says of floods.

**Test.** `young_connections_are_not_closed_at_the_memory_limit` covers the accounting, and the reproduction the sockets.

**Cost.** One system call per connection on a server with keys.
