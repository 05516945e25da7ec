# A small upsert into 4,096 shards ended all nodes

**Found by** an independent, model-run test of extreme requests.

**Symptom.** 20,000 points with three vectors of two dimensions ended three nodes of 1 GiB, and some of them again at each start.

**Cause.** The first record of each log allocated a block of 128 KiB, which made 2 GiB for 4,096 shards of four logs. The memtable
budget counts only the records.

**Fix.** A block has at most half the size of what its log already buffers, so the uncounted memory is proportional to the counted.
Charging whole blocks to the budget was not built: it would flush a file for every few records.

**Cost.** The first 16 or so records of each buffer have their own allocations. The nodes above now peak at 820 to 840 MiB, in one run, so
4,096 replicas still need most of 1 GiB.

**Test.** `replicas_with_one_point_allocate_no_full_buffer_block` allocates 220 MB without the fix, against a limit of 32 MiB.
