# `status` kept proposing a pending removal first

**Found by** an independent, model-run test on real processes.

**How it showed.** Six nodes lost power, and two metadata voters never returned. The runbook runs the first command, which stayed the same removal after its 504. 3 of 3 runs.

**Cause.** Only voters learn of a pending removal, and stop reporting that wait. A node without a vote kept reporting it, and waits were sorted by peer id.

**Fix.** The peers for which a voter waits come first, because no removal commits before those waits end. It needs no message, so it also works beside earlier releases.

**Test.** `first_command_is_not_the_removal_that_the_voters_have_accepted`.

## The shard replicas of a voter

**Found by** seeds 5143 and 5259 of 600, with a simulated operator who runs only the first command, and fails if it is refused or repeated. One who chooses at random ends these outages by chance.

**Cause.** A node reports the waits of all its replicas together. A voter whose process had only restarted needed no announcement, so it never recorded the pending removal.
Its shard replicas kept waiting for that node, which counted as the wait of a voter, and stayed first if the node had the lower id.

**Fix.** `status` asks the waiting nodes for the waits of their metadata replicas alone, and lists those first. The earlier order remains for voters of earlier releases.

**Rejected by reasoning.** Listing lost voters first fails when a metadata replica waits for half of the nodes to accept its WAL position, and when only a log has the current voters.

**Test.** `first_command_removes_the_peer_for_which_the_metadata_group_waits`.

**Cost.** The request `cluster.fetch_metadata_waits`, from protocol version 5, and only while a node waits. It changes no wait.
