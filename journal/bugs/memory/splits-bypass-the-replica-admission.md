# Splits bypass the admission of replicas (open)

**Found by** an independent, model-run test on real processes.

**How it shows.** Three splits of empty collections into 4,096 shards, or about 42 into 256, ended a node of 512 MiB in 4 of 4 runs, and in three of them both restarts too.
The creation of such collections is refused in time.

**Cause, inferred.** A child that waits for memory takes about 40 kB without a charge, and no split was cancelled.

**No fix has been tried.**

**Test.** `memory/splits_exhaust_memory`, an expected failure.
