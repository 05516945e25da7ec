# The power-loss test could keep the page cache

**Found by** an independent, model-run test that ran CI beside other clusters.

**Symptom.** `guarantees_hold_under_power_loss_on_throttled_disks` failed with `Read-only file system` in 1 of 3 runs in which
another process created a mount namespace. The two runs that passed had tested no power loss.

**Cause.** A new mount namespace copies every mount. `umount` then left the file system alive, and `mount -o loop` reused its
loop device, because that had the same backing file. The "restarted" disk was the old superblock with its page cache.

**Fix.** Each power cycle has its own backing file, and the earlier files fail every request. `restore_power` also fails unless
the new mount has read from the device. Only test code changed. Running the test in a private namespace was considered: it
would depend on how the test is started, and would prove nothing about the remount.

**Test.** `power_loss_keeps_only_synced_data_while_another_namespace_has_the_mount` finds the unsynced file without the fix.
