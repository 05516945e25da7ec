# A join is refused for the registration of its own address

**Found by** seeds 8058 and 19363 of the random simulation at `32da209`. **Open:** no fix was tried, and it has no scripted test.

**Symptom.** After all faults had ended, the metadata group had no leader for 180 s. An empty node repeated its join, and each failed with
"Peer 4 registered the address ... in map version 11, after the version 10 that the joining node observed". The other two nodes waited for an
unreachable peer to confirm their disks.

**Cause, guessed from the logs.** The empty node had joined as that peer before it lost its disk. That join is in the metadata logs, but in no
map that the rebooted nodes can show it. Whether `status` names a remedy was not checked.
