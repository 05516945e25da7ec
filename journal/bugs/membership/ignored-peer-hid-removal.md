# An ignored peer could not tell a node of its removal

**Found by** a model's reading of the fix in [abandoned-join-forks-map.md](abandoned-join-forks-map.md), and confirmed in the simulator.

**How it showed.** X accepted the announced removal of P, which never committed. P then ran `recover metadata` as the only
survivor. X returned, reached P, and kept running under its removed id.

**Cause.** X discarded every map of P, also the one that removed it.

**Fix.** X accepts its removal from an ignored peer if a recovery lies between the two maps. Without a recovery it still does not:
that removal may be a version that the group has lost, and the continuing group may need X's disk. Any other member tells it.

**Test.** `node_learns_of_a_metadata_recovery_from_an_ignored_peer`.

**Cost.** None known.

**A refuted lead.** The same reading suspected that the comparison with a returning peer replaces a healthy one. The peer's map is
fetched before the linearizable read, so its version is at most the local one, and equal versions are equal maps. Since 0.1.0,
no command has changed its effect below cluster version 3, and the fields that an older encoding omits keep their defaults.
`ignored_peer_with_an_intact_map_keeps_its_id` passed before any change, in all three cluster versions; it runs no older binary.
