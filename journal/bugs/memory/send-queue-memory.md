# The send queues to slow peers were in no share

**Found by** an independent, model-run review of the code. No kill was seen on a real node.

**Cause.** Each connection could queue 256 MiB. Raft's window is 4 MiB and one entry per group and follower, so its sum grows with the shards. The frames of
cancelled calls, and all responses, outlast the memory of their requests.

**Fix.** A queued frame owns a charge of `MemoryConsumer::SendQueues`. While that consumer exceeds its limit, each queue of over 1 MiB is congested, and its producers wait:

- A leader sends that peer one message per group at a time. An entry above 128 KiB goes through the peer's [budget for stored entries](catch-up-memory.md).
- A large call keeps its frame until there is room, so its cancellation frees it.
- The node reads no further request from that connection.

A lower limit per queue was rejected. A refused message closes its connection, so a large entry to a follower that the quorum needs would be repeated forever.
Control connections are exempt, because their delay means a failover.

**Cost.** No request is refused. A congested follower catches up more slowly, and the cancellations of its calls arrive later. A queued frame takes six more atomic operations.

**Not fixed.** A large entry is copied at once for every follower whose queue is empty. The copies are charged, but nothing waits for them.
Frames that share the entry's bytes would end that.

**Tests.** `follower_on_a_slow_link_fills_no_more_than_the_memory_of_the_send_queues` and
`cancelled_calls_on_a_slow_link_fill_no_more_than_the_memory_of_the_send_queues`.
