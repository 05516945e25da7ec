# The simulation of combined features

## Problem

A review found that the random simulation never ran the search path of a large cluster. Frames and delegates need reads of 8 nodes, two phases need 5, and a probe
budget needs 100,000 vectors. The runs had 3 to 6 nodes, 5% of them trained a codebook, and their filtered searches were all exact. `seed % 5` also kept index changes, changes of vector
names, writes during restores and floods apart. Restores to a time had neither a wrong clock nor a failing store.

## Options

| Option | Result |
| --- | --- |
| Clusters of 24 nodes, with the production thresholds | Not built. A probe budget would still need 100,000 points per seed, and a delegate 400 searches per second |
| Change the existing seeds | Rejected, because several tests are bound to their workload |
| `ReadOptions` with the three thresholds, and a new range of seeds | Chosen. 15 lower seeds of four ranges had the same trace hash before and after |

The searches use the main collection, so they meet its moves, splits and index changes, and their hits join the linearizability check. An approximate search has no single right
answer. Each is therefore compared with the static points whose value is certain: those of a batch that succeeded at its first attempt, and those whose only update was acknowledged.

## Reached paths

Of the first 428 seeds, at 9 CPU-seconds each in the dev profile, against 2.6 for lower seeds:

| Path | Seeds |
| --- | --- |
| A delegated search | 269 |
| A second phase | 127 |
| A checked restore to a time | 119 |
| A vector name was added, written and removed | 115 |
| An index change | 112 |
| A search with a probe budget | 105 |
| A fault of the store | 102 |
| A split that took effect during the faults | 83 |
| A clock jump beside a backup schedule | 71 |
| A refused write of a flood | 50 |

A test of 16 fixed seeds would have missed a path now and then: in four groups of 16, the refused writes appeared in 4, 1, 0 and 1 seeds. Any change of timing draws those outcomes again, so the test continues
with further seeds, up to 80, until it has seen each path.

The first sign of a frame was a read barrier that several parts share. 416 seeds showed it, although only four fifths have wide reads, so it now counts only in those.

## Results

No seed showed a fault of the product: 646 of the new range and 997 lower ones ran on two commits. Two new seeds failed in the test's own store, which panicked if its fault ended during
an interrupted read. The check of the searches has not been tried against a planted bug.

The operator of the lower seeds runs a random one of the proposed remedies. That hid a first command which `status` proposed again and again, so the operator of the new range always runs the first.
