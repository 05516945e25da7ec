# Staged installs

## Problem

A replica of up to 200 GB must reach another node while its shard takes writes. The copy must hold
no lock that a request or a map change needs, survive a crash at any step (F10), and never expose a
partial replica (G5). The roofline is one write of each byte on the target.

Options were compared by reasoning unless a figure is given. Figures are single runs of the `dev`
build profile: six `serve` processes on one disk, 1024-dimensional vectors, and four clients that
each write a point and read it back through a random node. The machine was shared, with a load
average near 75 on 32 cores, so the byte counts are meaningful and the durations are only indicative.

## Direction

| Option | Assessment |
| --- | --- |
| The source pushes | The target needs flow control, and must check each message against a map that may not have arrived. That wait is half of the circular wait of F02. |
| The target pulls | Only the target's own map starts a copy. No peer message modifies a replica, so F09 needs no fence. Backpressure is the absence of a request. |

The target pulls, 3 files at a time and 4 chunks of 1 MiB per file; these two values are not tuned.
The source consults the shard's log and not its map. It grants a checkpoint once it has applied the
entry that adds the learner, which is also the entry from which the group retains its log.

A checkpoint is a lease that the target renews every 2 s and that expires after 20 s (F04). Renewal
is separate from chunk reads, because a throttled target can go minutes between two reads. The
leader's answer carries its purged index, so the target abandons an obsolete manifest during the
download and not after it (F14).

## Sources

Replicas converge on the same content-named vector and payload files, so each chunk is requested from
the replica with the fewest pending reads. Only one replica holds a lease; the others answer from
their latest checkpoint, or report that they lack the file.

| Move of 875 to 878 MiB | Read on the three replicas, MiB | Target writes, MiB | Target reads, MiB | Until retired |
| --- | --- | --- | --- | --- |
| 1 | 441, 160, 287 | 899 | 89 | 11.4 s |
| 2 | 334, 389, 165 | 885 | 90 | 9.9 s |
| 3 | 320, 366, 207 | 903 | 89 | 15.0 s |

Counts come from `/proc/<pid>/io` and include the WAL. No request failed. The slowest write and
read pair took 0.05 s in move 2 and 0.16 s in move 3; it was not measured separately for move 1. In a
second run the moves took 3.6, 3.6 and 6.3 s, with similar byte counts. When the lease
holder was killed at 24 MB of 70 MB, the target had a manifest from another replica 0.3 s after it
reached a file that only the dead node had, and kept its staged files.

## Commit point

| Option | Assessment |
| --- | --- |
| Download into the replica directory, then replace the manifest | A store deletes unknown files when it opens, so a restart loses the download. A running store also deletes names that the new manifest shares. |
| A progress file beside the staged files | It is a second record that can disagree with the files, and costs an fsync per update. |
| File names are the record | `<hash>.partial` resumes after its valid prefix, `<hash>` is durable, and `manifest` commits. |

The third is used. A staging directory that has a manifest replaces the replica directory before
every open, so recovery is the ordinary path. Starting the group resets a log that does not match
the checkpoint. A test cuts the power during the install and again during recovery, for 400 seeds.

Staging directories are named by replica id, not by transfer id as first planned: a voter that is
behind the purged log has no transfer. One task owns both directories of a replica, so two attempts
cannot overlap (F06).

## Reinstalling a voter

A voter keeps its id, log and vote, and keeps voting during the download. It verifies its own files
and hard-links the valid ones. For a replica of about 875 MiB, from process start until ready:

| Cause | Written, MiB | Staging time |
| --- | --- | --- |
| Absent for 140,000 of 200,000 points | 696 | 2.7 s |
| One file of 51 MiB truncated | 117 | 1.2 s |
| Replica directory deleted | 881 | 3.3 s |

The first version accepted any peer's checkpoint when the local files did not open. That was wrong:
after a transient read error, a lagging peer's checkpoint could replace the only live copy of
acknowledged writes. The checkpoint must now reach the voter's own purged index.

The first version also stopped the group before it closed the store. On a full disk the group waits
for a flush, so the deletion that would free space could never start. Both now happen together.

## Warming

Reading the files after the install would add their size to the target's disk traffic. Instead they
are written through the page cache, with bounded dirty pages. The target read 10% of the replica's
size, because opening loads the index files with direct I/O. A target that restarted reads up to
4 GiB before it starts its learner. Pages evicted after that are not read again, and the effect of
a replica larger than memory on the cache of other replicas has not been measured.

## Deletion

The cached map is written asynchronously. After a crash it can show a deleted founding replica as
one that has yet to be created, which would then vote with an empty log (F18).

| Option | Assessment |
| --- | --- |
| A tombstone per replica | Grows without bound. |
| A linearizable map read before each creation | Adds a round trip, and makes creation depend on the metadata quorum. |
| Store the map version before destroying a log | One small file. A replica without a log is created only by a map at least that recent. |

The third is used. Directories are deleted before that write, so that a full disk can still be freed.

## Retries

An unreachable source, or one that has not applied the learner entry, is not a failure: the target
waits, for up to 10 minutes without progress. Corruption and a disk error each count, and the sixth
without progress aborts the transfer with its cause. After such an error, the next lease is from another replica.

## A copy that outlasts the log

Release 0.1.0 kept 8 GiB of WAL, which is 37 to 66 minutes of the full deployment's writes, against predicted
rebuilds of 100 minutes. Each overrun counted as a failure, and the sixth deleted the copy.

The WAL may now take half of the space that is free of the reserve and of incoming copies. It is trimmed to that
budget; before, passing the limit purged it to 1 GiB. A ceiling of 256 GiB bounds its index in memory and the replay
at a restart. Old files keep only a read-only handle, which the descriptor cache can close.

A disk can still be too small, so an overrun continues with a newer checkpoint of the same source. The table counts
the checkpoints until a rebuild of 535 kB ends, in simulation with 8 KiB of log, for three seeds. A dash is no end
within 180 s. Each row adds to the one above.

| Variant | 16 kB/s | 10 kB/s | 5 kB/s |
| --- | --- | --- | --- |
| An overrun is no failure | 15, 53, 32 | 34, 33, - | |
| A learner that misses the log links its files without a read | 15, 17, 15 | 34, 29, 33 | -, -, - |
| Started files are finished before the next checkpoint | 11, 12, 12 | 16, 17, 19 | 29, 32, 33 |
| Files of earlier manifests come first (chosen) | 10, 11, 12 | 14, 15, 15 | 22, 22, 23 |

Wrong guesses: that the first row would suffice, and that its restarts from zero came from a change of the source.
The learner had installed its copy, missed the log, and verified every file at the throttled rate. In the second row,
each round verified the prefixes of three partial files again, and its cancellation lost what it had added.

Slowing down writes would let even a copy finish that is slower than the rate at which they replace files. It was not
built, because it stalls the application, and such a copy also finishes if the log fits on the disk.
