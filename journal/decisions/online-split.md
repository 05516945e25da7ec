# Online split

## Problem

A collection could not outgrow its shard count, and its rebuilds only got longer. A split must keep G1 to G9, survive a crash at any step,
and pause writes for 10 ms or less, for shards whose checkpoint takes a minute to load.

Options were compared by reasoning unless a figure is given.

## The identity of a child

| Option | Assessment |
| --- | --- |
| Renumber the shards of the collection | `GlobalShardId` keys the shard table, proposals, reads, transfers, origins and snapshots. A delayed message for shard 1 of 2 would reach shard 1 of 4, so each would need an epoch. |
| Append new shard ids | The parent keeps its id and shrinks, with the same ambiguity. `compute_hash_range`, and so every stored snapshot, assumes ascending ranges. |
| A new collection id | Chosen. No id ever changes its range. The cutover is a change of what a name resolves to, which reads and writes already survive. |

Between the decision and the retirement, the map has both collections, and one of them has no name. It is otherwise ordinary, so
restrictions, recoveries and deletion apply to it unchanged. Commands that configure the hidden one are refused.

## The state of a child

| Option | Assessment |
| --- | --- |
| Stop the parent, then link and load its files | The pause is a checkpoint, a load and the deletion of half of the rows. |
| Fork the view at the cutover, and mask foreign rows | The issue's design. Every read path, count and index statistic needs the mask, and two stores would own unflushed buffers. |
| Replicate the parent's writes through the children's logs | A second write path, with its own failover and ordering. |
| Each node derives its children from its own parent | Chosen. |

A child links the files of a local checkpoint, and loads them. It then alternates between its part of the commands that the parent has
applied since, and the deletion of foreign points on a bulk thread. The two commute, so all replicas reach the same points and versions from
different checkpoints. It gets only the commands that the parent has accepted, so it needs no deduplication, fence or atomicity of its own.

It then [copies its records](../bugs/disk-space/splits-filled-the-disk.md) out of the linked files.

Nothing of this is trusted after a restart: the manifest is marked as provisional until the child's own group replaces it. The parent stays
until a majority of each child has done so. A restarted child therefore runs the same code again, or copies a peer if its parent is gone.

## Protocol

| Step | Condition | Effect |
| --- | --- | --- |
| `Begin` | | Allocates founders beside the parent's replicas. They follow its transfers, so no rebuild waits. |
| `Decide` | All founders have compacted their files and are ready, and the parent has no transfer | Irrevocable. The children start their groups and elect leaders, but apply and serve nothing. The parent gets no further transfer. |
| `Switch` | All children have leaders, or a majority of each for 2 s | The name and the aliases resolve to the child. |
| `ShardCommand::Split` | The parent's leader has seen the switch | The cutover. It raises the minimum map version, so no write follows. A child serves once its local parent has applied it. |
| `Retire` | A majority of each child is durable, for 10 s; for 60 s unless all are | The parent is deleted. |

The first draft had no `Switch`. A child would then have stored the map and its origin, and held an election, within the pause: five
rounds of fsync, and an election timeout if a peer started late. With the two steps, the pause is the delivery of a map and one commit.

A metadata recovery cancels an undecided split and switches a decided one. A child's log is created only after the decision is durable on
its node, so no survivor has writes in a child that the recovered map cancels.

## Retries

The issue lets children inherit the deduplication table. They do not. One request id would have to cover several children with different
parts of a command, and a restricted batch is a different command. Instead a coordinator keeps asking the parent, which answers from its
table or with `StaleMap`. Only then does it plan the remainder for the children. That is why the parent stays for the 10 s of a retry.
A coordinator that is silent for longer returns 504, as after the deletion of a collection.

The remainder is found by planning the request again. Every shard has every step with a filter, so their count aligns both plans. A write by
filter keeps its cursor, and tests its pending matches again. A read restarts as a whole, also between the phases of a search.

## Model check

`crates/shard-map/tests/shard_map/split_model.rs` explores 107,650 states: three nodes that lose power at any time, two writes with any
map and with lost responses, and the production commands in any order. The logs are abstract. No state violates G1, G2 or G9, and the split can
end from each. It has no disk loss and no transfer; the random simulation has both.

| Omitted rule | Violation |
| --- | --- |
| A child waits for the cutover | G2 |
| A child first deletes its foreign points | G9 |
| The cutover refuses older maps | G2 |
| The feed of commands starts at the checkpoint | G2 |
| Provisional files are discarded | G2 |
| The retirement needs a durable majority | G1 |
| A write with an unknown outcome is not rerouted | G1 |

## Simulation

