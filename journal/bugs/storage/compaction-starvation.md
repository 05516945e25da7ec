# Payload compaction starved vector compaction

**Found by** an independent, model-run test of storage.

**Symptom.** Under sustained overwrites, vector files grew to 30 times their live size.

**Cause.** The planner took the first log that had work, and dropped dead files only of the logs that it visited.

**Fix.** It drops the dead files of all logs, and picks the compaction with the most input bytes per output byte.

**Cost.** None known.

**Test.** `payload_compaction_does_not_starve_vector_compaction` stores 22 times the live size without the fix.
