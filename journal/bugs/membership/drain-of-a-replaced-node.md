# `drain` reported success for a node that had been replaced

Found by an independent, model-run test of the operator's tools, at 77f82b0.

**Symptom and cause.** A draining node restarted with an empty disk and joined under a new id. The command checked only the ids
that were still members, so it reported a removal while the machine kept receiving replicas.

**Fix.** The command fails if one of its ids leaves the cluster. The successor is not drained, because it may be a replacement
that the operator wants.

**Test.** `drain_fails_if_its_node_is_replaced`. **Cost.** A concurrent `remove` also fails the command.
