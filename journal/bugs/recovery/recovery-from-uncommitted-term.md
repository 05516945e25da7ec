# `recover shard` preferred an uncommitted term

**Found by** an independent, model-run test of suspected bugs, with a proxy that delayed replication between five processes.

**How it showed.** A leader sent a write to one follower. Another replica was elected and crashed before it sent anything. The first
leader returned and acknowledged the write. With only that follower and the crashed replica left, the recovery chose the
latter, and lost the write.

**Cause.** Survivors were ranked by their last term and index. That finds all committed entries only within a majority (figure 8
of the Raft paper).

**Fix.** Each survivor reports the ends of its terms, its commit position and its last command. The source must have the last command of
every other survivor, unless some commit position has decided that entry. Empty entries and configurations do not count. If no
survivor qualifies, the recovery refuses, and `--source-peer-id` selects one. No rule can do better: the same two logs result whether
the lost majority went on to commit one branch or the other.

**Tests.** `fault-tests/tests/recovery/divergent_survivors.rs` builds both schedules, and fails with the former ranking.
`raft/src/log_summary.rs` has the table of cases.

**Cost.** A deposed leader's unacknowledged writes can now require the operator's choice, if the other survivor has restarted
without a checkpoint of its later term. A survivor of release 0.2.0 reports only its last entry, so different last terms can
require it too.
