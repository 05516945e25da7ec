# Reads pass a long write

## Problem

A read waited for every committed entry, because another replica might have applied it and answered. One write with tens of MB of indexed text therefore stopped all searches
of its collection, which got 503 after 60 s ([reads-behind-a-long-write.md](../bugs/search/reads-behind-a-long-write.md)).

## Options

| Option | Assessment |
| --- | --- |
| Split the write into several entries | Ends its atomicity per shard. |
| Serve the old view while the write is unacknowledged | Satisfies G2 as worded, but a read on a slow replica would miss what an earlier read on a fast one has shown. |
| The leader answers barriers with its applied index | Followers must then not publish before it, and reads without the leader would bypass that. Both need to know which entries are long. |
| Two commands, prepare and publish | The state machine would hold two states, and checkpoints, archives and splits would have to store both. |
| **A marked entry stays invisible until any later entry with data commits** | Chosen. No command changes its effect, and the barrier's messages stay the same. |

## Design

A leader marks a write whose [estimate](../bugs/writes/small-writes-with-a-high-cost.md) is at least 100 ms, and four times that of its commit. Each replica applies such an entry alone, and withholds its view.
The leader delays further proposals, which could not be applied any earlier. Once it has applied the entry, it appends a release of one byte.

**Safety.** A client can see the write only after a later entry with data has committed. Every barrier that starts after that yields at least this entry's index, with or without the leader.
So a read whose index is that of the marked entry precedes all who see it, and may use the view before it. An empty entry cannot be the release, because the barrier without a leader ignores those.
Any other entry is one, so a transfer or an unaware new leader only makes reads wait as before. Snapshots, archives and cutovers keep the barrier that waits for all committed entries.

**Liveness.** Whichever leader has applied the entry appends the release. A replica that waits for it counts as applied, so it does not lag, and can replace a slower leader.

## What failed

The first version took no checkpoint while it waited. With half of all commands marked, seed 1,000,004 of the random simulation then never ended: one voter was lost, and the other
needed a checkpoint of the leader before it could acknowledge the release. A requested checkpoint is now taken, and records that its last entry is unreleased. A replica that starts from it serves no read until the release.

## Costs and limits

- A marked write takes a second commit, and its first one overlaps no other write of its shard. That matters most between distant nodes.
- It needs cluster version 5, and sufficient disk space on the leader.
- Other writes of the shard still wait for it, and so do reads if the estimate is far too low, or after a transfer has changed the shard's members meanwhile.

**Tests.** `reads_succeed_during_a_write_that_exceeds_their_timeout` fails without the mark. `long_write_becomes_visible_on_all_replicas_at_one_instant` and
`long_write_stays_atomic_through_the_restart_of_a_replica` fail if replicas do not wait for the release. `checkpoint_of_an_unreleased_write_is_taken_and_stays_invisible` covers the checkpoint.
A temporary build that marked half of all commands passed 480 seeds of the random simulation.
