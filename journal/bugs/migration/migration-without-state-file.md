# `migrate` refused the target that it had just created

**Found by** an independent, model-run test of the operator's tools, in an unwritable directory.

**Cause.** The target was created before the state file, without which a repeated command refuses it.

**Fix.** The state file is written first.

**Test.** `unwritable_state_file_leaves_no_target`.

**Cost.** A failed creation leaves the file, which the next attempt replaces.
