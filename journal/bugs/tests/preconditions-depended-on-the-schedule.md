# Two simulator tests had preconditions that depended on the schedule

**Found by** an unrelated change. Writing a replica's origin file shifted the simulated schedule, and two tests failed.

**`training_with_little_memory_*`** awaited a codebook of exactly 60,000 vectors. The trainer checks 250 ms after the collection's
creation, and the load takes about as long. It now trained on 59,000 vectors, and 1,000 more do not outgrow a codebook, which is the
intended behavior. Accepting any current codebook would have made the sizes of the two runs incomparable. So the test holds the trainer on
a failpoint until the load has ended. Its assertions are unchanged.

**`return_or_removal_of_the_fenced_voter_*`** requires a metadata leader while the shard waits. In 2 of 16 seeds, all three hosts of the shard
were metadata voters, so three of five voters failed: one died, the metadata leader lost power, and a third was killed. The killed voter
passed its disk check, yet nobody was elected. By the code, its vote floor included an uncommitted entry of the former leader, which stayed passive without the dead
voter's report, so no candidate reached the floor. That is the known wait of the metadata group, in unchanged code. The setup now first moves
the replica of the dying host to a node that is no voter, in exactly those seeds.

The first guess was an unfinished change of the voters, because the log lacked its `Complete`. The change had completed; the task that
logs it is cancelled by the new map.

**Not tried.** A voter whose disk is known to be current has forgotten nothing, so its floor could omit the logs of passive voters.
