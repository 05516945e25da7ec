# One node without the store stopped all scheduled backups

**Found by** an independent, model-run test. While S3 refused the first or the second of three nodes, no backup completed. A node with an
unmounted store directory would also have archived into its local disk.

**Cause.** The first reachable node ran every pass, and an error of the store never counted as a failure of a holder. An empty directory is
a valid store.

**Fix.** That node probes the store first, and otherwise has up to three others run the pass. A holder's store error starts the backup again
on other replicas if the coordinator reaches the store. A node uploads no segment to a store without backups while the schedule has one.

**Cost.** One write and one listing per pass, and one listing per node and minute.

A directory that was unmounted between two checks took up to a minute of segments, and the gap was found only by the next hourly pass. So a directory is now listed before each segment.

**Tests.** `one_node_without_the_store_stops_neither_backups_nor_the_archive` and `directory_that_is_unmounted_between_two_segments_causes_no_gap`.

A second independent, model-run test later showed the unmounted directory on real processes: `status` reported a window that the store lacked.

**Two nodes without the mount.** Another independent, model-run test unmounted the store on the first two of three nodes. The second took the delegated backups on its own
disk, `status` was healthy, and `latest` in a standby had 0 of 400 points. Only the first node had checked its store. A delegate now checks too, and the first node continues
on an empty store only if all of its up to three delegates find theirs empty. `backups/unmounted_delegate_archives_locally` shows it.

**All nodes without the mount.** They took their directories for a new store, and backups went to a local disk. A delegate that finds no backup now writes `logs/empty-ID`, and the first node continues
only if it finds the marker of each. A new shared store passes that test, and separate local disks do not. Nodes on one machine share the unmounted directory too, so that case remains.
A refusal of every empty store was rejected by reasoning: after the loss of a store, the collection would have no backup until an operator acts.

`store_that_is_unmounted_on_all_nodes_receives_no_backup` then showed a second cause. A node that restarted just after the first backup had a cached map without its record, and uploaded segments unchecked.
Until its store has had a backup, a node now reads the latest map for that, so the archive needs a metadata quorum during the first backup. `schedule_continues_in_a_new_shared_store` is the control.
