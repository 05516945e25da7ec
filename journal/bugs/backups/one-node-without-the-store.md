# One node without the store stopped all scheduled backups

**Found by** an independent, model-run test. While S3 refused the first or the second of three nodes, no backup completed. A node with an
unmounted store directory would also have archived into its local disk.

**Cause.** The first reachable node ran every pass, and an error of the store never counted as a failure of a holder. An empty directory is
a valid store.

**Fix.** That node probes the store first, and otherwise has up to three others run the pass. A holder's store error starts the backup again
on other replicas if the coordinator reaches the store. A node uploads no segment to a store without backups while the schedule has one.

**Cost.** One write and one listing per pass, and one listing per node and minute.

A directory that was unmounted between two checks took up to a minute of segments, and the gap was found only by the next hourly pass. So a directory is now listed before each segment.
If all nodes lack the mount when a backup is due, they cannot tell it from a new store, and continue there.

**Tests.** `one_node_without_the_store_stops_neither_backups_nor_the_archive` and `directory_that_is_unmounted_between_two_segments_causes_no_gap`.

A second independent, model-run test later showed the unmounted directory on real processes: `status` reported a window that the store lacked.

**Two nodes without the mount.** Another independent, model-run test unmounted the store on the first two of three nodes. The second took the delegated backups on its own
disk, `status` was healthy, and `latest` in a standby had 0 of 400 points. Only the first node had checked its store. A delegate now checks too, and the first node continues
on an empty store only if all of its up to three delegates find theirs empty. `backups/unmounted_delegate_archives_locally` shows it.
