# A backup reused an object that had failed verification

**Found by** an independent, model-run test of suspected bugs. After one flipped bit and a failed verification,
the next backup was `complete`, and could not be restored.

**Cause.** A backup shared each object of the right size, and a failed read was recorded nowhere.

**Fix.** Verifications, restores and rebuilds read through one function, which now writes an empty marker under
`damaged/`. That includes an object whose size can be read but whose content cannot, as with a bad sector. A backup
shares no marked object, and checks all its objects again before it completes. If the marker cannot be written, the
error of the read advises `full=true`.

Reading every shared object in each backup was rejected without a trial: an increment would read as much as a
full backup writes. Damage that nothing has read therefore stays unknown until a verification.

The first version marked only the object whose read had failed. A second independent test showed that a reader skips
other damaged objects: a verification cannot list the files of a corrupt manifest, and ends at an I/O error. The next backup
shared them, and was again unreadable. A marker now covers all files of one uploading backup, and a failed read, also of a
missing object, marks every uploader in the plan. Two other fixes were rejected by reasoning. A verification that continues
does not help a restore, which ends at its first error. Checking only the parent misses the files that it shares with
an older backup whose own manifest is corrupt.

**Tests.** `backup_does_not_reuse_an_object_whose_read_has_failed`,
`backup_fails_if_a_shared_object_proves_damaged_while_it_runs` and `backup_shares_no_object_that_a_failed_verification_has_skipped`.

**Cost.** Two listings and one more `HEAD` request per file in each backup. The next backup uploads all files of the damaged one again.
A transient read error can cause that too, or fail a running backup. Nodes of earlier releases ignore the markers.

Backups now [read their shared objects](backup-shared-unread-damage.md) after all.
