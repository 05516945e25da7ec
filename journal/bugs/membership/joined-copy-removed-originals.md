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
