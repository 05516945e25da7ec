# A script expected service without a metadata majority

`histories/removed_voter_confirms_old_disk.py` ended with "the shard is unavailable after the return of all replicas" in 2 of 8 runs. It reported
that as a failed setup, which the test repeats up to three times, so the rate stayed hidden until all three attempts failed in one CI run.

## Cause

The script removes one of three metadata voters while the fourth node is cut off, which leaves two voters. It then restarts one of them from an old image.
The outcome depends on whether the other voter had stored a newer stamp of it before it was killed, less than a second after the removal:

| Stamp | Outcome |
| --- | --- |
| Not stored | The old disk catches up as a follower. |
| Stored | The old disk is rejected, and its node must rejoin. One of two voters is no majority, so the join is refused. |

Both outcomes are safe. The second needs `recover metadata`, as `docs/recovery.md` says, so the script demanded more than the product promises.

## Options

| Option | Verdict |
| --- | --- |
| The survivor of two voters replaces the other by itself | It has every committed entry, so this could be safe. It would be a second way to change voters without a majority, for a state that needs three faults. Not built. |
| Kill the voter earlier or later, so that one outcome always occurs | It would stop testing the other. |
| **Recover if the log shows the rejection (chosen)** | The script then also checks that the recovery keeps all 100 points. |

An unavailable shard is now a verdict and is never repeated. 16 of 16 runs passed, 4 of them through the recovery.