`catalog/splits.rs` has a power loss of one node, two of all nodes, and a dead leader at each step. Each of six planted bugs fails it: a cutover without its fence, an
early retirement, unrestricted writes, a skipped backlog, a child that keeps its leadership, and a batch that starts again. The last one first passed, because
repeating that batch gave the same points. The test now replaces the updated points in between.

Of the random seeds 100,000 to 101,599, eight failed for the first two defects below. After their fixes, the seeds 101,600 to 103,099 passed.
Seed 101,482 fails its last step for a limit of the checker: the simulated operator gives up after 40 commands, each of which recovers one shard, and the splits had left more.

## Defects and wrong guesses

- The decision first waited until no replica was on a draining node. In 6 of 400 seeds the drain had no target, and the split never ended.
- The switch first waited for pending vector names. A client that abandons an addition leaves one for good, which kept 2 of 1,200 seeds in the
  stage in which the parent is not rebuilt. The switch now cancels it, and nothing in the map delays a decided split.
- The disk reserve was checked between two writes of a child, although a write can itself wait for a flush. It is now watched concurrently. The failing
  test that led there had another cause: a simulated disk of 1 byte has no reserve.
- A child that waits for its cutover was reported as loading. That refuses the join of a replaced node, whose removal the parent may need for the
  cutover. It now has the condition of its parent. This was found by reading.
- A restarted child started its group only once its parent had caught up. After the loss of a majority, the parent waited for `recover metadata`, which waits for every
  group, so the cluster stayed down. An independent test on real processes found this; the simulated recovery had never restarted its survivor. That condition now delays only the decision.
- The hidden child first kept the parameters of the decision. A node that learns the cutover from the log before the switch from the map would
  have compared the store with those, and removed a new vector column. Every command now copies them.

## Measurements

These runs precede the compaction before the decision. Three nodes shared four CPUs, with a release build without LTO. No request failed, and recall was 0.99 or more.
The last column is relative to the higher p99 of the windows before and after the split.

| Shard | Runs | Searches/s | Until the cutover | Slowest write at the cutover | Slowest other write | Search p99 during the split |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 points of 384 dimensions, 3 replicas, under `nice -n -10` | 3 | 200 | 3.0 to 3.4 s | 9.2, 11.2 and 9.2 ms | 17 to 19 ms | 0.89 to 1.01 times |
| 330,000 points of 1,536 dimensions (2 GB), 1 replica | 1 | 50 | 22 s | 23 ms | 30 ms | 0.93 times |

They are from a machine with a load average of 60 to 100, on tmpfs, so the target of 10 ms is
not established: the slowest write at the cutover took 9.2 to 11.2 ms, and slower ones occurred elsewhere in each run. A first run without a raised priority gave 9.9 ms, and a
search p99 of 1.28 times from windows of under 300 searches, which misses the target of 1.2. The data directories of the 2 GB run peaked at 4.4 GiB.

[The manual](../../docs/splits.md#measurements) has a later run of 2 GB with three replicas, which compacts before the decision. It switched after 18 s, without an error or a wrong answer.
A run of the earlier code with 330,000 points and a release build switched after 9 s, and then began its compactions. It had no error, but was stopped 6 s later, when its data directories
had grown from 7.7 to 14 GB, the space that was set aside. The two differ in build and machine load, so they only suggest that the preparation takes twice as long.

Still to do: an idle machine with real disks. The design without `Switch` was not built, so its pause is an estimate.

## Waits that remain

None of these was changed. Each ends by itself or with the command that `status` names.

| Wait | Why it stays |
| --- | --- |
| The decision waits for an unreachable node | A decision by majorities would leave the parent with two replicas that cannot be rebuilt. The returning node would take the space and the memory of its children when no shortage can cancel the split. |
| After a restart of most nodes early in `finishing`, the children are derived again before they serve | Their provisional files lack the parent's last writes, and name no log index from which to continue. The window ends with the first checkpoint after the cutover. |
| A decided parent is not rebuilt | Its children are. A new replica of the parent would have no child to serve. |

A report said that a drain during a split ends with "hold no replicas", and that the removal then fails. On four real nodes, a drain in `preparing` and one in
`finishing` did not show it. The second waited for the retirement, because the drain and the removal both count hidden replicas.

## Costs

- Replicas fork at different indexes, so their record sequences and files differ, until a transfer copies one of them. A transfer of a child reads
  those files from one source, and a corrupt chunk is repaired by a reinstall. The last resort of `record_repair.rs` finds later records by their
  points. Forking at one logged index would need the whole backlog in memory during the deletion, and would still diverge after a restart.
- A child keeps the row numbers of its parent, so its arrays by row shrink only relative to its growth.
- A rejoin moves provisional files to `orphaned/`, because they have no origin.
