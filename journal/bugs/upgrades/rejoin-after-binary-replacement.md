# A node could not rejoin once its binary had been replaced

Found by an independent, model-run test of upgrades.

**Symptom and cause.** A node rejoins by executing itself again. After a package upgrade, `current_exe()` names a deleted file, and
the node exited.

**Fix.** It executes `/proc/self/exe`. Executing the original path would have upgraded the node at a time that nobody chose. The
kernel names the new process `exe`, so the server sets its process name at each start.

**Test.** `node_rejoins_after_its_binary_was_deleted`. **Cost.** None.
