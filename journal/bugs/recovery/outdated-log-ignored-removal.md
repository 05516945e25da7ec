# A voter with an outdated log ignored the removal that it advised

**Found by** an independent, model-run test of the fix in [accepted-truncation-lost-node.md](../wal/accepted-truncation-lost-node.md), on two real nodes.

**How it showed.** The only metadata voter had lost a command, and its peer was dead. Each advised forced removal got 504.

**Cause.** Only a passive replica recorded announcements, and a voter detects its outdated log as the leader.

**Fix.** That voter records them too. Only a forced removal counts for it, because a joining peer may still have only replicas.

**Test.** `forced_removal_replaces_the_outdated_log_of_a_sole_voter`.

**Cost.** None known.
