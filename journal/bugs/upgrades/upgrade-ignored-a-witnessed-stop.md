# An upgraded node ignored a witnessed stop of release 0.2.0

**Found by** an independent, model-run test of [the withdrawal of the witnessed stop](../rollback-detection/removed-witness-of-three.md), which caused it. No release has it.

**How it showed.** Three nodes ran 0.2.0. A stopped in order while B was dead, with W as its witness, and was imaged and upgraded.
A and B acknowledged 50 points while W was cut off. A returned from its image with 0.2.0, and W confirmed the stop. The two counted
50 of 100 points and acknowledged others. After the split, A and B aborted.

**Cause.** The withdrawal treated a stored stop as evidence only, and ignored it. It is also an obligation: the next process
joins no quorum until W has heard it. A copy of the disk that runs 0.2.0 relies on that.

**Fix.** A replica with a stored stop has no recipients until W has accepted its stamp or is removed, and `status` names W. The stop
survives restarts. A WAL salvage, which dropped it, keeps it with a process id that no witness confirms.
No process creates a stop or takes one as evidence. A witness needs no change: its verdict ends the wait of a peer of 0.2.0, and confirms nothing.

**Tests.** `stop_of_release_0_2_0_waits_for_its_witness_or_for_its_removal`, `salvage_keeps_the_witness_of_a_stop_without_its_process_id`
and `histories/upgrade_ignores_witnessed_stop.py`.

**Cost.** After such a stop, A and B serve nothing without W, as in 0.2.0.

**Remaining.** If W is removed and keeps running 0.2.0, it still confirms an image that runs 0.2.0. No later release runs on either node.
