# A bulk load got 429 at once from an empty node

**Found by** an independent, model-run test of nodes at their limits.

**How it showed.** 16 workers sent upserts of 8 MB to a node of 1 GiB. Of 96 requests, 50 to 62 got 429 within 1.1 s, although large requests are documented to queue for 30 s.

**Cause.** Each chunk of a body was charged to the pool of small requests, which never waits. A request joined the queue of large ones only after its last byte.

**Fix.** A body whose chunk does not fit continues in the pool of large requests, and waits there. That time does not count toward `body_timeout`.
A waiting HTTP/2 stream holds up to 1 MiB of its connection's window of 32 MiB, which the first request of the queue needs for its own body. So at most 24 wait, and further ones get 429.

**Rejected.** Moving each body of over 4 MiB to that pool. Bodies would then fill the quarter that growing requests share, also when the small pool has room, and the writes would run one at a time.

**Cost.** While both pools are full, a slow upload at the head of the queue delays the other large requests, for up to 30 s.

**Test.** `bodies_that_exceed_the_pool_of_small_requests_wait_for_memory`.
