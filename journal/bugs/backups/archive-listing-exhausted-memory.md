# The listing of a week's archive ended a node

**Found by** an independent, model-run test. With a directory store, 16 shards and 512 MiB, the kernel killed the node in the schedule's
pass, and again after its restart.

**Cause.** The directory store collected a whole listing, at 300 bytes per segment. The expiry listed the whole archive in each pass, and a
listing from an offset read the metadata of all entries.

**Fix.** The directory store streams its listings, and skips names before the offset. The expiry deletes in batches, and only after it has
deleted a backup. A listed chain is a sorted array, charged to the memory account; if that is short, one chain is listed at a time.

**Cost.** One chain is still held whole, at up to 96 bytes per segment: 15 MB per week of retention.

The same 2.4 million segments then raised the peak from 88 to 141 MiB, in a pass of 26 s (one run, debug build, busy machine).

**Tests.** `listing_reads_a_bounded_number_of_entries_ahead`.
