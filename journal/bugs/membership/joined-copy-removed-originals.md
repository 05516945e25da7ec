# A node that joined a recovered copy shut down the original cluster

**Found by** an independent, model-run test of the guard against recovered copies.

**How it showed.** A copy of one node ran `recover metadata` in isolation. An empty node joined it, with the originals in `--join` too.
When the isolation ended, the originals adopted its map and exited as removed.

**Cause.** An announcement from beyond a recovery was refused only if a known id had a new address. The new node's id was unknown.

**Fix.** Such an announcement must also name the address of a member. Refusing every unknown id is simpler, but a
node that a real recovery removed would then not learn of it from a survivor's replacement at the same address.

**Test.** `node_that_joined_a_recovered_copy_removes_no_node_of_the_original_cluster`.

**Cost.** A node that a recovery has removed no longer learns of it from a node that joined later at a new address.

**Remaining.** A node of the copy that takes over the address of an original cannot be told from a survivor.

No check can close that case. In one run, A's machine is lost while B and C are cut off, and the operator recovers the cluster from A's image at A's address. B and C must exit
on contact, or both sides keep acknowledging writes. In the other, the operator recovers the same image as a test copy, which later gets A's address. B and C receive the same
bytes in both: the cluster secret, the join token, the WAL position and a recovery id that they have never seen. Their own quorum decides nothing, because they have it in both runs.
A node that joins the copy at that address equals the survivor's replacement. Only the operator knows the difference, and can state it with another `cluster_secret` for the copy.
The originals keep their files when they exit.
