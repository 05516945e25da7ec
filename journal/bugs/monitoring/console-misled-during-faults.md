# The console misled during faults

**Found by** an independent, model-run test in a browser.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After two restarts, one node said "None of 0 requests failed", and another 787. | A node fetched only each peer's own samples, and those ended with their process. | It also fetches each peer's sums once, and shows the larger count of each interval. That needs 0.5.0 on the peer. | `test_restarted_node_shows_its_earlier_requests` |
| A rebuild of small shards had "no progress seen yet", or 27 minutes for 100 s. | The rate covered only transfers in two successive overviews, and included the rebuild delay. | It follows the remaining bytes, from their first decrease. | `test_time_left_counts_short_transfers_but_no_delay` |
| A copied command targeted the default address. | Only `status` added `--url`. | The console adds its origin. | `test_states_agree_with_the_commands` |
| A JWT for one collection caused endless retries. | Only 401 showed the form. | So does 403. | `test_token_for_one_collection_is_refused` |
| A stalled split was invisible, and its cancellation read "has ended". | The console ignored `splits`, and an event only saw that the split was gone. | It shows the state, and the event has the reason. | `test_dead_node_of_three_stalls_a_split` |
| The loss of one of three nodes showed a countdown to nothing. | The planner reports no problem before the delay ends. | The console says that no node can take the replicas. | The same |
| A rebuild of 228 shards displaced its cause from the events. | One list of 500. | Transfers displace none of the last 250 other events. | `transfers_do_not_displace_their_cause`, a unit test |

**What remains.** A restarted node does not fetch the events of bulk deletions from before its start, unless their coordinator still runs. A cancelled transfer counts as progress for 30 s.
