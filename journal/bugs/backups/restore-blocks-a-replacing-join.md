# A restore that began during a drain blocks the replacement of a disk (open)

**Found by** the independent, model-run promise check of release 0.5.0. Release 0.4.0 has it too.

**How it showed.** Of three nodes, one was draining when a restore began, and the drain was then cancelled. Another node lost its disk, and its join was refused until the restore was aborted after 300 s.
A reboot of a second node meanwhile stopped all collections, and `status` proposed a recovery with `--accept-data-loss`. No write was lost.

**Cause.** The restore's founders omit the draining node. `check_removal` refuses the join because the restore would lose its majority, which it has already lost with that disk.

**Fix.** None was tried. A replacing join could abort such a restore.

**Test.** `backups/restore_blocks_replacing_join.py`, an expected failure.
