# A restore was reported as complete before it could be read

**Found by** an independent, model-run test of backups.

**Symptom.** `liveshard restore` exited with 0, and reads then got 503 for 20 s.

**Cause.** `GET /restores` showed the map's decision, after which the new replicas still load their files. Only a request
with `wait=true` waited for them.

**Fix.** Both use one test: a restore is listed as running until its reachable founders have caught up. A node remembers
that result, so that a later restart of a replica does not change it. Restores that were decided before the node started count as complete.

**Test.** `restore_is_listed_as_complete_only_once_its_replicas_serve`, which failed before the fix.

**Cost.** A node's first listing of a finished restore asks the nodes of its replicas.
