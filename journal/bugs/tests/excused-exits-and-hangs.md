# The simulation excused exits and endless requests

**Found by** a review of the tests.

**How it showed.** It did not: no seed could fail for either reason.

**Cause.** One flag, set by any disk error or full disk, excused every exit of every host. A request was dropped after 15 s and
recorded as an unknown outcome.

**Fix.** An exit needs an injected error in that process. A full disk excuses none. A request that
exceeds 15 s keeps running, and must end after the faults have.

**Test.** Every seed of the random simulation. The stricter rule failed seed 1116, which had found
[a bug](../disk-space/new-node-on-a-full-disk.md).
