//! The apply loop of one group.

use std::{io, ops::Range, time::Duration};

use futures::FutureExt;
use liveshard_raft::{Entry, LogId, MAX_APPEND_BYTES};
use liveshard_runtime::{Backoff, Task};
use liveshard_wal::WalError;
use tokio::time::{sleep, timeout};

use crate::{
    Applied, Group, GroupStatus, ProposeError, StateMachine,
    byte_budget::Reservation,
    checkpoint::{ReplicationState, read_entries},
    deduplication::decode_command,
};

const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The end of a handover, after which the leader can append a release, signals nothing.
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) type Outcome = Result<Applied, ProposeError>;

pub(crate) struct Applier {
    group: Group,
    state_machine: Box<dyn StateMachine>,
    state: ReplicationState,
    /// It never waits for memory, because the shards that hold it may depend on its commands.
    is_metadata_group: bool,
    /// Whether the next entry waits for memory.
    lacks_memory: bool,
    unpublished_outcomes: Vec<(LogId, Outcome)>,
    checkpoint_task: Option<Task<Backoff>>,
    /// The checkpoint task returns the next value.
    checkpoint_backoff: Backoff,
}

impl Applier {
    pub fn new(
        group: Group,
        state_machine: Box<dyn StateMachine>,
        state: ReplicationState,
        is_metadata_group: bool,
    ) -> Self {
        *group.0.ended_sessions.lock() = state.ended_sessions.clone();
        group.0.driver.lock().apply_progress = state_machine.get_progress_counter();
        Self {
            group,
            state_machine,
            state,
            is_metadata_group,
            lacks_memory: false,
            unpublished_outcomes: Vec::new(),
            checkpoint_task: None,
            checkpoint_backoff: Backoff::for_background(),
        }
    }

    /// Returns after the group has stopped.
    pub async fn run_apply_loop(mut self) {
        let shared = self.group.0.clone();
        let mut has_just_applied = false;
        loop {
            let (indexes, mut entries, is_checkpoint_requested) = {
                let driver = shared.driver.lock();
                if driver.is_stopped {
                    break;
                }
                let log = driver.raft.get_log();
                let indexes = self.state.applied_id.index + 1..log.get_commit_index() + 1;
                self.state.term = driver.raft.get_term();
                let entries = log.get_cached_entries(indexes.clone(), MAX_APPEND_BYTES);
                (indexes, entries, driver.retention.is_checkpoint_requested())
            };
            self.state_machine.set_replaying(
                entries.is_empty() && !indexes.is_empty() && !self.group.get_status().has_caught_up,
            );
            if let Some(backoff) = (self.checkpoint_task.as_mut()).and_then(FutureExt::now_or_never)
            {
                (self.checkpoint_task, self.checkpoint_backoff) = (None, backoff);
            }
            // A release may need a voter that first installs a checkpoint of this replica.
            if self.checkpoint_task.is_none()
                && (is_checkpoint_requested
                    || !self.state.is_unreleased && self.state_machine.is_checkpoint_due())
            {
                self.start_checkpoint();
            }
            if self.state.is_unreleased {
                if !self.try_publish_batch() {
                    let _ = timeout(RELEASE_POLL_INTERVAL, self.wait_for_work()).await;
                }
                continue;
            }
            if indexes.is_empty() {
                has_just_applied = false;
                self.wait_for_work().await;
                continue;
            }
            // A long backlog must not monopolize the executor thread.
            if std::mem::replace(&mut has_just_applied, true) {
                tokio::task::yield_now().await;
            }
            let reservation;
            if entries.is_empty() {
                let mut statuses = self.group.subscribe_status();
                reservation = tokio::select! {
                    biased;
                    () = std::future::ready(()), if self.is_metadata_group => None,
                    reservation = reserve_for_replay(&self.group, indexes.start) => reservation,
                    () = statuses.wait_for(|status| status.is_stopped).map(drop) => break,
                };
                let Some(stored_entries) = self.read_committed_entries(indexes).await else {
                    continue;
                };
                entries = stored_entries;
            } else {
                let byte_count = entries.iter().map(|entry| entry.payload.0.len()).sum();
                reservation = Some(shared.context.entry_memory.charge_cached_bytes(byte_count));
            }
            // A deferred command forms a batch of its own.
            if let Some(position) = entries.iter().position(Entry::is_deferred) {
                entries.truncate(position.max(1));
            }
            if !self.retain_fitting_entries(&mut entries).await {
                drop(reservation);
                sleep(MEMORY_POLL_INTERVAL).await;
                continue;
            }
            // The owner of a stopped group may close its store to interrupt a command.
            if let Err(error) = self.apply_batch(entries).await
                && !self.group.get_status().is_stopped
            {
                let index = self.state.applied_id.index + 1;
                self.group
                    .stop_node(format!("cannot apply entry {index}: {error}"));
            }
        }
        if let Some(task) = self.checkpoint_task {
            task.await;
        }
    }

