# A review of consensus, reads and old disks

## Problem

The stale quorum of [raft-core.md](raft-core.md) survived a model check and 50,000 random seeds. A model that had not
written the fixes therefore read the code for further schedules that violate G1, G2, G5 or G8.

It started from what the cutover model omits: the old-disk check, checkpoints, decisions without a joint
entry (`RecoverShard`), reads combined with restarts, a second input before a sync, and all driver code.

## Findings

Each test failed before its fix.

| Schedule | Fix | Test |
| --- | --- | --- |
| Three of six replicas are lost. `recover shard` names the best survivor as its source, but keeps all three as voters. The two lagging ones elect a leader. Acknowledged writes disappear although a survivor has applied them, and nothing compares its committed entries with the leader's. | The best log stays with at most one voter, whose log ends in the same term and so is a prefix. | `lagging_survivors_cannot_outvote_the_most_up_to_date_one` |
| A restored point has version V from its former log. A deletion by a large filter reads it. A write at index V of the new log makes it stop matching. The deletion sees the same version, and removes it. | The entry also has the log index of the read. A version between that index and the entry's own is checked with the filter. | `deletion_by_filter_keeps_a_point_that_changes_to_its_restored_version` |
| ABC changes to ABD. C leads, and B acknowledges a write. B returns with an old disk and knows the completion, so it asks only A and D. Then D acknowledges, and C commits a write without which A and B can elect. A forgotten vote elects C in the same way. | Unless a leader reports that its configuration has committed, the voters enter a term 1,000 higher and report again. | `departing_leader_commits_nothing_with_a_forgotten_acknowledgement`, `departing_candidate_is_not_elected_by_a_forgotten_vote` |
| Two of five metadata voters start without their volumes, and their joins are refused. A third has an old disk. It stops waiting for both, and commits with the two lagging voters, although the first two return with longer logs. | A refused request counts only while it is the only one. | `refused_joins_of_two_metadata_voters_do_not_end_the_wait_of_a_third` |
| The metadata voters ABC change to BCD while C is down. B returns with an old disk and an old map. A's node reports its deleted log as empty, so B and C elect a leader. | A node reports no stored log for a replica that may be retired. | `deleted_log_of_a_retired_metadata_voter_is_no_report` |
| A forced removal fails with 503 for lack of a quorum. A passive metadata replica has heard it, then continues because its own disk is current, and removes the node after its return. The promise check found this one. | Only a replica whose disk may be old relies on the request. The failure is reported as an unknown outcome. | `failed_forced_removal_is_not_completed_by_a_voter_with_a_current_disk` |

Two survivors are not enough for the first fix. One can have applied an entry of term 2 that committed in
term 4, while the other ends in an uncommitted entry of term 3, and wins. This case is by reading.

The third schedule needs C to miss B's restart, and A and D to lack B's last log position. Its options:

| Option | Result |
| --- | --- |
| B also waits for C until the transfer is retired. | C is usually dead, so a reboot of two voters would need an operator. Not built. |
| A departing leader counts a response only once its sender has repeated it. | Adds a round trip to each write during a cutover, and does not cover votes. Not built. |
| The voters enter the next term. | Ends C's leadership, but C can have B's vote in that term or a later one. Not built. |
| The voters skip 1,000 terms. | Chosen. C gets further ahead only by winning 1,000 pre-votes in a row whose vote requests reach no reporter. It costs one round trip, and an election if a leader exists and has an uncommitted entry. |

The first draft discarded the reports of the first round. That also discarded the newest configuration, so
waivers could have applied to the old disk's voters. The reports now stay, and only stop counting.

## Schedules without a finding

These are arguments from the code, not tests.

### Decisions and elections

| Schedule | Why it is safe |
| --- | --- |
| A deposed leader appends the final entry, and replicates it to new voters that are still in its term. | They are a minority, and the others have a log that ends in a later term. |
| That leader receives the steps or the decision of the next transfer. | A step needs a committed configuration. A decision needs acknowledgements of its own final entry. |
| A replica knows only the decision of an earlier transfer. | Each majority of those voters has a member with the next joint entry. |
| A restart forgets the decision. | The logged configuration needs at least the quorum of its own level. |
| `TimeoutNow` starts a campaign without testing that the term is durable, so a crash might lose two terms. | It follows a durable acknowledgement of an entry of that term, which is written after the term. |
| A candidate crashes several times in one campaign. | Each start derives the stale term from the same durable one. |
| A follower acknowledges before its term is durable. | Only an entry of the leader's term commits, and the term precedes it in the WAL. |
| A truncation overtakes a pending write. | It lowers the index that each pending write confirms. |
| A checkpoint replaces a longer or divergent log. | The log is reset only if it lacks the checkpoint's id, and then has no later committed entry. The checkpoint's term rejects leaders that lack it. |
| A group restarts within a process with unsynced writes. | It waits for the WAL, and keeps its vote floor. |
| A completion races with an abort, also in the metadata group's own log. | The map accepts one event. A completion is requested only from an applied joint entry. |
| A node crashes between deleting a replica's files and its log, and starts from an older cached map. | The log or the deletion version keeps it from becoming a founder again. |

