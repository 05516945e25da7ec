# A restart made a corrupt replica healthy

**Found by** an independent, model-run check of the rules for dropping replicas.

**Symptom.** After a restart during a repair, `replication_factor: 1` deleted both intact replicas, and two points were lost.

**Cause.** The set of suspect files was only in memory.

**Fix.** Each suspect has an empty marker `<hash>.suspect` in the directory of its replica. It needs no data block, so a full disk
usually accepts it; otherwise it is retried. Earlier releases delete it as an orphan.

**Cost.** One directory sync per change of the set. A crash within that sync still forgets the damage, and damage that no read has met
is still unknown to a drop.

**Test.** `file_remains_a_suspect_across_restarts_until_it_is_verified` fails without the fix.
