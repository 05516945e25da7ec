# Late heartbeats counted as a crash loop

**Found by** a model-run analysis of a run on 120 machines.

**How it showed.** Without any fault, the controller moved a replica away from a starved node, which had 954 of the cluster's 1,411 disconnections.

**Cause.** `CrashLoopDetector` counted each period of unreachability as a failed start. Four of them, less than a quarter of `rebuild_delay` apart, made the downtime run from the first one.

**Fix.** It counts the process tokens with which the node has connected.

**Cost.** A process that exits before it has connected to the metadata leader is not counted. It then answers few heartbeats, so its ordinary downtime mostly continues.

**Test.** `late_heartbeats_are_no_crash_loop`, which fails if recoveries count as processes.
