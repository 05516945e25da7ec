# Journal

Each entry records one problem: how it was found, every option that was tried with its numbers, and the wrong guesses. Entries
describe the code of their time. The manual in `docs/` describes today's product.

- `decisions/` has the design decisions.
- `bugs/` has the bugs, by subsystem.
- `not-shipped/` has [work that was withdrawn](not-shipped/README.md).

After you add an entry, run `python3 tools/index_journal.py`.

<!-- tools/index_journal.py writes the rest of this file. -->

## decisions

- [Analyzer versions](decisions/analyzer-versions.md)
- [Application features](decisions/application-features.md)
- [The histories of an archive](decisions/archive-histories.md)
- [The backup store](decisions/backup-store.md)
- [The baseline](decisions/baseline.md)
- [How the benchmark measures and checks](decisions/benchmark-method.md)
- [The plan of a run with a billion points](decisions/billion-points.md)
- [Bounding what one log entry does](decisions/bounded-writes.md)
- [The build profile](decisions/build-profile.md)
- [One class of bulk CPU work](decisions/bulk-cpu-class.md)
- [Bulk I/O pacing](decisions/bulk-io-pacing.md)
- [Pacing a write flood for a lagging voter](decisions/catch-up-pacing.md)
- [The duration of CI](decisions/ci-duration.md)
- [The cluster's time](decisions/cluster-clock.md)
- [A budget of codes for hard queries](decisions/code-budget.md)
- [Training, distributing and replacing codebooks](decisions/codebook-lifecycle.md)
- [The simulation of combined features](decisions/combined-simulation.md)
- [Compact probe plans, and the cost of a part](decisions/compact-plans.md)
- [A review of consensus, reads and old disks](decisions/consensus-review.md)
- [The packets that are no part of a search](decisions/control-packets.md)
- [Repairing corrupt files](decisions/corruption-repair.md)
- [What the changes of 0.5.0 cost beside 0.4.0](decisions/cost-of-the-fixes.md)
- [Model-checking the cutover](decisions/cutover-model.md)
- [Datatypes and multi-vectors](decisions/datatypes-and-multi-vectors.md)
- [Reads pass a long write](decisions/deferred-commands.md)
- [A deletion under a text index failed all searches of its collection](decisions/deferred-posting-removal.md)
- [A deletion needs a proof](decisions/deletion-needs-proof.md)
- [Showing an operator what happened](decisions/diagnosis.md)
- [Checkpoints and restores in the disk account](decisions/disk-account.md)
- [One disk cost model](decisions/disk-cost-model.md)
- [Work that did not fit took the disk's reserve](decisions/disk-space-admission.md)
- [Searches whose filter excludes the neighborhood of the query](decisions/displaced-searches.md)
- [Figures that the manual gave before 0.5.0](decisions/earlier-figures.md)
- [Rebuild figures of earlier releases](decisions/earlier-rebuild-figures.md)
- [Extensible formats for shard data](decisions/extensible-data-formats.md)
- [Defects found by the scripted fault tests](decisions/failure-catalog.md)
- [Searches over 40 nodes](decisions/fan-out.md)
- [Payload indexes and the filter planner](decisions/filter-planner.md)
- [A bulk load on a slow disk blocked reads](decisions/flush-back-pressure.md)
- [The foreground executor](decisions/foreground-executor.md)
- [Versions of stored formats and of the peer protocol](decisions/format-versions.md)
- [Founding a cluster only once](decisions/founding.md)
- [Full disks](decisions/full-disk.md)
- [The capacity of 120 small machines](decisions/full-width-capacity.md)
- [A large group displaced all others from a prefetch](decisions/grouped-prefetch-passes.md)
- [Encoding payloads for gRPC](decisions/grpc-responses.md)
- [Only a recovery changes the membership unsafely](decisions/guarded-removals.md)
- [`drop_replica` ignored `min_active`](decisions/guarded-replica-drops.md)
- [Which of Qdrant's request fields were ignored](decisions/ignored-request-fields.md)
- [Interleaved placement](decisions/interleaved-placement.md)
- [Backups of tens of terabytes](decisions/large-backups.md)
- [Compaction, opening and checkpoints of large replicas](decisions/large-replicas.md)
- [Patching shared leaves instead of copying them](decisions/leaf-patches.md)
- [Filter columns in list order](decisions/list-ordered-columns.md)
- [Sharing rounds of majority heartbeats](decisions/majority-delegation.md)
- [Recovering without a majority](decisions/majority-loss.md)
- [Membership and delivery of the shard map](decisions/membership.md)
- [One memory account per node](decisions/memory-account.md)
- [Memory that others cause, and a backstop that needs no estimate](decisions/memory-backstop.md)
- [Memory per point](decisions/memory.md)
- [The metadata group survives a rack and one more node](decisions/metadata-group-size.md)
- [A migration pass with a filter](decisions/migration-filter.md)
- [A migration pass locks its target](decisions/migration-lock.md)
- [Migration from Qdrant](decisions/migration.md)
- [A million lists](decisions/million-lists.md)
- [No node serves below cluster version 3](decisions/minimum-cluster-version.md)
- [Metrics, events and the console](decisions/monitoring.md)
- [Splitting the `node` crate](decisions/node-crate-split.md)
- [One write ended all its replicas, and again at every start](decisions/node-wide-working-memory.md)
- [Telling an old disk from a restart](decisions/old-disks.md)
- [One harness for the scripts of known issues](decisions/one-harness-for-known-issues.md)
- [Pages of an unchanged collection repeated points](decisions/one-ranking-for-all-pages.md)
- [Online split](decisions/online-split.md)
- [Conflicts of long operations](decisions/operation-conflicts.md)
- [A drop, a cancellation and a drain's plan reported what did not happen](decisions/outcomes-of-operations.md)
- [A description had outdated parameters](decisions/outdated-descriptions.md)
- [Refusing requests under overload](decisions/overload.md)
- [The cost of a part of a large shard](decisions/page-walks.md)
- [Partitioned postings](decisions/partitioned-postings.md)
- [Point-in-time restore](decisions/point-in-time-restore.md)
- [Every local user could read the data](decisions/private-files.md)
- [A probe budget for the whole collection](decisions/probe-budget.md)
- [A plan per query, and no work per row or list](decisions/probe-plans.md)
- [Huge pages for the program text](decisions/program-text.md)
- [The promise check of release 0.5.0](decisions/promise-check-of-0.5.0.md)
- [Independent check of the promises](decisions/promise-check.md)
- [Converting two protocols into one model](decisions/protocol-conversion.md)
- [Publishing shard maps and tables: RCU, epochs or reference counts](decisions/publishing-shard-tables.md)
- [Qdrant's test suites](decisions/qdrant-test-suites.md)
- [Lists by the difficulty of a query, and a calibration from one curve](decisions/query-difficulty.md)
- [The rack replacement that seemed to have regressed](decisions/rack-cutover-overload.md)
- [Replacing a rack under load](decisions/rack-replacement.md)
- [An own Raft core instead of openraft](decisions/raft-core.md)
- [The read barrier](decisions/read-barrier.md)
- [Frames for the parts of wide reads](decisions/read-frames.md)
- [Refusing reads by their queue wait](decisions/read-queue-wait.md)
- [Choosing replicas, retrying and hedging](decisions/read-routing.md)
- [Readiness and shutdown](decisions/readiness.md)
- [Filling new nodes, rebalancing and maintenance](decisions/rebalancing.md)
- [Latency and rate during a rebuild](decisions/rebuild-latency.md)
- [Queries with few nonzero coordinates had a recall of 0.86](decisions/recall-of-sparse-queries.md)
- [Waiting for records that are not cached](decisions/record-reads.md)
- [Each metadata recovery has a random id](decisions/recovery-history.md)
- [Client-visible limits that stay](decisions/remaining-client-differences.md)
- [Health includes lag](decisions/replica-lag.md)
- [Replica placement](decisions/replica-placement.md)
- [The cutover of a new replica](decisions/replica-warm-up.md)
- [The CPU cost of one request on small clusters](decisions/request-cost.md)
- [Isolating expensive requests](decisions/request-isolation.md)
- [Waits after a restart that stay](decisions/restart-waits.md)
- [The baseline of the `backup` benchmark](decisions/restore-benchmark-baseline.md)
- [Retraining a large collection](decisions/retraining-large-collections.md)
- [Retries](decisions/retries.md)
- [One row of the retailer's cluster](decisions/row-of-machines.md)
- [The CPU time of one part's scan](decisions/scan-of-a-part.md)
- [Lowering the cost of a search](decisions/search-cost.md)
- [Delegating wide searches](decisions/search-delegation.md)
- [The cost of a wide search outside its scans](decisions/search-overhead.md)
- [Planning a search once, and rescoring it globally](decisions/search-phases.md)
- [Peer encryption, client access control and parser fuzzing](decisions/security.md)
- [The server binary links no test code](decisions/server-without-test-code.md)
- [Sending the vector of a wide search in 16 bits](decisions/short-query-vectors.md)
- [The random whole-cluster fault test](decisions/simulation.md)
- [Deterministic simulation](decisions/simulator.md)
- [Wide searches on machines of unequal speed](decisions/slow-machines.md)
- [A shard logs the hashes of its snapshots](decisions/snapshot-hashes.md)
- [Snapshots and restores](decisions/snapshots-and-restores.md)
- [Sparse vectors](decisions/sparse-vectors.md)
- [Consistent pages of an approximate search](decisions/stable-pages.md)
- [Staged installs](decisions/staged-install.md)
- [Standard terms for private metaphors](decisions/standard-vocabulary.md)
- [Storage layout: one row space per replica](decisions/storage-layout.md)
- [Record files: the same vector files on every replica](decisions/storage-record-files.md)
- [Strict mode and JWTs](decisions/strict-mode-and-jwts.md)
- [The memory of superseded views](decisions/superseded-views.md)
- [A late heartbeat closes nothing](decisions/suspect-peers.md)
- [Tagged fields for new metadata](decisions/tagged-metadata.md)
- [Text analysis, scoring and keyword prefixes](decisions/text-indexes.md)
- [Where the time goes on 120 machines](decisions/time-use.md)
- [The time of a training](decisions/training-time.md)
- [The CPU time and the network queue of a transfer](decisions/transfer-cpu-and-network.md)
- [The priority of rebuilds, and the slots of a rebalance](decisions/transfer-priority.md)
- [Geo counts, facets, phrases and exact search](decisions/untuned-reads.md)
- [Correcting how filters read values](decisions/value-rules.md)
- [Recall where the codebook or the codes are imprecise](decisions/vector-error-bounds.md)
- [Adding and removing vector names](decisions/vector-names.md)
- [Codes, postings and codebook training](decisions/vector-postings.md)
- [Projecting high-dimensional vectors](decisions/vector-projection.md)
- [Recall for rare topics and unrelated queries](decisions/vector-rare-topics.md)
- [How many lists to probe and how many rows to rescore](decisions/vector-search-effort.md)
- [A copy is given up only beside verified ones](decisions/verified-copies.md)
- [The cost of a search outside the index](decisions/wakeups.md)
- [Mirrors for the WAL batches of an only replica](decisions/wal-mirrors.md)
- [The shared write-ahead log](decisions/wal.md)
- [Lowering the cost of a write](decisions/write-cost.md)
- [A queue of writes before the log](decisions/write-queue.md)

## bugs/api

- [`filter_max_conditions` counted groups](bugs/api/condition-limit-counted-groups.md)
- [An empty `quantization_config` broke descriptions](bugs/api/empty-quantization-broke-descriptions.md)
- [An empty `should` inside `nested` deleted points that Qdrant keeps](bugs/api/empty-should-inside-nested.md)
- [Errors of expensive gRPC requests arrived as `UNKNOWN`](bugs/api/grpc-error-status.md)
- [A language code broke the description of its collection](bugs/api/language-code-broke-descriptions.md)
- [A very long `--header-timeout` ended the node](bugs/api/long-duration-ended-node.md)
- [A migration lock suspended strict mode for every client](bugs/api/migration-lock-suspended-strict-mode.md)
- [Open files, an unwritable log and SIGHUP](bugs/api/process-limits.md)
- [A rack named `Rack #1` prevented the upgrade](bugs/api/rack-names-with-a-number-sign.md)
- [REST could not remove the unnamed vector](bugs/api/rest-kept-the-unnamed-vector.md)
- [The size limits of strict mode failed healthy shards, and missed concurrent writes](bugs/api/size-limits-of-strict-mode.md)
- [An update could not remove a name's strict-mode limit](bugs/api/strict-update-kept-removed-limits.md)
- [Unread HTTP/2 responses held the memory budget](bugs/api/unread-http2-responses.md)

## bugs/backups

- [The listing of a week's archive ended a node](bugs/backups/archive-listing-exhausted-memory.md)
- [A node with a stale map restored an alias's former collection](bugs/backups/archive-stale-map.md)
- [A replay applied archived entries without validation](bugs/backups/archived-entries-were-not-validated.md)
- [A deletion removed the files of another backup](bugs/backups/backup-deletion-trusted-a-listing.md)
- [A backup of a collection that was being restored was complete and empty](bugs/backups/backup-of-a-running-restore.md)
- [A backup reused an object that had failed verification](bugs/backups/backup-reused-damaged-object.md)
- [A complete backup shared objects whose damage no read had recorded](bugs/backups/backup-shared-unread-damage.md)
- [The runbook for a bad feed restored the wrong time, and wrote to the wrong point](bugs/backups/bad-feed-runbook.md)
- [A busy collection caused a gap in the archive of another](bugs/backups/busy-collection-caused-another-gap.md)
- [A jump of the clock deleted the retained backups](bugs/backups/clock-jump-expired-backups.md)
- [A coordinator deleted its complete backup](bugs/backups/complete-backup-deleted-itself.md)
- [A copy of a cluster changed the original's restores, and expired its backups](bugs/backups/copied-cluster-forked-the-archive.md)
- [Only a restore found a corrupt segment](bugs/backups/corrupt-segment-was-not-detected.md)
- [A damaged backup failed restores that an intact one covered](bugs/backups/damaged-backup-hid-an-intact-one.md)
- [A deletion beside tied clocks hid the last writes from `latest`](bugs/backups/deletion-beside-tied-clocks.md)
- [The deletion of a collection with many shards lost its last writes](bugs/backups/deletion-outran-the-archive.md)
- [A drain ignored a running restore, and its removal aborted it](bugs/backups/drains-during-restores.md)
- [A backup that failed while it stored its plan was never deleted](bugs/backups/failed-backup-stayed-incomplete.md)
- [Status 403 for a missing key failed every backup](bugs/backups/forbidden-read-of-a-missing-key.md)
- [A forged codebook in a snapshot lowered recall](bugs/backups/forged-codebook.md)
- [A forged index in a snapshot hid points](bugs/backups/forged-indexes.md)
- [A full backup did not end a damaged chain](bugs/backups/full-backup-did-not-end-a-chain.md)
- [A restore that did not fit got 500](bugs/backups/full-disk-restore-status.md)
- [Full disks refused all backups](bugs/backups/full-disks-refused-backups.md)
- [No backup could be deleted from a full directory store](bugs/backups/full-store-refused-deletions.md)
- [A hung directory store prevented starts, and restores never ended](bugs/backups/hung-directory-store.md)
- [A restore from a hung store delayed other restores](bugs/backups/hung-store-delayed-restores.md)
- [Disk images of cluster version 4 hid a second history](bugs/backups/images-of-cluster-version-4.md)
- [A shard upload replaced an index that was created while it ran](bugs/backups/index-created-during-upload.md)
- [The end of a restore undid the deletion of a payload index](bugs/backups/index-deleted-during-restore.md)
- [The first write to a restored shard logged its large filter for every batch](bugs/backups/large-filter-after-restore.md)
- [A manifest above 256 MiB was refused](bugs/backups/large-manifests-were-refused.md)
- [`latest` stopped at a damaged segment, and nothing reported it](bugs/backups/latest-ignored-a-damaged-segment.md)
- [`latest` from a running cluster's directory store restored an old state](bugs/backups/latest-missed-an-idle-segment.md)
- [`latest` restored a deleted collection](bugs/backups/latest-restored-a-deleted-collection.md)
- [After a return to disk images, `latest` restored the lost history](bugs/backups/latest-restored-a-lost-history.md)
- [A live restore behind an aborted move made its shard depend on one rack](bugs/backups/live-restore-behind-aborted-move.md)
- [A restore into a live shard left two of four replicas in one rack](bugs/backups/live-restore-broke-rack-tolerance.md)
- [A long replay filled a small disk](bugs/backups/long-replay-fills-a-small-disk.md)
- [A restore reverted a completed move](bugs/backups/moves-during-a-restore.md)
- [After a return to disk images, the time of the loss had the images' data](bugs/backups/old-disks-hid-a-gap.md)
- [Old disks hid a later schedule](bugs/backups/old-disks-hid-a-later-schedule.md)
- [One node without the store stopped all scheduled backups](bugs/backups/one-node-without-the-store.md)
- [One faulty replica failed or hung all backups and snapshots](bugs/backups/one-replica-failed-backups.md)
- [One lost response or unreadable summary failed backups](bugs/backups/one-store-fault-failed-backups.md)
- [An overlong backup name was reported as a failure of the store](bugs/backups/overlong-backup-name.md)
- [A collection's own backup skipped the check of its indexes](bugs/backups/own-backup-with-conflicting-index.md)
- [A paused machine dated writes too early](bugs/backups/paused-machine-dated-writes-too-early.md)
- [A scheduled backup blocks the deletions of release 0.3.0 (open)](bugs/backups/plans-blocked-earlier-releases.md)
- [A retention that was raised during a backup did not stop the expiry](bugs/backups/raised-retention-was-ignored.md)
- [A restore erased writes that were acknowledged after a recovery of its shard](bugs/backups/recovery-during-restore.md)
- [A rejected write blocked a shard restore](bugs/backups/rejected-write-blocked-restore.md)
- [The removal of a drained node destroyed snapshots](bugs/backups/removal-destroyed-snapshots.md)
- [A restarted node adopted the one wrong clock of three](bugs/backups/restarted-node-adopts-wrong-clock.md)
- [A shard restore after a recovery from a survivor restored nothing](bugs/backups/restore-after-survivor-recovery.md)
- [A restore that began during a drain blocks the replacement of a disk (open)](bugs/backups/restore-blocks-a-replacing-join.md)
- [`liveshard restore` failed during a metadata outage, although the restore completed](bugs/backups/restore-command-during-outage.md)
- [A restore was reported as complete before it could be read](bugs/backups/restore-completion.md)
- [The indexes of a restore were separate from its completion](bugs/backups/restore-config-atomicity.md)
- [A restore of many shards ended its node repeatedly](bugs/backups/restore-download-memory.md)
- [`restore --dry-run` accepted arguments that the restore refuses](bugs/backups/restore-dry-run-accepted-invalid-arguments.md)
- [Restoring a lost shard succeeded and restored nothing](bugs/backups/restore-of-recreated-shard.md)
- [Restoring a shard whose replica could not open never ended](bugs/backups/restore-of-unreadable-shard.md)
- [A shard restore succeeded without its points after all replicas had returned to old disks](bugs/backups/restore-on-old-disks.md)
- [The restore of a lost shard revived the vectors of a removed name](bugs/backups/restore-revived-removed-vectors.md)
- [A shard restore undid a delete by filter](bugs/backups/restore-undid-delete-by-filter.md)
- [A restored backup made its replicas panic at every start](bugs/backups/restored-backup-stopped-replicas.md)
- [A restore into an existing collection dropped the snapshot's metadata](bugs/backups/restored-metadata.md)
- [A restore succeeded without the payload indexes of its snapshot](bugs/backups/restored-payload-indexes.md)
- [The version of a restored point fell with its next write](bugs/backups/restored-point-versions.md)
- [A node that returned from a partition aborted backups and restores](bugs/backups/returning-node-aborted-backups.md)
- [A backup failed after 2 s of an S3 outage](bugs/backups/s3-closed-connections.md)
- [A shard restore waited for another shard](bugs/backups/shard-restore-awaited-another-shard.md)
- [A rejoin made intact snapshots unreadable](bugs/backups/snapshots-after-a-rejoin.md)
- [The snapshots of one collection blocked all backups](bugs/backups/snapshots-blocked-other-backups.md)
- [Snapshots were not scrubbed](bugs/backups/snapshots-were-not-scrubbed.md)
- [A backup that overlapped a split was not repeated](bugs/backups/split-ended-a-backup-retry.md)
- [After a split, one cluster's archive counted as two histories](bugs/backups/split-reported-a-false-fork.md)
- [A split during an outage of the store left a gap](bugs/backups/split-retired-unarchived-parents.md)
- [A refused write blocked restores to a time](bugs/backups/stale-write-blocked-restores.md)
- [A standby of release 0.4.0 restored a stale `latest`](bugs/backups/standby-restored-a-stale-latest.md)
- [`status` showed no gap between the end of a chain and the start of the next](bugs/backups/status-missed-an-ended-chain.md)
- [A snapshot upload was buffered without a limit](bugs/backups/upload-buffer.md)
- [`backup verify` missed the loss of the last segments of a split shard](bugs/backups/verification-missed-the-end-of-a-split-shard.md)
- [A restore undid acknowledged writes by filter](bugs/backups/writes-during-restores.md)
- [One wrong clock made restores return another time](bugs/backups/wrong-clock-restored-another-time.md)

## bugs/catalog

- [A collection that was created during a restart tolerated no failure](bugs/catalog/creation-beside-stopped-node.md)
- [A split just after a creation left neither side the node majority](bugs/catalog/creation-outran-its-count.md)
- [The deletion of a collection returned `false` although it had taken effect](bugs/catalog/deletion-denied-its-effect.md)
- [An alias was reported as red while its former collection was deleted](bugs/catalog/description-during-deletion.md)
- [After a forced name change, an isolated node used the old collection](bugs/catalog/forced-name-changes.md)
- [A lookup and its search resolved an alias differently](bugs/catalog/lookups-during-alias-swaps.md)
- [A waiter saw an older map after a newer one](bugs/catalog/map-seen-out-of-order.md)
- [Members served an old name from a removed node](bugs/catalog/members-serve-old-name.md)
- [An isolated node reported old collections and aliases as current](bugs/catalog/outdated-catalog-answers.md)
- [The lost replica of a recovered shard served an old alias](bugs/catalog/recovered-shard-served-old-alias.md)
- [A metadata recovery deleted the vectors of an added name](bugs/catalog/recovery-deleted-added-vectors.md)
- [A node that was removed in isolation served an old name](bugs/catalog/removed-node-serves-old-name.md)
- [Index requests that changed nothing kept writes and lookups from ending](bugs/catalog/repeated-index-requests.md)
- [A node with an older map applied the rules of a replaced payload index](bugs/catalog/stale-payload-schema.md)
- [Limits that applied to a request, and not to its result](bugs/catalog/unbounded-catalog-growth.md)
- [Collection metadata rounded large integers](bugs/catalog/unsigned-collection-metadata.md)
- [A committed metadata command could stop every voter](bugs/catalog/violated-invariant-stopped-voters.md)

## bugs/disk-space

- [An election stranded a replica on a full disk](bugs/disk-space/election-stranded-a-full-replica.md)
- [Without free inodes, deletions were refused](bugs/disk-space/exhausted-inodes.md)
- [Flushes took the space of deletions](bugs/disk-space/flushes-took-the-space-of-deletions.md)
- [A text index that outgrew the disk blocked all checkpoints](bugs/disk-space/index-outgrew-the-disk.md)
- [Light writes kept the files that compaction had replaced](bugs/disk-space/light-writes-kept-obsolete-files.md)
- [Three stalls of nearly full disks](bugs/disk-space/nearly-full-disks.md)
- [A new node exited on a full disk](bugs/disk-space/new-node-on-a-full-disk.md)
- [Obsolete index rows blocked the checkpoint that would free them](bugs/disk-space/obsolete-index-rows-blocked-checkpoints.md)
- [An omitted index did not fit beside its snapshot](bugs/disk-space/omitted-index-did-not-fit-again.md)
- [Deleting a snapshot did not free an omitted index](bugs/disk-space/snapshot-deletion-freed-no-omitted-index.md)
- [Splits took their disk space after their decision](bugs/disk-space/splits-filled-the-disk.md)
- [Two kinds of update filled all disks](bugs/disk-space/unestimated-updates.md)

## bugs/membership

- [An abandoned join forked the shard map](bugs/membership/abandoned-join-forks-map.md)
- [Both sides of a partition wrote after a removal](bugs/membership/both-sides-wrote-after-removal.md)
- [Two joins replaced a majority of the metadata voters](bugs/membership/concurrent-joins-took-metadata-majority.md)
- [The decision of a voter change was only in the log of the voter that it removed](bugs/membership/decision-only-in-removed-log.md)
- [A data directory without the file `node` was taken as empty](bugs/membership/directory-without-identity.md)
- [A node that was down during an announcement forked the shard map](bugs/membership/down-node-forks-map.md)
- [`drain` reported success for a node that had been replaced](bugs/membership/drain-of-a-replaced-node.md)
- [Two processes ran under one node id](bugs/membership/duplicate-node-ids.md)
- [Nodes without replicas, or one larger rack, took the node majority](bugs/membership/empty-nodes-took-the-node-majority.md)
- [A forked founder replaced the map of its cluster](bugs/membership/forked-founder-replaced-map.md)
- [A voter with lost entries crashed its leader](bugs/membership/forked-voter-crashed-leader.md)
- [The log of a former leader blocked every election](bugs/membership/former-leader-blocked-elections.md)
- [No command ended the wait for half of the peers](bugs/membership/half-of-peers-dead.md)
- [An ignored peer could not tell a node of its removal](bugs/membership/ignored-peer-hid-removal.md)
- [A join is refused for the registration of its own address](bugs/membership/join-behind-its-own-registration.md)
- [A join evicted a node that ran, or whose disk was needed](bugs/membership/join-evicts-needed-node.md)
- [A node that joined a recovered copy shut down the original cluster](bugs/membership/joined-copy-removed-originals.md)
- [A replica that needed a checkpoint blocked the replacement of a lost disk](bugs/membership/lagging-replica-blocked-a-replacement.md)
- [Late heartbeats counted as a crash loop](bugs/membership/late-heartbeats-as-crash-loop.md)
- [A late node took a skip and new voters for a recovered copy](bugs/membership/late-node-refused-new-voters.md)
- [A second split postponed the minority's refusal](bugs/membership/late-refusal-after-a-second-split.md)
- [A learner hid the wait for a lost voter](bugs/membership/learner-hid-awaited-voter.md)
- [A join that was logged but not cached was refused forever](bugs/membership/logged-join-refused-forever.md)
- [A minority acknowledged writes for two seconds](bugs/membership/minority-acknowledged-writes.md)
- [A minority applied a drain](bugs/membership/minority-applied-drain.md)
- [A partitioned node removed running nodes](bugs/membership/partitioned-node-removed-running-nodes.md)
- [Four of five metadata voters ran, and elected nobody](bugs/membership/passive-log-blocked-election.md)
- [A forced removal counted replicas with undiscovered damage](bugs/membership/removal-beside-latent-corruption.md)
- [A forced removal was judged by the cached map](bugs/membership/removal-by-cached-map.md)
- [A removal was checked before it was proposed, and not when it applied](bugs/membership/removal-checked-before-commit.md)
- [Forced removals did not end the wait for two dead voters](bugs/membership/removal-of-two-dead-voters.md)
- [A removal accepted the verification of an abandoned request](bugs/membership/removal-reused-old-verification.md)
- [Both sides of a split wrote after a restart](bugs/membership/restart-undid-a-majority-change.md)
- [A returning node undid metadata changes](bugs/membership/returning-node-undid-metadata.md)
- [A second cluster of several nodes kept serving](bugs/membership/second-cluster-of-several-nodes.md)
- [`status` kept proposing a pending removal first](bugs/membership/status-repeated-pending-removal.md)
- [A voter change that no cached map had hid the loss of the metadata majority](bugs/membership/voter-change-missing-from-cached-maps.md)
- [Drained nodes kept the metadata majority](bugs/membership/votes-of-drained-nodes.md)

## bugs/memory

- [Steps that ran alone took the memory of four](bugs/memory/allocator-kept-parsed-payloads.md)
- [An upsert of 17 MB ended a node of 2 GiB](bugs/memory/batch-upsert-memory.md)
- [A bulk load got 429 at once from an empty node](bugs/memory/bodies-did-not-wait-for-memory.md)
- [A small upsert into 4,096 shards ended all nodes](bugs/memory/buffer-blocks-of-many-shards.md)
- [A returning node exhausted its memory at every start](bugs/memory/catch-up-memory.md)
- [Large reads waited for each other for 30 s](bugs/memory/circular-memory-waits.md)
- [Many collections ended a node at every start](bugs/memory/collections-exhaust-memory.md)
- [A transfer or a restore brought a replica that did not fit](bugs/memory/copied-replica-memory.md)
- [Concurrent scrolls with a large limit ended the node](bugs/memory/deep-scroll-memory.md)
- [One large deferred row made an idle node refuse requests on its field](bugs/memory/deferred-rows-refused-reads.md)
- [Delegated searches ended their delegate](bugs/memory/delegated-search-memory.md)
- [Exhausted file descriptors refused writes for memory](bugs/memory/exhausted-descriptors-refused-writes.md)
- [Saving or loading a text index needed five times its memory](bugs/memory/field-file-memory.md)
- [One query with a large filter ended a node](bugs/memory/filter-memory.md)
- [Flushes queued behind merges and training, and some charges ended early](bugs/memory/flushes-behind-background-jobs.md)
- [Hedges made a legal read exceed the memory limit per request](bugs/memory/hedged-read-memory.md)
- [Idle connections ended a node far below `max_connections`](bugs/memory/idle-connection-memory.md)
- [One write under a text index ended all replicas, and again at every start](bugs/memory/index-terms-exhausted-memory.md)
- [A large deletion, or the upserts before it, ended a full node (open in part)](bugs/memory/large-deletion-ends-a-full-node.md)
- [Payload updates ended a node whose memory limit was lowered after its start](bugs/memory/lowered-memory-limit.md)
- [The mean of large sparse vectors ended its coordinator](bugs/memory/mean-of-sparse-vectors.md)
- [Steps with large texts ran one at a time](bugs/memory/measured-parsing-memory.md)
- [One `order_by` scroll over an array field ended the node](bugs/memory/order-by-array-memory.md)
- [Concurrent payload scans ended the node](bugs/memory/payload-scan-memory.md)
- [A phrase on a large text ended all replicas, and again at every start](bugs/memory/phrase-exhausted-memory.md)
- [Points can fill the memory of a node (open)](bugs/memory/points-fill-memory.md)
- [A burst of upserts through many coordinators ended a leader, and then its successor](bugs/memory/queued-proposal-memory.md)
- [Slow reads beside overwrites ended a node](bugs/memory/reads-beside-overwrites.md)
- [The points that a node had missed ended it after its return](bugs/memory/returning-node-memory.md)
- [The send queues to slow peers were in no share](bugs/memory/send-queue-memory.md)
- [A split by a large factor ended all nodes of its shard](bugs/memory/split-memory.md)
- [Splits bypassed the admission of replicas](bugs/memory/splits-bypass-the-replica-admission.md)
- [Custom stop words made a small request end a node](bugs/memory/stop-words-in-each-condition.md)
- [A training ended a node, and again at every start](bugs/memory/training-exhausted-memory.md)
- [Filling a new vector name ended the node](bugs/memory/vector-backfill-memory.md)

## bugs/migration

- [A filtered pass failed while points were added](bugs/migration/filtered-pass-failed-beside-insertions.md)
- [A filtered pass unlocked an unequal copy](bugs/migration/filtered-pass-unlocked-an-unequal-copy.md)
- [An interrupted pass allowed a plain `--unlock` of a filtered copy](bugs/migration/interrupted-pass-allowed-a-plain-unlock.md)
- [`migrate` wrote to Qdrant, and compared it with itself](bugs/migration/migration-did-not-identify-servers.md)
- [A source in strict mode could not be migrated](bugs/migration/migration-from-strict-mode.md)
- [`migrate` ignored `--shards` for an existing target](bugs/migration/migration-ignored-shard-count.md)
- [`migrate` never accepted a replicated integer from 2^63](bugs/migration/migration-of-rounded-replicas.md)
- [`migrate --update` could not replace a point of 30 to 32 MiB](bugs/migration/migration-precondition-exceeded-body-limit.md)
- [`migrate` verified what one peer of Qdrant showed](bugs/migration/migration-read-one-peer.md)
- [`migrate` reverted a write between its read and its write](bugs/migration/migration-reverted-concurrent-writes.md)
- [`migrate` reverted the application's writes](bugs/migration/migration-reverted-foreign-writes.md)
- [`migrate` changed a payload with the reserved key](bugs/migration/migration-rewrote-reserved-key.md)
- [`migrate` rounded an integer that a replica held exactly](bugs/migration/migration-rounded-a-second-integer.md)
- [`migrate` rounded vectors that only declared `float16`](bugs/migration/migration-rounded-float32-vectors.md)
- [`migrate` refused the target that it had just created](bugs/migration/migration-without-state-file.md)
- [A list of one stop word language blocked later passes](bugs/migration/stop-words-blocked-later-passes.md)

## bugs/monitoring

- [The example alerts misreported an isolated node](bugs/monitoring/alerts-of-an-isolated-node.md)
- [The console showed an outage as good service](bugs/monitoring/console-hides-failures.md)
- [The console misled during faults](bugs/monitoring/console-misled-during-faults.md)
- [A restarted node misjudged a peer that had died before its start](bugs/monitoring/downtime-of-unheard-peer.md)
- [`status` was `Healthy` while one rack had a shard's majority](bugs/monitoring/healthy-status-hid-a-shared-rack.md)
- [An isolated node reported a running split as completed](bugs/monitoring/isolated-node-reported-no-split.md)
- [A node without its disk was ready before its replicas were rebuilt](bugs/monitoring/readiness-after-disk-loss.md)
- [A rebuild that always failed kept a node unready](bugs/monitoring/readiness-beside-failing-rebuild.md)
- [`status` counts a shard that waits for its witness as available](bugs/monitoring/status-hides-wait-for-witness.md)
- [`status` did not name the transfer that kept an only replica waiting](bugs/monitoring/status-named-no-cancellation.md)
- [`status` named no remedy, or one that did not work](bugs/monitoring/status-named-no-working-remedy.md)
- [`status` proposes the removal of the only intact copy](bugs/monitoring/status-proposes-removing-intact-copy.md)

## bugs/network

- [Failed links, name resolution and reconnection](bugs/network/failed-links.md)
- [Reads replaced a distant leader, and redirects failed a large write](bugs/network/failovers-on-distant-links.md)
- [A forced removal through a node with a failed link took the last copy](bugs/network/forced-removal-beside-failed-link.md)
- [A large entry on a slow link deposed all leaders](bugs/network/large-entries-on-slow-links.md)
- [A burst of connections was reset](bugs/network/listen-backlog.md)
- [A saturated link kept its leadership, and slow followers took one](bugs/network/slow-links-and-leaders.md)
- [Peer connections that stalled while heartbeats passed](bugs/network/stalled-peer-connections.md)
- [Requests failed beside one dead and one starved replica](bugs/network/starved-survivor.md)

## bugs/recovery

- [The check of a replacing join blocked two recoveries](bugs/recovery/join-check-blocked-recoveries.md)
- [A shard recovery reported a conflict with a survivor of an older release](bugs/recovery/older-survivor-false-conflict.md)
- [`export-orphan` failed, or silently omitted vectors or writes](bugs/recovery/orphan-export-was-incomplete.md)
- [The last copy of a recreated shard was deleted from `outdated/`](bugs/recovery/outdated-files-deleted-after-recovery.md)
- [A voter with an outdated log ignored the removal that it advised](bugs/recovery/outdated-log-ignored-removal.md)
- [A recovered copy of a data directory made the running originals exit](bugs/recovery/recovered-copy-removes-originals.md)
- [A survivor kept following its lost leader after `recover shard`](bugs/recovery/recovery-during-catch-up.md)
- [`recover shard` preferred an uncommitted term](bugs/recovery/recovery-from-uncommitted-term.md)
- [A recovery emptied shards whose parent a survivor had](bugs/recovery/recovery-ignored-retired-parent.md)
- [A metadata recovery replayed an overwritten deletion](bugs/recovery/recovery-replayed-overwritten-command.md)
- [A metadata recovery reused the versions and ids of a skip](bugs/recovery/recovery-reused-skipped-versions.md)
- [`recover shard` selected a worse source than it had](bugs/recovery/recovery-selected-a-worse-source.md)
- [A shard recovery selected an older former replica](bugs/recovery/recovery-selected-older-replica.md)
- [A metadata recovery undid an acknowledged deletion](bugs/recovery/recovery-undid-deletion.md)
- [A rejoin deleted the last copies of a collection that a metadata recovery had lost](bugs/recovery/rejoin-deleted-lost-collection.md)
- [A rejoin discarded SIGTERM](bugs/recovery/rejoin-discarded-sigterm.md)
- [A rejoin is refused with a false reason beside an only survivor](bugs/recovery/rejoin-refused-beside-only-survivor.md)
- [A recovery during a split left the replicas of a new shard different](bugs/recovery/second-cutover-diverged-children.md)
- [A second metadata recovery reused the ids of the first](bugs/recovery/second-recovery-reused-ids.md)
- [A survivor ignored the map of a metadata recovery](bugs/recovery/survivor-ignored-the-founder.md)
- [A node acted on a map that it had not stored](bugs/recovery/unstored-map.md)

## bugs/rollback-detection

- [`--assume-current-disk` violated a recorded fence](bugs/rollback-detection/assumed-disk-ignores-fences.md)
- [With five or more voters, old disks accepted a deposed leader](bugs/rollback-detection/deposed-leader-admitted-old-disks.md)
- [A forgotten drop erased the evidence of a truncation](bugs/rollback-detection/forgotten-drop-lost-its-evidence.md)
- [A forgotten transfer cost a node its only replicas](bugs/rollback-detection/forgotten-transfer-lost-only-replica.md)
- [Founders without another node in `--join` served an old disk](bugs/rollback-detection/founder-without-join-addresses.md)
- [A late rejection discarded a replica that its fence had made safe](bugs/rollback-detection/late-rejection-after-fence.md)
- [A late rejection of an old disk cost a node its only replicas](bugs/rollback-detection/late-rejection-lost-only-replica.md)
- [A peer that had missed a stamp never received it](bugs/rollback-detection/missed-stamp-announcement.md)
- [An obsolete stamp rejected a repaired disk](bugs/rollback-detection/obsolete-stamp-rejected-repaired-disk.md)
- [The orderly reboot of a rack waited for a node that died meanwhile](bugs/rollback-detection/rack-reboot.md)
- [An accepted truncation revived the boot record of an old disk](bugs/rollback-detection/rejected-boot-record.md)
- [A node with a truncated WAL gave up its only replicas](bugs/rollback-detection/rejected-stamp-lost-only-replica.md)
- [The removed witness of three nodes confirmed an old disk](bugs/rollback-detection/removed-witness-of-three.md)
- [A removed witness confirmed an old disk](bugs/rollback-detection/removed-witness.md)
- [The boot record did not cover a new replica](bugs/rollback-detection/replica-without-boot-record.md)
- [A second orderly reboot recorded no witnessed stop](bugs/rollback-detection/second-reboot.md)
- [A rolled-back sole voter ignored the target of its transfer](bugs/rollback-detection/sole-voter-forgets-transfer.md)
- [Old and empty disks that no node can detect](bugs/rollback-detection/undetectable-old-disks.md)
- [A removal ended the wait of an old disk](bugs/rollback-detection/undetected-rollback-after-removal.md)

## bugs/search

- [Stop words with a diacritic were kept](bugs/search/accented-stop-words-were-kept.md)
- [Facets of an array field stalled the searches of other collections](bugs/search/array-facet-cost.md)
- [A burst of exact searches ended a node](bugs/search/burst-of-exact-searches.md)
- [`dbsf` inverted a sparse `mmr` prefetch](bugs/search/dbsf-inverted-a-sparse-mmr-prefetch.md)
- [`dbsf` discarded the scores of an `mmr` prefetch](bugs/search/dbsf-over-mmr.md)
- [Deleted rows made replicas return different hits](bugs/search/deleted-rows-and-replica-results.md)
- [Searches by many examples had a fixed number of candidates](bugs/search/discovery-recall.md)
- [A filtered search returned no hits although millions of points matched](bugs/search/distant-filter-without-hits.md)
- [A dot product search missed a point's own vector](bugs/search/dot-search-missed-own-vector.md)
- [A filter that excluded the nearest categories had a recall of 0.92](bugs/search/excluded-categories-lowered-the-recall.md)
- [An expired read kept running, and blocked large requests](bugs/search/expired-read-keeps-running.md)
- [A read waited for a hung disk after its hedge had failed](bugs/search/failed-hedge.md)
- [A result of 84 MB counted as 512 MiB](bugs/search/first-page-size.md)
- [The hits of a formula kept the `order_value` of a prefetch](bugs/search/formula-kept-order-value.md)
- [A fusion ranked a point by its worst position](bugs/search/fusion-of-repeated-points.md)
- [A grouped query capped a formula between another formula and a fusion](bugs/search/grouped-nested-formula.md)
- [A grouped query with a prefetch returned no groups](bugs/search/grouped-prefetch-without-keys.md)
- [`idf` counted empty vectors](bugs/search/idf-counted-empty-vectors.md)
- [A rare search took eight round trips](bugs/search/joined-search-round-trips.md)
- [A probe budget shifted the pages of a green collection seconds after its last write](bugs/search/late-budget-shifts-pages.md)
- [Long vectors were missed, and the low recall caused no training](bugs/search/long-vectors-after-training.md)
- [A Manhattan search for one result stopped too early](bugs/search/manhattan-recall-of-small-limits.md)
- [BM25 queries missed migrated documents](bugs/search/migrated-bm25-vectors-missed-words.md)
- [`mmr` weighed scores with `idf` against similarities without it](bugs/search/mmr-mixed-idf-and-plain-similarities.md)
- [Replicas disagreed on a scan of more than 262,144 codes](bugs/search/order-of-long-scans.md)
- [A phrase under the prefix tokenizer required its stop words](bugs/search/prefix-phrase-required-stop-words.md)
- [Under a prefix tokenizer, a phrase matched and deleted too many points](bugs/search/prefix-phrases.md)
- [A datetime range without bounds matched no point through REST](bugs/search/range-without-bounds.md)
- [Reads failed behind a long write](bugs/search/reads-behind-a-long-write.md)
- [Harder queries had a recall of 0.92 to 0.95 after easy ones had lowered the probe budget](bugs/search/recall-after-a-lowered-budget.md)
- [A distant query missed a cluster of almost equal vectors](bugs/search/recall-of-almost-equal-vectors.md)
- [Error bounds were too narrow for a topic outside the projection](bugs/search/recall-of-correlated-tails.md)
- [Probing converged although better rows were in other lists](bugs/search/recall-of-distant-queries.md)
- [The rounding error of a query was parallel to its neighbors' residuals](bugs/search/recall-of-locations.md)
- [Term queries with noise of ±0.03 to ±0.06 had a recall of 0.86 to 0.94](bugs/search/recall-of-noisy-term-vectors.md)
- [Recall fell below 0.95 for some kinds of query](bugs/search/recall-of-unseen-topics.md)
- [A collection without writes kept a probe budget that was too low](bugs/search/recall-under-a-probe-budget.md)
- [A rescored hit did not match the filter of its prefetch](bugs/search/rescored-hits-and-prefetch-filters.md)
- [Wide searches of binary vectors had 36 times the documented score error](bugs/search/rounded-query-scores.md)
- [The rounds of a deep page could change its first ranking](bugs/search/rounds-of-a-deep-page.md)
- [A scanning search delayed the searches of other clients](bugs/search/scanning-search-in-batch.md)
- [A search saw a part of an atomic write](bugs/search/search-saw-part-of-a-write.md)
- [A dot product among the shorter vectors had a recall of 0.93](bugs/search/short-vectors-lowered-the-recall.md)
- [A search misses a single close match beside real neighbors](bugs/search/single-close-match.md)
- [Tokens depended on the build](bugs/search/tokens-depended-on-the-build.md)
- [A filter without an index had a recall of 0.90 to 0.93 under a probe budget](bugs/search/unindexed-filter-recall.md)
- [A cosine collection with zero vectors retrained after each failover](bugs/search/zero-vectors-counted-as-drift.md)

## bugs/security

- [A client without a key ended a node, stalled it or locked others out](bugs/security/clients-without-a-key.md)
- [Errors of the command line printed misplaced secrets](bugs/security/errors-printed-secrets.md)
- [Idle connections delayed all new ones](bugs/security/idle-connections-without-a-key.md)
- [A description revealed the token that passes a migration lock](bugs/security/lock-token-allowed-writes.md)
- [A revoked token was authenticated](bugs/security/revoked-token-was-authenticated.md)
- [Commands needed system certificates for `http://`](bugs/security/system-certificates.md)
- [A secret without quotes became another secret](bugs/security/unquoted-secret-was-converted.md)

## bugs/storage

- [Concurrent atomic writes deadlocked at the limit on open files](bugs/storage/atomic-write-descriptor-deadlock.md)
- [Payload compaction starved vector compaction](bugs/storage/compaction-starvation.md)
- [A corrupt cached page was never replaced](bugs/storage/corrupt-cached-page.md)
- [One corrupt byte cancelled every split, and was not repaired](bugs/storage/corrupt-file-cancelled-splits.md)
- [A corrupt metadata checkpoint stopped a small cluster](bugs/storage/corrupt-metadata-checkpoint.md)
- [A corrupt record kept intact files from being compacted](bugs/storage/corrupt-record-blocked-its-extent.md)
- [A corrupt record stopped all checkpoints, even after its deletion](bugs/storage/corrupt-record-blocks-checkpoints.md)
- [Deleting all points freed almost nothing](bugs/storage/dead-tail-records.md)
- [Two replicas with different corrupt records never repaired each other](bugs/storage/disjoint-corrupt-records.md)
- [A restart made a corrupt replica healthy](bugs/storage/forgotten-corruption.md)
- [One hung request on a data file went unreported](bugs/storage/hung-data-file-request.md)
- [Hung disks](bugs/storage/hung-disks.md)
- [The last pass of an index build made writes wait for the disk](bugs/storage/index-build-blocks-writes.md)
- [With mixed record sizes, compaction filled the disk or freed nothing](bugs/storage/mixed-record-sizes.md)
- [A record without an intact copy blocks other work](bugs/storage/record-without-intact-copy.md)
- [The scrub skipped files that were due while their node was down](bugs/storage/scrub-after-downtime.md)
- [After a split, replicas could not repair each other's records](bugs/storage/split-prevented-record-repair.md)
- [An unreadable codebook or stamp file kept a node from starting](bugs/storage/unreadable-small-files.md)
- [An update of one corrupt point blocked its shard](bugs/storage/update-of-a-corrupt-point.md)
- [A join evicted the only intact copy, because a waiting replica hid its corruption](bugs/storage/waiting-replica-hid-corruption.md)

## bugs/tests

- [The rebuild benchmark gave spare nodes too little memory](bugs/tests/benchmark-starved-spare-nodes.md)
- [The linearizability check did not finish](bugs/tests/checker-did-not-finish.md)
- [The simulation excused exits and endless requests](bugs/tests/excused-exits-and-hangs.md)
- [Expected failures were bound to seeds](bugs/tests/expected-failures-were-bound-to-seeds.md)
- [Failing seeds of the candidate for release 0.5.0](bugs/tests/failing-seeds-of-release-0-5-0.md)
- [The simulated flood blocked the load that its cleanup awaited](bugs/tests/flood-blocked-the-training-load.md)
- [The G7 checker accepted any error](bugs/tests/g7-checker-accepted-any-error.md)
- [The G7 checker judged a write by an outdated map](bugs/tests/g7-checker-used-an-outdated-map.md)
- [Open bugs had no expected failure, and scripts could hide a fix](bugs/tests/open-bugs-had-no-expected-failure.md)
- [The power-loss test could keep the page cache](bugs/tests/power-loss-test-kept-page-cache.md)
- [Two simulator tests had preconditions that depended on the schedule](bugs/tests/preconditions-depended-on-the-schedule.md)
- [Review of the tests that changed with cluster version 4](bugs/tests/review-of-the-tests-for-cluster-version-4.md)
- [Review of the tests that changed with cluster version 5](bugs/tests/review-of-the-tests-for-cluster-version-5.md)
- [A script expected service without a metadata majority](bugs/tests/script-expected-service-without-a-majority.md)
- [Second review of the tests that changed with cluster version 5](bugs/tests/second-review-of-the-tests-for-cluster-version-5.md)
- [The simulation destroyed a disk beside an unmounted one](bugs/tests/simulation-lost-two-disks.md)
- [A step of the random simulation began while a drained node rejoined](bugs/tests/simulation-step-began-during-a-rejoin.md)
- [Three simulation seeds ended without service](bugs/tests/three-seeds-end-without-service.md)
- [The test of a fall of recall became weaker](bugs/tests/weakened-recall-test.md)

## bugs/transfers

- [An aborted fill started again](bugs/transfers/aborted-fill-restarted.md)
- [Rebuilds that could not finish blocked those that could](bugs/transfers/blocked-rebuilds-kept-their-slots.md)
- [Transfers ignored a quota below one CPU, and the Kubernetes example had no quota](bugs/transfers/cpu-quotas-and-requests.md)
- [A node in a crash loop was never rebuilt](bugs/transfers/crash-loop-prevented-rebuilds.md)
- [A rack drained node by node overloaded the cluster](bugs/transfers/drain-splits-replica-sets.md)
- [A drop waited for a verification that nobody ran](bugs/transfers/drop-awaited-obsolete-verification.md)
- [A drop delayed the rebuild of its shard](bugs/transfers/drop-delayed-rebuild.md)
- [A drop kept a replica with undetected damage](bugs/transfers/drop-kept-undetected-damage.md)
- [A new replication factor missed the shards of a starting split](bugs/transfers/factor-update-missed-split-children.md)
- [A fill took a small node above its limit for points](bugs/transfers/fill-exceeded-the-point-limit.md)
- [A corrupt, full or starting replica counted as healthy](bugs/transfers/impaired-replicas-counted-as-healthy.md)
- [A late node kept retired replicas](bugs/transfers/late-node-kept-retired-replicas.md)
- [A lower replication factor dropped the only replica that was not draining](bugs/transfers/lower-factor-dropped-new-replica.md)
- [A node in maintenance copied a shard whose leader had moved](bugs/transfers/maintenance-copied-shard-after-move.md)
- [Maintenance stopped the rack repair](bugs/transfers/maintenance-stopped-rack-repair.md)
- [Writes outpaced a move, or a rebuild beside many writers](bugs/transfers/moves-and-many-writers.md)
- [A power loss just after a cutover needed a long-dead node](bugs/transfers/power-loss-after-cutover.md)
- [A rebuild never ended while writes outpaced it](bugs/transfers/rebuild-outrun-by-writes.md)
- [A rebuild cycled through nodes without memory, and `status` hid a full node](bugs/transfers/rebuild-repeated-on-full-nodes.md)
- [A repeated `replication_factor` aborts a `drop_replica`](bugs/transfers/repeated-factor-aborts-drop.md)
- [A rack with under half of the nodes had the node majority](bugs/transfers/returned-nodes-made-a-rack-critical.md)
- [A returning node deleted the only intact copy of a record](bugs/transfers/returning-node-deleted-intact-copy.md)
- [A running `replicate_shard` overrode a later `replication_factor`](bugs/transfers/running-copy-overrode-replication-factor.md)
- [Throttled transfers copied nothing](bugs/transfers/throttled-transfers-livelock.md)
- [A rebuild never ended beside more writes than its leader could delay](bugs/transfers/writes-that-cannot-be-delayed.md)

## bugs/upgrades

- [Consecutive forced removals do not end the wait of voters on release 0.2.0](bugs/upgrades/consecutive-removals-beside-release-0-2-0.md)
- [A failed rise of the cluster version prevented a downgrade](bugs/upgrades/failed-version-rise.md)
- [`--max-cluster-version` was silently ignored in a join](bugs/upgrades/ignored-max-cluster-version.md)
- [An empty node cannot join after an upgrade that no cached map has](bugs/upgrades/join-after-uncached-upgrade.md)
- [A large upsert used the latest analyzer during an upgrade](bugs/upgrades/large-upsert-used-the-latest-analyzer.md)
- [Shards read datetimes by different rules in cluster version 1](bugs/upgrades/mixed-release-datetimes.md)
- [A codebook was calibrated for another search than the one that used it](bugs/upgrades/mixed-release-recall.md)
- [Pages that shift without a write](bugs/upgrades/pages-at-a-version-rise.md)
- [Pages repeated points while two releases were mixed](bugs/upgrades/pages-of-mixed-releases.md)
- [A node could not rejoin once its binary had been replaced](bugs/upgrades/rejoin-after-binary-replacement.md)
- [A forced removal through the other release did not end a wait](bugs/upgrades/removal-between-releases.md)
- [A removal counted a replica of 0.3.0 that had no files](bugs/upgrades/removal-counted-replica-without-files.md)
- [Removed nodes of an old release kept serving](bugs/upgrades/removed-nodes-of-an-old-release.md)
- [A restore brought a later codebook into cluster version 1](bugs/upgrades/restored-codebook-in-version-1.md)
- [A stopped upgrade took a partitioned member for a dead one](bugs/upgrades/stopped-upgrade-formed-old-majority.md)
- [An upgraded node ignored a witnessed stop of release 0.2.0](bugs/upgrades/upgrade-ignored-a-witnessed-stop.md)
- [An upgraded node deleted the writes of an old disk](bugs/upgrades/version-3-deleted-forked-writes.md)
- [Two checks were skipped at cluster version 3](bugs/upgrades/version-3-guards.md)

## bugs/wal

- [Accepting a truncated WAL had no effect beside a dead peer](bugs/wal/accepted-truncation-beside-dead-peer.md)
- [Accepting a truncated WAL cost a single node all its data](bugs/wal/accepted-truncation-lost-node.md)
- [One damaged WAL entry made all only replicas of a node unusable](bugs/wal/corrupt-wal-cost-only-replica.md)
- [Damage to the WAL was ignored at its end, and fatal where it did not matter](bugs/wal/damaged-wal-end.md)
- [A tolerated WAL header became fatal at the next start](bugs/wal/damaged-wal-header-became-fatal.md)
- [A hung log file blocked writes through all nodes](bugs/wal/hung-log-file.md)
- [One damaged sector cost an only replica its later writes](bugs/wal/one-sector-cost-an-only-replica.md)
- [One entry that could not be applied pinned the shared WAL](bugs/wal/pinned-wal.md)
- [A WAL salvage emptied an undamaged shard](bugs/wal/salvage-emptied-undamaged-shard.md)
- [A salvaged WAL kept its fences](bugs/wal/salvage-kept-fences.md)
- [Damage to one shard's WAL entry cost other shards their writes](bugs/wal/salvage-lost-writes-of-other-shards.md)
- [An only replica silently lost its last write before a power loss](bugs/wal/undetected-wal-damage.md)
- [Damage in a later WAL file outlasted the repair of an earlier one](bugs/wal/unread-wal-damage.md)
- [An unwritable commit record hung the writes of only replicas](bugs/wal/unwritable-commit-record.md)
- [A bad sector or a damaged header made an intact WAL unusable](bugs/wal/wal-bad-sectors.md)

## bugs/writes

- [One batch occupied all apply threads](bugs/writes/apply-thread-fairness.md)
- [A conditional vector update of a missing point succeeded](bugs/writes/conditional-update-of-missing-point.md)
- [Handovers used up the retry timeout of a write](bugs/writes/handovers-used-up-the-retry-timeout.md)
- [A batch with operations by filter got the wrong status](bugs/writes/mixed-batch-statuses.md)
- [An overload limit outlasted an idle period](bugs/writes/overload-after-idleness.md)
- [A write beyond a payload limit was applied in part](bugs/writes/payload-limits-across-shards.md)
- [A size limit refused writes that add nothing](bugs/writes/size-limit-refused-writes-that-add-nothing.md)
- [Small writes with a high cost passed the window, and blocked all searches](bugs/writes/small-writes-with-a-high-cost.md)
- [A refused write to several shards got status 504](bugs/writes/statuses-of-multi-shard-writes.md)
- [An entry larger than a peer message](bugs/writes/unbounded-entry-size.md)
- [An update stored a payload that no upsert accepts](bugs/writes/update-beyond-the-payload-depth.md)
- [One `update_filter` occupied all apply threads](bugs/writes/update-filter-occupied-apply-threads.md)
- [After a rise of its latency, a shard refused a load that it could carry](bugs/writes/window-after-a-latency-rise.md)
- [A running batch wrote to the successor of a removed vector](bugs/writes/write-crossed-vector-name-removal.md)

## not-shipped

- [Training, distributing and replacing codebooks](not-shipped/codebook-lifecycle.md)
- [The cost of a filter in one part of a search](not-shipped/filter-cost.md)
- [The first reads of a new replica](not-shipped/new-replica-reads.md)
- [Refusing requests under overload](not-shipped/overload.md)
- [Batching the parts of reads](not-shipped/part-batching.md)
- [Independent check of the promises](not-shipped/promise-check.md)
- [Converting two protocols into one model](not-shipped/protocol-conversion.md)
- [One rate controller](not-shipped/rate-controller.md)
- [The read barrier](not-shipped/read-barrier.md)
- [Choosing replicas, retrying and hedging](not-shipped/read-routing.md)
- [Bursts around a transfer](not-shipped/rebuild-bursts.md)
- [Waiting for vectors and payloads that are not cached](not-shipped/record-reads.md)
- [Replica placement](not-shipped/replica-placement.md)
- [Isolating expensive requests](not-shipped/request-isolation.md)
- [Lowering the cost of a search](not-shipped/search-cost.md)
- [Two phases of a search](not-shipped/search-phases.md)
- [Silent, stalling and slow leaders](not-shipped/silent-leaders.md)
- [The random whole-cluster fault test](not-shipped/simulation.md)
- [Consistent pages of an approximate search](not-shipped/stable-pages.md)
- [One plan and one merge for all shard groups](not-shipped/vector-scan-plans.md)
- [What limits searches on 120 machines](not-shipped/wide-cluster.md)
- [Lowering the cost of a write](not-shipped/write-cost.md)