### Reads

| Schedule | Why it is safe |
| --- | --- |
| A follower knows a decision that its leader does not. | Its own term is observed after the decision, and so is the leader's answer unless the follower has committed the joint entry. |
| A removed replica that missed several transfers reads without a leader. | Each majority of its voters has the first joint entry, which counts as data. A deleted replica confirms nothing. |
| An answer precedes a change of the asker's committed configuration. | A write beyond the asker's commit index was committed under that configuration or after its next joint entry. |
| A follower is asked in place of the leader. | That only selects the peer; the same rule confirms the read. |
| A voter restarts or truncates its log, and then answers. | Its last data index remains an upper bound. |
| A replica is reinstalled during a read. | The new slot ignores earlier tickets, and the read waits on the handle whose view it loads. |

### Old disks

| Schedule | Why it is safe |
| --- | --- |
| A disk copy has a fence, but lacks an earlier vote or entry. | The fence is enforced before it is written, and the WAL keeps that order. |
| A copy predates a recorded fence, and its process acknowledges to the excluded voter. | Without a matching boot record, a replica acknowledges nothing until its own fence command has committed. |
| A copy has a fence that was released or widened since. | Only the map's version of the fence is evidence, and the map changes before the replica acts. |
| A fence command of an earlier process commits late. | It names the record's version, which the later process has replaced. |
| The recipient commits with a fenced acknowledgement and the excluded voter's, and crashes before its own sync. | A fenced acknowledgement limits the commit to the leader's durable index. |
| A fenced leader sends entries to a learner that becomes a voter. | The joint entry reaches it only as a recipient, and earlier entries need the old voters. |
| A metadata recovery loses a release. | It clears all fences. |
| A copy from a witnessed stop starts twice. | The witness has heard the first start, or has restarted and confirms nothing. |
| The cluster version is 1. | No fence and no stored log is sent, so these replicas wait. A linearizable read proves that no fence exists. |
| A decision lowers the vote floor to the earlier reports of the new voters. | Either one of them had the joint entry when it reported, or a majority got it without the restarted replica. |

These schedules remain, by reading. Each needs an old disk and a second loss or an operator's assertion:

- A sole voter rolls back past its joint entry while the target is unreachable.
- An empty node asks to replace one of three metadata voters, and stops before the join commits. An old
  metadata disk has meanwhile continued without that voter.
- A process with `--assume-current-disk` acknowledges before it has released a recorded fence, and its
  disk is then rolled back.

### Founders and upgrades

| Schedule | Why it is safe |
| --- | --- |
| Two nodes that list each other have `--bootstrap` or `init`. | The lower token has precedence, and `init` yields to any other candidate. |
| A second founder accepts a change while it abandons its cluster. | The map is frozen under the lock that receives changes, and a change is acknowledged only from that map. |
| A second founder at cluster version 2 joins a cluster at version 1. | The process is executed again, and ignores the cached map of another cluster. |
| A node of release 0.1.0 joins while the version rises. | The later of the two commands is rejected. |
| A metadata recovery loses the command that raised the version. | Every data directory already refuses release 0.1.0, and the new leader raises it again. |

### Writes in steps

| Schedule | Why it is safe |
| --- | --- |
| A background job publishes or checkpoints between two steps. | Nothing is published during a partial write, and a checkpoint of indexes alone requires that no write has begun. |
| An index is dropped, built or converted while a step updates the indexes outside the lock. | Only a drop needs no permit, and the step replaces only indexes that still exist. |
| A write leaves an indexed key unchanged in a row of the old index format. | The row stays marked, and its conversion reads the same value. |
| An entry of release 0.1.0 repeats an id, fails in several points, or deletes and recreates a point. | Both releases take the last upsert and the first failure in request order, and change points in id order. |
| The second evaluation of a large write sees its own earlier steps. | A point is in one step, and its effect depends on no other point. |
