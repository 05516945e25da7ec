# Patching shared leaves instead of copying them

## Problem

A posting tree has leaves of up to 512 pairs, or 7 KiB. A write copies each leaf that it changes, and the published view keeps the original until the write ends.
An upsert of 1,000 points with 30 random integers changes nearly all leaves of an index of 150,000 such points, and so does a deletion of every tenth.
That [ended full nodes](../bugs/memory/large-deletion-ends-a-full-node.md). A committed entry can neither be refused nor published in parts.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Split the request into entries | Ends the atomicity per shard, and does not help an entry that is already in a log. |
| Publish the earlier view without the index, and change that in place | Any checkpoint, merge or slow read still shares the leaves. Waiting for them could deadlock on a full disk. |
| Leave the postings, as [text indexes do](deferred-posting-removal.md) | Facets, `order_by` and scores read the postings without testing their rows. It does nothing for insertions. |
| A second tree of removed pairs | A deletion of all points takes as much as the copy. |
| A patch per leaf (chosen) | A shared leaf gets a bit per removed pair and a small leaf of added ones. All reads of the tree stay exact, so no caller knows of it. |

A write patches if two copies of the node's points would cause a measured shortage, and it changes more postings than 1/16 of the leaves or views are under pressure.
All other writes copy, as before. The job that purges text postings merges the patches, 1/32 of a tree at a time and from a random position. It holds weak references
to the leaves that it has replaced, and waits while 1/16 of all leaves are still alive.

## Measurements

One node of 384 MiB, one shard, sequential upserts of 1,000 points. Anonymous memory of the cgroup in MiB, sampled every 5 ms, on a machine with three runnable
threads per core. The earlier build is a release build and the later ones are debug builds, so the times favor the earlier one.

| | Before | With patches only | With the limits on merges too |
| --- | --- | --- | --- |
| Between writes at 140,000 points, whose charge is 119 | 278 to 299 | 194 | Not recorded |
| Peak of the load | 360 to 380, in 3 runs | 352 to 379, in 4 | 315 to 355, in 6 |
| Points at the refusal | 289,000 to 310,000, with omitted terms from 160,000 | 247,000 to 251,000, nearly all indexed | The same |
| Duration of the load | 93 s | 58 to 62 s | 69 to 77 s, six at once |

## Wrong guesses

- The patches alone seemed to be the fix. The node then used the freed memory for terms, and a merge of vector postings ended it in 1 of 4 runs.
- The job first compared the oldest tracked view with the newest. A merge of vector postings holds the indexes without a view, and 20 to 30 MiB were copied beside each.
- Patches first began at a quarter of the limit of the points. A deletion of most points falls below that while the published view still has them all.
- The reclaimer dropped the previous state of each step. It has a low priority, so a patching write now drops that state itself.

## Costs and limits

- A patched leaf is read in runs, through an allocation. That was not measured. It lasts about 200 ms after a write, or until an old view is dropped.
- A leaf that reaches 1,024 pairs is merged at once, so a write that doubles an index still copies it.
- The arrays of a shard are still copied, about 100 bytes per point for a scattered write.
- The bytes of removed pairs leave the account before their merge.
