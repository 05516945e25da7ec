# One entry that could not be applied pinned the shared WAL

**Found by** independent, model-run tests of storage and of transfers, on real processes.

**How it showed.** A node died during a write to a shard with two replicas. The survivors never released another WAL file. Writes to
a healthy collection then filled their disks, with 318 of 400 MiB in `wal/`, and all collections got 507. A replica that was not running
had the same effect.

**Cause.** Files are released in order, up to the oldest retained entry. A group purges only applied entries, and only while it runs.

**Fix.** Once the log exceeds its target size, the entries of such groups are copied to its end, oldest file first, in chunks of 1 MiB.
The copy runs only if it frees twice the bytes that it writes. A blocked group therefore costs at most twice its own entries.

The report suggested appending the entries again. An append replaces the whole suffix, so a crash between two chunks would lose the
rest, and one record for a large log would block all commits. The new record `Relocate` changes only locations. Before cluster version 3,
the append is used, for logs of up to 64 MiB. Releasing files out of order was rejected by reasoning: each entry would still keep 64 MiB.

**Tests.** `fault-tests/tests/recovery/pinned_wal.rs` has both triggers, and fails without the fix. `wal/tests/wal/relocation.rs` compares the
log with a reference while relocations race with mutations and crashes.

**Cost and limits.** While a group is blocked, the WAL writes up to twice as many bytes. An entry that is both blocked and unreadable
cannot be copied, and pins the log until its replica is reinstalled or deleted.
