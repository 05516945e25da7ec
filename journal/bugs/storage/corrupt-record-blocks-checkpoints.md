# A corrupt record stopped all checkpoints, even after its deletion

**Found by** an independent, model-run test of storage.

**Symptom.** The WAL grew until another collection got 507, although the corrupt point had been deleted as documented.

**Cause.** The flush that completes an extent copies its earlier files, and checkpoints wait for the flush. A failing compaction
likewise kept all others of its replica from running.

**Fix.** Such a flush writes only its buffer, and compaction skips suspect inputs. If no checkpoint of a peer can be staged, the
file is rewritten with a placeholder for each corrupt dead record. A record that a pending flush lists counts as live, because an
older checkpoint may use that file.

**Rejected by reasoning.** Copying a corrupt live record with its old checksum. The new file would pass every scrub, and spread to
backups and other replicas.

**Cost.** A rewritten file differs from those of other replicas. An index build still waits for the deletion of a corrupt point.

**Test.** `corrupt_live_record_stops_no_checkpoint_and_no_other_compaction` fails without the fix.
