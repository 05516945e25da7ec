# A restore from a hung store delayed other restores

**Found by** the fix in [restore-download-memory.md](restore-download-memory.md), which listed the wait as a cost.

**How it showed.** While a restore read from a hung backup store, the restore of a local snapshot waited for that read's timeout.

**Cause.** All restores shared the download permits, and all codebook copies shared one permit, including those of transfers. A hung read
kept both. The probe before a retry did not help the first attempt, or if the manifest was readable.

**Fix.** Downloads from the backup store have their own permits of both kinds. A node has only one store, so whatever still waits needs it too.

**Rejected by reasoning.** One permit per restore leaves the memory of many restores unbounded.

**Test.** `restore_from_a_hung_store_does_not_delay_that_of_a_snapshot` fails without the fix.

**Cost.** Concurrent restores of a backup and of a snapshot can use a quarter of the memory for downloads instead of an eighth.

**Fixed later.** The transfer throttle also slowed snapshots, backups and the verification before a drop (`transfer_throttle_does_not_slow_*`), because
their reads had the I/O class of transfers. The class of scrubbing would lose the adaptive limit that protects searches, and has a quarter of the disk share.
They now have `BulkClass::Snapshot`, which keeps both. An operator no longer has a fixed limit on backups. The writes of a restore stay throttled.
