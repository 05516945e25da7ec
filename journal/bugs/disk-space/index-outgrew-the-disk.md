# A text index that outgrew the disk blocked all checkpoints

**Found by** an independent, model-run test of nearly full disks.

**How it showed.** 12 MB of text under a prefix index needed over 120 MB of index files. The checkpoint failed every second, also after
the deletion of all points, and upserts got 507. Backups waited for that replica beside two healthy ones.

**Cause.** A checkpoint is retried with its original view. It omitted a new index that did not fit, but not one that was already saved.

**Fix.** From its second `ENOSPC` on, a checkpoint that began with a quarter of the reserve omits all payload indexes, which also frees their files. They are saved again once
they fit, and until then the node behaves as below its reserve.

**Rejected.** Admitting writes by their index size needs the tokenizer on the leader before the commit. Replacing the request with a
newer view helps only after deletions, and the log stays pinned until then.

**Wrong first version.** It omitted the indexes after any second `ENOSPC`. An independent, model-run test then filled the disk for 20 s
with another file. A snapshot kept the old index files, the new ones did not fit beside them, and all upserts got 507 from then on.

**Tests.** `checkpoint_omits_a_saved_index_that_has_outgrown_the_disk`, `checkpoint_keeps_its_saved_index_while_another_program_fills_the_disk`.

**Cost.** Omitted indexes are written again as a whole, which needs space beside the snapshots that keep their old files. A restart or a restore
from such a checkpoint builds them again.

**Limit.** If the other file leaves more than a quarter of the reserve, but less than the checkpoint needs, the indexes are omitted
all the same. Deleting the snapshot ended that state, whereas nothing ended the old one, so the fix stayed.
See [omitted-index-did-not-fit-again.md](omitted-index-did-not-fit-again.md).
