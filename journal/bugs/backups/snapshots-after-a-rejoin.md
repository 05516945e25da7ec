# A rejoin made intact snapshots unreadable

Found by an independent, model-run test of the operator's tools, at 77f82b0.

**Symptom.** A node rejoined under a new id, after WAL damage or one start without its volume. Every snapshot with files on it
stayed listed, and failed to download or restore for good.

**Cause.** A snapshot names its holders by id. The earlier fix for holders covered removals, and not replacements.

**Fix.** From cluster version 3, a join makes the successor the holder. If it lacks the files, their reads fail as before.

**Test.** `snapshot_is_readable_after_its_holder_has_rejoined`.

**Cost.** A successor with an empty disk is removed without force only once those snapshots are deleted.
