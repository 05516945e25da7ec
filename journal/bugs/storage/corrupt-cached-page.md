# A corrupt cached page was never replaced

**Found by** an independent, model-run test of storage.

**Symptom.** After one read of the device returned a flipped bit, an update of that point blocked its replica, also across restarts.

**Cause.** Readers use the page cache. The repair reads the device, found no damage, and evicted nothing.

**Fix.** A bad checksum evicts the pages, and a record is then read once more. The manifest is loaded with direct I/O.

**Cost.** Each read of a record that is corrupt on the device evicts about 2 MiB of the cache.

**Test.** `read_of_a_corrupt_cached_page_uses_the_device` fails without the fix.