    /// Ends `entries` before the first command for which a follower lacks the memory. Returns whether
    /// any remain. A leader applies all, because the deletions that free memory wait behind them.
    async fn retain_fitting_entries(&mut self, entries: &mut Vec<Entry>) -> bool {
        let account = self.group.0.context.runtime.get_memory_account();
        let mut fitting_count = entries.len();
        let must_wait =
            |status: GroupStatus| !status.is_leader && account.is_overfull(!status.has_caught_up);
        if account.is_overfull(true) && must_wait(self.group.get_status()) {
            for (position, entry) in entries.iter().enumerate() {
                if let Some(command) = entry.to_command()
                    && (self.state_machine.lacks_memory(decode_command(&command).1)).await
                {
                    fitting_count = position;
                    break;
                }
            }
        }
        let lacks_memory = fitting_count == 0 && !entries.is_empty();
        if lacks_memory && !self.lacks_memory {
            let replica_id = self.group.get_member().replica_id;
            tracing::warn!(%replica_id, "too little memory to apply new points; delete points, or add memory or peers");
        }
        self.lacks_memory = lacks_memory;
        entries.truncate(fitting_count);
        !lacks_memory
    }

    /// If the entries are unreadable, asks the group's owner for a checkpoint that covers them. The
    /// WAL delays each failure, so the caller may retry at once.
    async fn read_committed_entries(&mut self, indexes: Range<u64>) -> Option<Vec<Entry>> {
        let (shared, last_index) = (&self.group.0, indexes.end - 1);
        let result = read_entries(&shared.context.wal, shared.member.replica_id, indexes).await;
        if let Err(error @ WalError::MissingEntry { .. }) = &result {
            self.group.stop_node(error);
        }
        self.group.step_driver(|driver| {
            let index = driver.unreadable_index.unwrap_or(last_index);
            driver.unreadable_index = result.is_err().then_some(index);
        });
        result.ok()
    }

    async fn wait_for_work(&mut self) {
        let work_available = self.group.0.apply_work_available.notified();
        match &mut self.checkpoint_task {
            None => work_available.await,
            Some(task) => tokio::select! {
                () = work_available => {}
                backoff = task => (self.checkpoint_task, self.checkpoint_backoff) = (None, backoff),
            },
        }
    }

    async fn apply_batch(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        let runtime = &self.group.0.context.runtime;
        runtime.pass_failpoint("replication.apply_batch").await;
        let deferred_id =
            (entries.first().filter(|entry| entry.is_deferred())).map(|entry| entry.id);
        if let Some(id) = deferred_id {
            self.state_machine.defer_publication().await?;
            self.group.start_deferral(id);
        }
        let mut outcomes: Vec<(LogId, Outcome)> = Vec::with_capacity(entries.len());
        for entry in entries {
            if let Some(command) = entry.to_command() {
                outcomes.push((
                    entry.id,
                    self.apply_command(entry.id.index, &command).await?,
                ));
            } else if let Some(configuration) = entry.to_configuration() {
                self.state.configuration = configuration;
            }
            self.state.applied_id = entry.id;
        }
        self.state.is_unreleased = deferred_id.is_some();
        self.unpublished_outcomes = outcomes;
        self.try_publish_batch();
        Ok(())
    }

    /// Returns false while the batch is a deferred command that has not been released.
    fn try_publish_batch(&mut self) -> bool {
        if self.state.is_unreleased && !self.group.request_release(self.state.applied_id.index) {
            return false;
        }
        self.state.is_unreleased = false;
        self.state_machine.publish_state();
        let archived_index = self.state_machine.get_archived_index();
        let outcomes = std::mem::take(&mut self.unpublished_outcomes);
        (self.group).complete_batch(&self.state, archived_index, outcomes);
        true
    }

    async fn apply_command(&mut self, index: u64, encoded: &bytes::Bytes) -> io::Result<Outcome> {
        let (request_id, command) = decode_command(encoded);
        if let Some(outcome) = request_id.and_then(|id| self.state.deduplication.find_outcome(id)) {
            return Ok(outcome);
        }
        let response = self.state_machine.apply_command(index, command).await?;
        let applied = Applied { index, response };
        if let Some(id) = request_id {
            if !self.is_metadata_group
                && let Some(request) = self.state.deduplication.find_replaced_request(id)
            {
                self.state.ended_sessions.add_session(request);
                *self.group.0.ended_sessions.lock() = self.state.ended_sessions.clone();
            }
            self.state.deduplication.record_outcome(id, applied.clone());
        }
        Ok(Ok(applied))
    }

    fn start_checkpoint(&mut self) {
        // The child of a split gets its cursor outside a batch.
        let archived_index = self.state_machine.get_archived_index();
        (self.group.0.driver.lock().retention).set_archived_index(archived_index);
        let index = self.state.applied_id.index;
        let replication_state = self
            .state
            .to_bytes(self.group.0.context.runtime.get_cluster_version());
        let checkpoint = self
            .state_machine
            .start_checkpoint(index, replication_state);
        let (group, mut backoff) = (self.group.clone(), self.checkpoint_backoff.clone());
        let finish_checkpoint = async move {
            match checkpoint.await {
                Ok(()) => {
                    backoff.record_success();
                    group.record_checkpoint(index);
                }
                Err(_) if group.get_status().is_stopped => {}
                Err(error) => {
                    let replica_id = group.get_member().replica_id;
                    tracing::warn!(%replica_id, index, %error, "checkpoint failed");
                    backoff.wait_for_retry().await;
                    group.request_checkpoint(index);
                }
            }
            backoff
        };
        self.checkpoint_task = Some(self.group.0.context.runtime.spawn_task(finish_checkpoint));
    }
}

async fn reserve_for_replay(group: &Group, index: u64) -> Option<Reservation> {
    let (context, replica_id) = (&group.0.context, group.0.member.replica_id);
    let entry_bytes = context.wal.get_entry_bytes(replica_id, index);
    context.entry_memory.reserve_for_replay(entry_bytes).await
}
