# A full disk stopped a joining node

**Found by** seeds 550 and 2071 of the random simulation, once it no longer excused the exit of a new node.

**How it showed.** A node started with an empty disk, which then became full. It exited with `no storage space`.

**Cause.** The two writes of its identity file were not retried, and a new node has no reserve file to release.

**Fix.** Both wait for space. Each attempt checks the file again, so that none overwrites that of a volume mounted meanwhile.

**Test.** `new_node_waits_for_the_space_of_its_identity_file`.

**Cost.** None known. A founder still exits if its first metadata checkpoint does not fit.
