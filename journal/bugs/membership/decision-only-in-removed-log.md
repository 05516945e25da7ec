# The decision of a voter change was only in the log of the voter that it removed

**Found by** seed 9274 of the random simulation.

**How it showed.** All nodes crashed as a change of the metadata voters removed the leader, and another voter lost its disk. The group elected nobody, and `status` named no remedy.

**Cause.** Only the former leader had the final configuration, and no stored map had the decision. It was no voter in its own log, so it did not campaign, and it refused
the shorter logs of the others. Their joint configuration needed its vote.

**Fix.** A final configuration is logged only after its decision has committed. A metadata voter with a joint configuration and without a leader therefore
asks the others for their configurations once per second, with the request that `status` uses, and adopts the final one of its change as a decision.

**Rejected by reasoning.** A removed voter that campaigns until its removal has committed needs a new proof of the elections. Adopting the configuration of any
Raft report would also affect shards, whose logs can hold a decision that a metadata recovery has lost. Shards get their decisions from the map anyway.

**Cost.** None while the group has a leader.

**Test.** `status_names_a_remedy_after_a_crash_during_a_voter_change`, which was an expected failure.
