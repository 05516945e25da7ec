# A transfer or a restore brought a replica that did not fit

**Found by** an independent, model-run reading of the documents. It was reproduced in the simulator.

**Cause.** The reservation counted an index with the size of its files. An integer takes 11 bytes there, and 22 in memory. The files also omit the
vacant rows of a split's child, and the codes of unindexed vectors.

| Option | Result |
| --- | --- |
| A factor on the files | The ratio is 0.6 for shared words and 2.1 for distinct ones. A safe factor would refuse rebuilds that fit three times. |
| The size in the manifest | Earlier releases refuse an unknown field, so they could read no new snapshot or backup. |
| The size of a loaded replica (chosen) | See below. |

**Fix.**

- From cluster version 5, a transfer reserves the charge of its source's replica. The planner uses the same number.
- A restore replaces its reservation with the charge of the replica that its validation loads, and gets 422 if that does not fit. The load itself omits terms
  during a measured shortage, so it does not end the node.
- A snapshot of the same cluster has no validation. It is loaded for this purpose only if the node's points exceed a quarter of their limit.

A split already reserves the charge of its parent.

**Cost.** One more call per copy, and at most one more load per restored replica. A restore learns of the refusal only after its download.

**Tests.** `voter_copies_no_checkpoint_whose_indexes_exceed_its_memory_but_not_their_files` and
`restore_is_refused_if_its_indexes_exceed_the_memory_but_not_their_files`.
