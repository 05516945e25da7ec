//! When a group takes a checkpoint, and how much log it keeps behind one.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use liveshard_raft::{AUDIT_INTERVAL, Log};
use liveshard_wal::find_first_index;
use tokio::time::Instant;

use crate::{Group, Replication};

const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A full disk retains entries for an archive only while that advances this often.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct Retention {
    /// The index of the last durable checkpoint.
    pub checkpoint_index: Option<u64>,
    /// An applied index that the next checkpoint must cover.
    pub requested_index: Option<u64>,
    /// From `StateMachine::get_archived_index`, with the time of its last change.
    pub archived_index: Option<(u64, Instant)>,
    /// The last index from before the WAL began to mirror the entries of this sole voter.
    pub unmirrored_index: Option<u64>,
}

impl Retention {
    pub fn set_archived_index(&mut self, index: Option<u64>) {
        if self.archived_index.map(|(index, _)| index) != index {
            self.archived_index = index.map(|index| (index, Instant::now()));
        }
    }

    /// Requests a checkpoint for the entries that a sole voter has only once: those from before a
    /// change of the voters, a salvage or an upgrade. Returns whether it did.
    pub fn cover_unmirrored_entries(&mut self, is_mirrored: bool, log: &Log) -> bool {
        if !is_mirrored {
            self.unmirrored_index = None;
            return false;
        }
        let index = *self.unmirrored_index.get_or_insert(log.get_last_index());
        let covered_index = self.checkpoint_index.max(self.requested_index);
        let is_due = covered_index.unwrap_or(0) < index && index <= log.get_applied_index();
        if is_due {
            self.requested_index = Some(index);
        }
        is_due
    }

    pub fn is_checkpoint_requested(&self) -> bool {
        self.requested_index > self.checkpoint_index
    }
}

impl Replication {
    /// Checkpoints all groups and waits until the WAL has released their purged entries, so that a
    /// restart has little to read and to replay. Does not return while the disk is stalled or full.
    pub async fn shorten_log(&self) {
        join_all(self.list_groups().iter().map(Group::create_checkpoint)).await;
        while self.0.context.wal.has_unused_files() {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
    }

    /// Keeps the groups that cannot apply or archive, and so cannot purge, from pinning the files of the WAL.
    pub(crate) async fn relocate_unapplied_entries(self) {
        let wal = &self.0.context.wal;
        loop {
            tokio::time::sleep(AUDIT_INTERVAL).await;
            let mut pinning_indexes = wal.get_pinning_groups();
            pinning_indexes.retain(|&replica_id, index| {
                self.find_group(replica_id).is_none_or(|group| {
                    let archived_index = group.0.driver.lock().retention.archived_index;
                    group.get_status().is_stopped
                        || !group.has_applied(*index)
                        || archived_index.is_some_and(|(index, time)| {
                            let max_bytes = self.0.context.options.transfer_retention_bytes;
                            (time.elapsed() >= ARCHIVE_TIMEOUT
                                || wal.find_index_over_budget(replica_id, max_bytes) > Some(index))
                                && group.has_small_archive_backlog(index)
                        })
                })
            });
            let replica_ids = BTreeSet::from_iter(pinning_indexes.into_keys());
            // The WAL has reported an unreadable entry itself.
            if let Err(error) = wal.relocate_entries(&replica_ids).await {
                tracing::debug!(%error, "cannot relocate WAL entries");
            }
        }
    }

    /// See [`liveshard_wal::Wal::write_summary`].
    pub async fn write_wal_summary(&self) {
        self.0.context.wal.write_summary().await;
    }
}

impl Group {
    /// Returns once a checkpoint that covers the current applied index is durable, or `None` if the
    /// group stops first. The value is the index of that checkpoint.
    pub async fn create_checkpoint(&self) -> Option<u64> {
        let index = self.request_checkpoint(u64::MAX);
        loop {
            let checkpoint_ended = self.0.checkpoint_ended.notified();
            {
                let driver = self.0.driver.lock();
                if driver.is_stopped {
                    return None;
                }
                if driver.retention.checkpoint_index >= Some(index) {
                    return driver.retention.checkpoint_index;
                }
            }
            checkpoint_ended.await;
        }
    }

    /// Requests a checkpoint that covers the applied entries through `index`, and returns the last.
    pub(crate) fn request_checkpoint(&self, index: u64) -> u64 {
        let mut driver = self.0.driver.lock();
        let index = index.min(driver.raft.get_log().get_applied_index());
        driver.retention.requested_index = driver.retention.requested_index.max(Some(index));
        self.0.apply_work_available.notify_one();
        index
    }

    pub(crate) fn record_checkpoint(&self, index: u64) {
        self.0.driver.lock().retention.checkpoint_index = Some(index);
        self.0.checkpoint_ended.notify_waiters();
        self.purge_log(0);
    }

    /// Whether the archive lacks so few entries that they are relocated if it stalls or exceeds the budget. The writes of
    /// other groups then cause no gap in it.
    fn has_small_archive_backlog(&self, archived_index: u64) -> bool {
        let (wal, options) = (&self.0.context.wal, &self.0.context.options);
        wal.get_retained_bytes(self.0.member.replica_id, archived_index)
            <= wal.compute_relocation_quota(options.transfer_retention_bytes)
    }

    /// Purges the checkpointed entries that every member has, those beyond the retention limit, and
    /// those through `pinning_index`, which keep the WAL from reclaiming its oldest files. Entries that
    /// an archive lacks stay until the WAL exceeds its budget.
    pub(crate) fn purge_log(&self, pinning_index: u64) {
        let (wal, options) = (&self.0.context.wal, &self.0.context.options);
        let replica_id = self.0.member.replica_id;
        self.step_driver(|driver| {
            let has_full_disk = driver.has_full_disk();
            let raft = &mut driver.raft;
            let purged_index = raft.get_log().get_purged_index();
            let checkpoint_index = driver.retention.checkpoint_index.unwrap_or(0);
            let has_member_in_maintenance =
                (raft.get_configuration().list_members()).any(|member| {
                    self.0
                        .context
                        .maintenance_node_ids
                        .lock()
                        .contains(&member.node_id)
                });
            let is_log_awaited = has_member_in_maintenance || raft.has_member_catching_up();
            let find_index_over_budget = || match has_full_disk {
                true => pinning_index,
                false => (wal.find_index_over_budget(replica_id, options.transfer_retention_bytes))
                    .unwrap_or(0),
            };
            let (limit_bytes, pinning_index) = match is_log_awaited {
                true => (options.transfer_retention_bytes, find_index_over_budget()),
                false => (options.voter_retention_bytes, pinning_index),
            };
            let min_index = raft
                .get_replicated_index()
                .max(pinning_index)
                .clamp(purged_index, checkpoint_index);
            let index = find_first_index(min_index..checkpoint_index, |index| {
                wal.get_retained_bytes(replica_id, index)
                    - wal.get_retained_bytes(replica_id, checkpoint_index)
                    <= limit_bytes
            });
            let index = match driver.retention.archived_index {
                Some((archived_index, time))
                    if match has_full_disk {
                        true => time.elapsed() < ARCHIVE_TIMEOUT,
                        false => self.has_small_archive_backlog(archived_index),
                    } =>
                {
                    index.min(archived_index)
                }
                Some((archived_index, _)) if archived_index < index => {
                    index.min(archived_index.max(find_index_over_budget()))
                }
                _ => index,
            };
            if index > purged_index {
                raft.purge_log(index);
                wal.purge_prefix(replica_id, index);
            }
        });
    }
}
