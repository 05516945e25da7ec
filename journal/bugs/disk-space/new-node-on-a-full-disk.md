# A new node exited on a full disk

**Found by** seed 1116 of the random simulation, once it [stopped excusing exits](../tests/excused-exits-and-hangs.md).

**How it showed.** A node whose disk filled between its join and the creation of its WAL exited with `WAL I/O failed`. It was
already a member, and stayed down until something restarted it.

**Cause.** A node starts on a full disk by deleting its reserve file. A new node has none yet.

**Wrong turn.** The exit was first judged legitimate, and the simulation got an exception for it. That changed a failing test
instead of the system, and contradicted the documents, by which a full disk stops no node. The exception is gone.

**Fix.** The node retries opening the WAL while the error is `ENOSPC`, and logs each attempt. That alone was too narrow: seed 550
then exited at the identity file. It and a founder's first checkpoint are retried too. A retry inside the file's write was wrong: a volume that was mounted
meanwhile would have lost its identity. Each attempt therefore reads that file first.

**Tests.** `new_node_waits_for_the_space_of_its_first_log_file`, `new_node_survives_a_full_disk_at_every_step_of_its_start`.

**Cost.** None. The node is unready while it waits.
