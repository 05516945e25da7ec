# The removed witness of three nodes confirmed an old disk

**Found by** an independent, model-run test of [the withdrawal of the voters' witnessed stops](removed-witness.md). Release 0.2.0 has the rule.

**How it showed.** A stopped in order while B was dead, with W as its witness, and its disk was copied. A and B started without W,
removed it by force, replaced it, and acknowledged 50 points. A returned from the copy and reached only W. The two served without
those points, and acknowledged others that were lost after the split.

**Cause.** The removal released the stop although W had not heard A's second process. W therefore confirmed the stop for the third.
The pair also formed a second metadata quorum. By reading, that explains A's panic in `MapStore::receive_update` after the split:
it applied the commands of one history to a map of the other.

| Rejected rule | Reason |
| --- | --- |
| The witness must know that it is a member | W and the copy cannot tell this history from one in which A never started. |
| No removal releases the stop | A can start from a disk that precedes the stop, remove W, and later return from the copy. Also, only `recover metadata` would end the wait for a dead witness. |

**Fix.** The rule is withdrawn. No process stores a stop or takes a stored one as evidence, and no verdict names an earlier process,
so a peer of release 0.2.0 gets no confirmation either. The message `replication.downtime`, which selected the witness, is gone.
The wait for the witness of a stored stop was dropped too, which was [wrong](../upgrades/upgrade-ignored-a-witnessed-stop.md).

**Test.** `removed_witness_of_three_nodes_confirms_no_image_after_its_replacement`.

**Cost.** In a cluster of three, an orderly reboot beside a dead node waits until that node returns, is replaced or is removed, as
`status` says. Two tests show that as expected failures. A restart of the process still needs no operator.

**A changed test.** `image_from_an_orderly_shutdown_is_not_accepted_twice` hung the third disk before the two other nodes rebooted. Without a
confirmed stop, both depend on that node's log, and the write that prepares the test failed. The disk now hangs after they have caught up, and a
failpoint keeps its stamps unsaved until then. The assertions are the same.
