# Two joins replaced a majority of the metadata voters

**Found by** seeds 1634, 11540 and 15209 of the random simulation at `fecaa86`.

**How it showed.** Two of three voters started without their disks, one after the other, and the first returned with its disk.
Both joins committed. The group then had one voter, and the successors were refused with `Cannot replace peer 7`.

**Cause.** Each join was checked while the other's predecessor ran. When a join applied, its guard checked the shards again, but
not the metadata group. A replaced node leaves the map at once, before its vote has moved.

**Wrong guess.** The run ended with an unfinished voter change, so it was first taken for a joint configuration that cannot be
aborted. That change was only the last command before the loss.

**Fix.** `Command::Guarded` refuses a removal after which the voters, or the new voters of a running change, have no majority of
members.

**Test.** `concurrent_joins_do_not_replace_a_majority_of_the_metadata_voters`.

**Cost.** The second join waits for the voter change of the first. Below cluster version 3, a command has no guard.
