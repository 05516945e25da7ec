# `export-orphan` failed, or silently omitted vectors or writes

**Found by** an independent, model-run test on real processes. The second case was its lead from reading.

## Changed vector names

**How it showed.** A node returned from an old image, received the map, and then rejoined. If the collection had gained a name, the export of its orphan
failed with `a manifest and the index have different vector parameters`. If it had lost one, the export restored 0 of 99 vectors, without a warning.

**Cause.** The snapshot's index had the configuration of the origin file, which follows the node's map and not the replica's log.

**Fix.** The index has the vectors of the replayed manifest. The origin stays as it is, so existing orphans are exported correctly too.

**Test.** `export_of_an_orphan_has_the_vector_names_of_its_log`.

## Unreadable entries

**Cause.** A node copies the log of a retired replica into its orphan, and then destroys it. The copy ended at the first read that failed, and left no
trace of that. One damaged entry fails the read of a whole chunk, so intact entries before it were lost. So were all later ones, even if the checkpoint
covered the damaged entry.

**Fix.** The copy bisects a failed chunk, continues behind the entry, and lists it in `log-gaps`. The export ends at the first gap after its
checkpoint, and warns.

**Cost.** Each failed read takes a second, so the copy gives up the rest of a log at its ninth unreadable entry. The export warns of that too.

**Test.** `export_records_an_unreadable_entry_and_keeps_the_others`.
