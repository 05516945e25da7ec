# Reads replaced a distant leader, and redirects failed a large write

**Found by** `large_entry_on_a_slow_link_commits_and_delays_no_other_group`, which was then weakened from 60 ms and 30 MiB to
20 ms and 60 MiB. It has its original values again.

**How it showed.** At a round trip above 50 ms, reads caused failovers. A write that needed several seconds per attempt
then ended with 503 or 504.

**Causes.**

- A follower suspected its leader when a read barrier had no answer for 50 ms, whatever the link's round trip.
- A redirect arrives only after the whole command has been sent. Two such attempts used up the 10 s of the retries.

**Fix.** The silence timeout is 50 ms plus five times the latest heartbeat's round trip. One would not suffice, because the first
barrier on a connection also waits for its handshakes. The timeouts of a proposal and of its retries grow by 1 s per MiB.

**Tests.** The restored test passed on the unfixed code, since its failure depends on the schedule. These two fail without the fix:
`reads_on_a_distant_link_replace_no_leader` and `large_write_on_a_slow_link_follows_several_redirects`.

**Wrong guess.** That an equal latency on all links shows the first cause. The leader's next probe then usually ends the pre-vote.
The followers must be closer to each other than to the leader.

**Cost.** Reads behind an uncommitted write replace a paused leader five round trips later, and at the latest when its heartbeats
fail. A large write to a shard that has a quorum but no leader fails later.

**Limits.** A sudden rise of the latency looks like a pause until the next heartbeat returns, so it can cause one failover. A peer
whose round trip exceeds 300 ms counts as down.
