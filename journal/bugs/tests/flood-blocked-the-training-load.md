# The simulated flood blocked the load that its cleanup awaited

Seed 3974 failed with "a request still fails after 180s: the points on peer 2 have reached their limit of its memory". The first guess was a leak in the memory account.

The refusal was correct. On hosts of 1 MiB, the flood had filled the memory of the points before the workload had loaded its points for a training. The run deletes the flooded
collection only after that load, so each waited for the other.

A load that has not ended after 90 s, beside a host whose memory is full, now lets the flood be checked and deleted early. The load keeps its limit of 180 s, and a
refusal without a full host still fails. Deleting after every flood would have changed the schedule of all flooded seeds.
