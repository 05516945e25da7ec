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

**Tests.** `backup_does_not_reuse_an_object_whose_read_has_failed` and
`backup_fails_if_a_shared_object_proves_damaged_while_it_runs`.

**Cost.** Two listings and one more `HEAD` request per file in each backup. A transient read error can cause one
needless upload, or fail a running backup. Nodes of earlier releases ignore the markers.
