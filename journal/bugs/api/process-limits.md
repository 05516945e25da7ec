# Open files, an unwritable log and SIGHUP

## Problem

Release 0.1.0 ended its process with a hard limit of 1,024 open files and 9 collections of 64 shards, with a limit of
4,096 and as many idle connections, with `2>/dev/full`, and on SIGHUP. In the first two cases something else had taken
all descriptors, and an operation that must not fail, such as preparing a WAL file, got `EMFILE`.

## Open files

The options were compared by reasoning.

| Option | Assessment |
| --- | --- |
| Refuse to start below some limit | No limit is enough for every number of shards, and 1,024 is enough for most. |
| Refuse collections that do not fit | The number of files grows with writes and rebuilds, after the admission. |
| Map the files and close them | A bad sector becomes SIGBUS. |
| Close idle descriptors, and reopen by path | A read in flight must outlive the rename or deletion of its replica, so every directory operation would have to update or pin the handles. |
| Close idle descriptors, and reopen by a private hard link | Chosen. No other code changes. The reclaimer already leaves a file with another link untruncated. |

Read-only files get a quarter of the limit, client connections three eighths, and refused connections at most an eighth.
The rest is for peers and for writable files, which stay open because only the descriptor that wrote is certain to report a
failed writeback. If the descriptors still run out, a disk operation closes half of the cached ones, and then waits for up to
a minute. With the packaged limit of 1,048,576 nothing is closed, and a read costs one more pointer load.

The first version reopened a file before it queued a read, and then asked for the descriptor a second time. A scroll over
64 shards with a limit of 96 deadlocked: each read held one descriptor and waited for another. A foreground read now takes its
descriptor on the I/O thread.

## The log

`tracing-subscriber` reports a failed write with `eprintln!`, which panics on the same standard error. A pipe whose reader
has stopped is the same fault without an error: it blocks every thread that logs. A queue with a writer thread would lose
the last records before an abort or an `exec`, which are the important ones. The logger therefore writes synchronously, waits
at most 100 ms for a full pipe, and then drops and counts records until one can be written at once.
