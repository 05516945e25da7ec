# Status 403 for a missing key failed every backup

**Found by** a review of the code. S3 answers 403 instead of 404 to a caller that may not list the bucket, and a policy that limits listings to a prefix may have that effect. No real policy was tested.

**Cause.** Each backup checks that its tombstone does not exist, and took the 403 for an outage.

**Fix.** After a 403, the check lists the store from that key on. The object is missing if that listing succeeds without it.

**Cost.** One listing per missing object, only under such a policy. A read of a missing segment or plan is still reported as an outage.

**Test.** `store_that_forbids_reads_of_missing_objects_takes_and_deletes_backups`.
