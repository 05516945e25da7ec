# Two replicas with different corrupt records never repaired each other

**Found by** an independent, model-run test of storage.

**Symptom.** Each record had an intact copy, but the installs failed forever, and one update blocked the shard.

**Cause.** A repair needed a peer with the same file, or the whole checkpoint of a peer. Tail files differ between replicas.

**Fix.** After a failed install, the node rewrites the file, and fetches each unreadable record by its sequence with the new call
`transfer.read_record`. The length and the checksum in the local footer verify it.

The result has the name of the corrupt file. A review had noted that a rename over an identical record file leaves its open handles on an
inode that no scrub verifies. An existing record file is now kept, and repaired in place.

**Cost.** It needs cluster version 3, and a replica that opens. Writing a record file that already exists reads it once.

**Test.** `replicas_with_different_files_repair_each_other_by_records` fails without the fix.
