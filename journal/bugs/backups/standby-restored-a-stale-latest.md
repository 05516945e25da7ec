# A standby of release 0.4.0 restored a stale `latest`

**Found by** an independent, model-run test. After one restart of a source at cluster version 5, `latest` in a cluster of 0.4.0 succeeded with 100 of 200 points.

**Cause.** A restarted leader uploads a `resume` segment. 0.4.0 ignores that name, so the chain ended there for it.

**Fix.** Each `resume` segment is followed by an empty `commands` segment with the same id. This release prefers the former. The times could not go into the name of the latter, because 0.4.0 parses
each part of it. Making 0.4.0 refuse all archives of cluster version 5 would have left a standby without restores until its upgrade.

**Cost.** One more object per shard and restart. 0.4.0 keeps its own bugs beside a copy of a cluster.

**Test.** `backups/standby_restores_stale_latest.py`, with the real release.
