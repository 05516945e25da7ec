# The orderly reboot of a rack waited for a node that died meanwhile

**The fix below was withdrawn**, because it [lost writes](removed-witness.md). The bug is open.

**Found by** an independent, model-run test of reboots.

**How it showed.** Of nine nodes in three racks, the rack with two metadata voters rebooted in order, and a third voter died. The metadata
group had no leader, so no shard replica of that rack could release its fence.

**Cause.** Metadata replicas had no fences. A rebooted one needs all reports or a leader, and two active voters elect none.

**Options.**

| Rule | Verdict |
| --- | --- |
| Four of five reports suffice | Loses a write that both rebooted voters, with old disks, had committed with the dead one. Three disks survive, so G1 forbids that. |
| A fence in the shard map | Its release needs the quorum that is missing. |
| One witness, as with three nodes | The witness may be the node that dies. |
| The other voters as witnesses | Only two keep running, so every start would need three of four, even with a boot record. |
| **All other nodes as witnesses (chosen)** | Needs nothing that a start did not need before. |

**Fix.** At an orderly stop, a metadata replica among four or more nodes stores a `VoterStop` with its hard state, and acknowledges nothing more.
With five voters, a later process takes part only once half of the other nodes, or three of the four other voters, have heard it. A start from an older
image needs the same for a waiver or for its reports. The stop is confirmed if more than half of the other nodes, including two voters,
have kept running and have heard no process in between. These sets intersect. The two voters must also have reported, which shows any
committed change of the voters; such a change voids the stop. With three voters, the numbers are both other voters and one.

The first version covered only five voters. Seed 460 of the random simulation then rebooted one of three voters beside a dead one: two of its
five nodes were drained.

**Tests.** `one_of_three_metadata_voters_reboots_in_order_while_another_dies`, `two_metadata_voters_reboot_in_order_while_a_third_dies`, `images_from_the_stops_of_metadata_voters_are_not_accepted_twice`
and `crates/raft/tests/voter_stop_model.rs`, which accepts an old disk if any of four rules is omitted.

**Cost.** One WAL sync per stop, and version 3 of the hard state, from cluster version 3.

**Remaining.** With five nodes, two that reboot beside one that dies leave two of four witnesses. They cannot tell this from a run in which
an earlier start had reached only the other two, so the wait stays. Three equal racks of two or more nodes leave enough.
