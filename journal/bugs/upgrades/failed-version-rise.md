# A failed rise of the cluster version prevented a downgrade

Found by an independent, model-run test of upgrades from 0.1.0 to 0.2.0.

**Symptom.** The last upgraded node crashed within a second of its start. The cluster version stayed 1, but the other two nodes
refused to start with 0.1.0.

**Cause.** Each node raises the version of its data directory before the command is logged, and nothing undid that when one
node did not answer.

**Fix.** A node with such a binding asks the metadata leader for the final cluster version, and returns its directory to it. The
leader answers only between attempts and after a read barrier, so no earlier binding can still lead to a commit. The node accepts
no binding while it waits. The report suggested that the leader release the bindings. That needs a durable order between a
release and a later leader's binding, and misses nodes that are down, so it was not built.

A node that crashes while bound cannot know the outcome, as in any two-phase commit, and the previous release cannot ask. It must
start once with the new release. The reproduction kills the node at about that moment, so it can still meet this case.

**Test.** `data_directories_return_to_the_cluster_version_after_a_failed_rise`.

**Cost.** One request to the voters after each start below the latest cluster version. It goes only to peers that support version 3.
