# A running batch wrote to the successor of a removed vector

**Found by** reading; an independent, model-run test of the core reproduced it.

**How it showed.** A name was removed and added again between two parts of a batch. The batch returned 200, its first vector was gone, and its second
was stored under the new name.

**Cause.** `PendingWork::is_outdated` compared only the parameters of the names, which were equal again.

**Fix.** It also compares when each name was added. A partly applied write that sets or deletes such a vector fails with an unknown outcome. One of
which nothing has applied is planned again, and so follows the addition as a whole. The same function divided by zero if a metadata recovery had
undone a split during the write; that is now an error too, found by reading and without a test.

**Test.** `partly_applied_write_stores_nothing_under_an_equal_successor_of_its_vector`.
