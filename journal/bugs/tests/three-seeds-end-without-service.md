# Three simulation seeds ended without service

Three of seeds 0 to 19,999 failed at the commit "Format the example of sparse vectors, and drop a note on delegation". No checker reported a lost write
or a wrong answer. One was a fault of the product, and two were faults of the simulation.

## Seed 16754: a voter change waited for a removed node

**Sequence.** Two of four nodes were lost 8 ms after a voter change had begun to add one of them. Its replacement joined, and so removed it. The second
replacement was refused, because the change's new voters would have lost their majority. Meanwhile, `status` showed an outage without a remedy.

**Cause.** The change could no longer complete, but only its catch-up timeout of 10 s aborted it.

**Fix.** The leader aborts a change once one of its new voters is removed. The timeout can already abort at any step, so this adds no state.
Test: `voter_change_aborts_once_its_new_voter_has_been_replaced`.

## Seed 4584: a disk was destroyed beside a pending join

**Sequence.** A shard had replicas on peers 2, 3 and 6. The host of peer 2 started without its disk, sent a join, and got its disk back 21 ms later,
before it had a response. The simulation then counted peer 2 as intact, and 8 ms later replaced the disk of peer 6 with an older image. The join still
committed and removed peer 2, so the shard had lost two of three replicas. It refused requests, and the log named the remedy.

**Fix.** G8 counts a disk as lost from the accepted join of a node that has started without it. The simulation's budget of lost disks now counts such
a node until the step ends.

## Seed 16512: a reboot beside a dead node, with three metadata voters

**Sequence.** Two of five nodes were drained, so the metadata group had three voters, by design. The final check killed one of them and rebooted another.

**Fix.** G8 promises that reboot with five or more voters, but the check required five hosts. It now requires five voters.
