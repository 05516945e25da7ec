//! Lets reads pass a command that takes long to apply. See `journal/decisions/deferred-commands.md`.
//!
//! No replica publishes a deferred command before a later entry with data has committed. While the
//! command is the last such entry, no client can therefore have seen it, and a read may precede it.
//! The leader delays further commands, and appends that entry once it has applied the command.

use liveshard_raft::{Entry, LogId};

use crate::{Group, driver::Driver};

#[derive(Default)]
pub(crate) struct Deferral {
    /// The last deferred entry that this process has logged or started to apply.
    last_id: Option<LogId>,
    /// The deferred entry that follows the published state.
    started_index: Option<u64>,
}

impl Deferral {
    pub fn record_written_entries(&mut self, entries: &[Entry]) {
        let entry = entries.iter().rfind(|entry| entry.is_deferred());
        self.last_id = entry.map(|entry| entry.id).or(self.last_id);
    }
}

impl Driver {
    /// A further command would make reads wait, and could not be applied any earlier.
    pub(crate) fn must_delay_commands(&self) -> bool {
        let log = self.raft.get_log();
        !self.is_stopped
            && self.raft.is_leader()
            && (self.deferral.last_id)
                .is_some_and(|id| id.index > log.get_applied_index() && log.has_id(id))
    }

    /// Whether the published state lacks only a deferred command that is unreleased at `read_index`.
    pub(crate) fn can_read_before_deferral(&self, read_index: u64) -> bool {
        let log = self.raft.get_log();
        self.deferral.started_index.is_some_and(|index| {
            read_index == index
                || read_index <= log.get_commit_index() && log.get_last_data_index() <= index
        })
    }
}

impl Group {
    /// Reports that all entries before `id` are published, and that `id` will not be until its release.
    pub(crate) fn start_deferral(&self, id: LogId) {
        let mut driver = self.0.driver.lock();
        driver.deferral.started_index = Some(id.index);
        driver.deferral.last_id = driver.deferral.last_id.max(Some(id));
        drop(driver);
        self.0.apply_progressed.notify_waiters();
    }

    /// Returns whether the applied, deferred entry at `index` may be published. Until then it counts
    /// as applied for everything but reads, so that a follower can replace a slower leader.
    pub(crate) fn request_release(&self, index: u64) -> bool {
        let (wal, replica_id) = (&self.0.context.wal, self.0.member.replica_id);
        let has_data_through = |last_index| {
            (index + 1..=last_index).any(|index| wal.get_entry_bytes(replica_id, index) > 0)
        };
        let is_released = self.step_driver(|driver| {
            if driver.raft.get_log().get_applied_index() < index {
                driver.raft.set_applied_index(index);
                self.0.apply_progressed.notify_waiters();
            }
            if !has_data_through(driver.raft.get_log().get_last_index()) {
                let _ = driver.raft.propose_release();
                return false;
            }
            has_data_through(driver.raft.get_log().get_commit_index())
        });
        is_released == Some(true)
    }

    pub(crate) async fn wait_while_commands_are_delayed(&self) {
        let mut statuses = self.subscribe_status();
        loop {
            let apply_progressed = self.0.apply_progressed.notified();
            if !self.0.driver.lock().must_delay_commands() {
                return;
            }
            tokio::select! {
                biased;
                () = apply_progressed => {}
                _ = statuses.changed() => {}
            }
        }
    }
}
