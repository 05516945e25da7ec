# A restore that did not fit got 500

**Found by** an independent, model-run test of backups on nearly full disks.

**Cause.** The replica that aborts a restore wrapped every cause in an internal error. The documents promise 507.

**Fix.** A lack of space keeps its kind.

**Test.** `import_whose_shards_fit_only_separately_is_refused` checked only the message, and now also checks the kind.

**Limits.** One full disk among the target's replicas still aborts the restore.
