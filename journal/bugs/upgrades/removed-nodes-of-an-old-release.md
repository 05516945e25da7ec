# Removed nodes of an old release kept serving

Found by an independent, model-run test of the operator's tools, at 77f82b0.

**Symptom.** During an upgrade, two of three nodes died, and the upgraded survivor was recovered. The cluster version then rose. The
two returned with 0.2.0, reached the survivor, and still served deleted points and acknowledged writes that were lost.

**Cause.** A node learns of its removal from the answer to a probe, and the handshake refused every connection without a common version.

**Fix.** While a removed node of an older release tries to connect, the transport accepts such releases' join connections, with
one handler. It gives a removed node the map in the encoding of version 1, and tells any other caller to wait. Accepting them at all
times would have cost a new node of an old release the message that names the mismatch.

**Test.** `outdated_caller_is_accepted_only_while_a_removed_node_connects` covers the handshake. Only the reproduction runs an old
release against the answer.

**Cost.** For 15 s after such a contact, another old node gets no mismatch message.
