# Two kinds of update filled all disks

**Found by** an independent, model-run test of nearly full disks.

**How it showed.** A `set_payload` of 30 KB with the key `items[]` stored 1.9 GB. An `update_vectors` of 200 KB stored 240 MB. Both
committed and filled equal disks of 400 MiB, after which all collections refused upserts, and deleting points freed nothing.

**Cause.** [The admission](../../decisions/disk-space-admission.md) counted a merged value once per point, not per array element. It counted nothing
for a change of vectors, which stores the whole point again. Both gaps were known, and had been judged small; the second was
thought to concern only the other vectors, not the payload.

**Fix.** A change of vectors counts with the payload and all vectors of each point. The leader evaluates a write with a repeated
merge on its view, with the code of the limit check, and reserves the resulting size.

**Rejected.** A bound from the payload's length, one element per two bytes, needs no read. It would refuse ordinary updates: 1 KB
into payloads of 100 KB counts as 50 MB per point.

**Tests.** `vector_update_is_admitted_by_the_points_that_it_rewrites`, `payload_update_is_admitted_by_its_copies_in_arrays`.

**Cost.** The leader reads and merges the payloads of such a write once more.

**Limits.** The view lacks entries that are not applied yet. If one of them creates the arrays, the estimate is too low.
