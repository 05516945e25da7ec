# Old and empty disks that no node can detect

Independent, model-run tests and the earlier journal listed these cases. In each row, the node has the same disk, settings,
shared memory and received messages in both states. It must serve in the first, so it also serves in the second.

| It must serve | It cannot tell that from |
| --- | --- |
| A single node with no other address in `--join` reboots. | A founder reboots in a partition, from an image taken before it had peers. |
| A node with `--bootstrap` on loopback starts for the first time. | The same node has lost its disk, and no former peer has reached it yet. |
| All nodes of a `--join` list start for the first time, one with `--bootstrap`. | They have all lost their disks, and are cut off from the other members. |
| B's process restarts while A is dead, and C has heard nothing since B stopped. | Meanwhile a copy of B's directory has run on another machine, and has acknowledged writes with A alone. |

A longer wait does not help, because a partition can last longer. Only evidence outside the disk separates the states. In the
first three rows that is another member in `--join`, or `init` instead of `--bootstrap`. In the last, it is the deletion of the
boot record on the first machine. The node stops serving once a peer with the evidence reaches it.

Refusing to grow a cluster whose founder lists no peer would close the first row. It would also break every installation that
adds nodes to a running single node, so it was not built.

A replica that runs release 0.1.0 ends its wait for a voter after a timeout. No other node takes part in that decision, so
only its upgrade helps.

## The jump in terms

[A restarted voter skipped 1,000 terms](../../decisions/consensus-review.md) to outrun a departing candidate, which could in principle win as
many pre-votes in a row. It now skips 2^32 terms, which at one campaign per tick of 50 ms takes more than six years. No test
has produced either number of campaigns. Each later term takes up to four more bytes in a message.
