# A jump of the clock deleted the retained backups

**Found by** an independent, model-run test. A single node was a year ahead for 7 s, and its schedule kept one real backup of 30 days.

**Cause.** The expiry subtracted the retention from one reading of the clock.

**Fix.** The retention counts only the times that can be restored, backward from the present. A jump is a gap. If it happens while the node
is stopped, it is a time between two backups of over two intervals and an hour, which counts as one interval. Keeping `retention / interval`
backups was rejected by reasoning: each gap and split adds a backup, and slow backups would be kept many times too long.

**Cost.** Backups are kept longer by the length of the gaps. A jump of less than two intervals and an hour during a stop still counts.

**Tests.** `jump_of_the_only_clock_expires_no_backup`.
