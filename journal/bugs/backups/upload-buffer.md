# A snapshot upload was buffered without a limit

**Found by** an independent, model-run test of extreme requests.

**Symptom.** A gzip body of 1.5 MB, or a large body without its boundary, ended a node of 1 GiB.

**Cause.** `multer` buffers every chunk that is ready, and everything before the first boundary.

**Fix.** Its input yields before each chunk, and fails after 256 KiB that the parser has not returned. Each upload reserves 3 MiB of the budget.

**Cost.** One yield per chunk. Very many concurrent uploads queue.

**Tests.** `ready_chunks_are_not_buffered` and `body_without_its_boundary_is_refused`.
