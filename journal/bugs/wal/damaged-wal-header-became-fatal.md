# A tolerated WAL header became fatal at the next start

**Found by** an independent, model-run test of storage, on a single real node.

**How it showed.** One bit of the spare file's header was flipped. The node started, acknowledged writes and crashed. It then
refused to start, although no entry was damaged.

**Cause.** Recovery accepts a damaged header only beside an intact one. It kept the recovered header in memory, and retired all
files up to the damaged one. The damaged spare thus became the only file until the next spare was ready.

**Fix.** Once the whole log has passed its checks, recovery durably rewrites each damaged header. A header has its own block, so a
torn write leaves it no worse. A log that fails the checks is not changed.

**Test.** `file_with_a_damaged_header_opens_after_the_release_of_all_other_files` fails without the fix.

**Cost.** One write per damaged header. If the device refuses it, the node warns and starts as before.
