# Writes outpaced a move, or a rebuild beside many writers

**Found by** reading [the first fix](rebuild-outrun-by-writes.md), and then shown in the simulator.

**How it showed.** A copy at 5 kB/s ran beside 800 overwrites per second. Neither a move beside 8 writers nor a rebuild beside 64
had ended after 1,800 s.

**Cause.** Moves requested no write limit. A write waited for at most 16 s, so N writers still sent N batches in that time.

**Fix.** Every transfer requests the limit. The longest delay quadruples with each halving of the rate, up to eight times, so many
clients that wait for their responses are slowed. The coordinator extends its timeouts by that delay. A delayed write is
released when the limit ends or its leader changes.

A move protects no data, so it must not stop a shard's writes. It delays a write by at most 8 s, and is aborted if four halvings do
not suffice. A drain or a rebalance then retries it after the usual backoff.

**Tests.** `rebuild_beside_many_writers_ends_and_no_write_fails` and `move_that_is_slower_than_the_writes_ends_and_no_write_fails`,
which both fail without the fix.

**Cost.** A move can now delay the upserts of its shard. During a rebuild, a delay can exceed a client's timeout or a node's shutdown
timeout, and delayed requests hold their memory and their permits.

**A regression.** An independent, model-run review ran a move beside 480 writers on nodes of 1 GiB. The delayed writes used up the
coordinator's memory budget, and upserts to another collection got 429. A leader now delays at most 1/128 of its memory, and lets
further writes pass (`delayed_writes_are_bounded_in_size_and_number`, which counts 2,000 delayed writes instead of 64 without the bound).
The bound is per leader, so a coordinator that serves many
limited shards can still fill its budget.

**Limit.** Writers that exceed this bound can still keep a rebuild from ending. With finite memory and arrivals above the copy's rate,
only a refusal could end it, which [a later fix](writes-that-cannot-be-delayed.md) added.
