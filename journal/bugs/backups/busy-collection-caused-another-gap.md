# A busy collection caused a gap in the archive of another

**Found by** a review of the code, and then shown in simulation. During an outage of the store, a collection with one write lost it from its archive, because another collection kept writing.

**Cause.** All groups share the WAL, and its budget dropped the oldest files whichever group had filled them. One unarchived entry also kept all later files until then.

**Fix.** A group whose archive has stalled for 15 s keeps a backlog of up to a quarter of the budget divided by the node's groups. The WAL relocates those entries, as it does those of a group that cannot apply.

**Cost.** A relocation frees at least twice what it writes. The WAL can exceed its budget by up to half until one is due. A disk that is low still retains entries for only 15 s.

**Test.** `writes_of_another_collection_cause_no_gap_during_an_outage`.

**After a restart.** An independent, model-run test lost that backlog by an orderly restart, which began the 15 s again. A backlog within its quota now stays at any age.
At first its relocation still waited, so the WAL exceeded its budget by 15 s of writes. A second test then got 507 for 21 of 1,575 writes on disks of 600 MB. A backlog beyond the budget is now relocated at once.
The test has both cases.
