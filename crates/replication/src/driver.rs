//! Steps a group's Raft core, executes its effects and publishes its state.

use std::{
    collections::VecDeque,
    fmt,
    ops::Range,
    sync::atomic::Ordering,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use liveshard_model::{ClusterVersion, ReplicaId, ReplicaLag, SpaceLevel};
use liveshard_raft::{Condition, Effect, Entry, LogId, LoggedConfiguration, Member, Message, Raft};
use liveshard_transport::Message as _;
use liveshard_wal::{WalError, WalSequence};
use tokio::sync::oneshot;

use crate::{
    BarrierError, Group, GroupStatus,
    applier::Outcome,
    barrier::PublishedState,
    byte_budget::Reservation,
    checkpoint::{ReplicationState, encode_hard_state, read_entries},
    congestion::CongestionDetector,
    deferred_commands::Deferral,
    disk_space::RefusedAppend,
    lag::LagMonitor,
    outbox::RaftBatch,
    restrictions::Restrictions,
    retention::Retention,
};

/// A replica is stalled when a write or a committed entry has waited this long. Counting ticks
/// instead of time keeps a pause of the whole process from looking like a stall.
const STALL_TICKS: u32 = 20;
/// Exceeds the longest step of a command that reports no progress, such as indexing one payload.
const APPLY_HANG_TICKS: u32 = 30 * STALL_TICKS;

/// The state behind a group's lock.
pub(crate) struct Driver {
    pub raft: Raft,
    pub restrictions: Restrictions,
    pub retention: Retention,
    pub deferral: Deferral,
    /// The appended commands of this replica that are not applied yet, in log order.
    pub proposals: VecDeque<(LogId, oneshot::Sender<Outcome>)>,
    pub is_stopped: bool,
    /// Set while the apply loop cannot read an entry at or before this committed index.
    pub unreadable_index: Option<u64>,
    /// An entry that this replica could not read for a follower.
    unsendable_id: Option<LogId>,
    /// The WAL sequence of each write that the core counts as pending.
    unsynced_writes: VecDeque<WalSequence>,
    applied_configuration: LoggedConfiguration,
    published_read_state: Option<PublishedState>,
    sync_timer: StallTimer,
    apply_timer: StallTimer,
    lags: LagMonitor,
    congestion: CongestionDetector,
    /// From `StateMachine::get_progress_counter`.
    pub apply_progress: Arc<AtomicU64>,
    /// From `StateMachine::get_growth_predicate`.
    pub is_growth: fn(&[u8]) -> bool,
    pub refused_append: Option<RefusedAppend>,
    full_log_tick_count: u32,
    /// The remaining ticks of the last `Group::report_stall`.
    reported_stall_tick_count: u32,
    effects: Vec<Effect>,
    cache_reservation: Option<Reservation>,
}

/// Measures how long a counter takes to reach a sampled target.
#[derive(Default)]
struct StallTimer {
    target: u64,
    tick_count: u32,
}

impl StallTimer {
    fn count_tick(&mut self, completed: u64, submitted: u64) {
        if completed >= self.target {
            *self = Self {
                target: submitted,
                tick_count: 0,
            };
        } else {
            self.tick_count = self.tick_count.saturating_add(1);
        }
    }
}

/// The node's state at one tick.
#[derive(Clone, Copy)]
pub(crate) struct Tick {
    pub durable_sequence: WalSequence,
    pub is_log_full: bool,
    /// The node is shutting down, or its disk is stalled.
    pub avoids_leadership: bool,
    pub space_level: SpaceLevel,
}

impl Driver {
    pub fn new(
        mut raft: Raft,
        restrictions: Restrictions,
        state: &ReplicationState,
        checkpoint_index: Option<u64>,
    ) -> Self {
        raft.set_recipients(restrictions.state.compute_recipients());
        let unmirrored_index = Some(raft.get_log().get_last_index());
        Self {
            raft,
            restrictions,
            retention: Retention {
                checkpoint_index,
                requested_index: None,
                archived_index: None,
                unmirrored_index,
            },
            deferral: Deferral::default(),
            proposals: VecDeque::new(),
            is_stopped: false,
            unreadable_index: None,
            unsendable_id: None,
            unsynced_writes: VecDeque::new(),
            applied_configuration: state.configuration.clone(),
            published_read_state: None,
            sync_timer: StallTimer::default(),
            apply_timer: StallTimer::default(),
            lags: LagMonitor::default(),
            congestion: CongestionDetector::default(),
            apply_progress: Arc::default(),
            is_growth: |_| false,
            refused_append: None,
            full_log_tick_count: 0,
            reported_stall_tick_count: 0,
            effects: Vec::new(),
            cache_reservation: None,
        }
    }

    pub fn handle_message(&mut self, sender: Member, message: Message) {
        if message.term >= self.raft.get_term() {
            self.lags.record_received_message(&message.body);
            self.congestion
                .record_received_message(sender, &message.body);
        }
        self.raft.handle_message(sender, message);
    }

    pub fn set_log_capacity(&mut self, is_log_full: bool, space_level: SpaceLevel) {
        self.raft.set_condition(Condition {
            is_log_full: is_log_full || self.refused_append.is_some(),
            space_level,
            ..self.raft.get_condition()
        });
    }

    /// Returns why a read barrier of `member`, the local replica, cannot succeed.
    pub fn get_read_error(&self, member: Member) -> Option<BarrierError> {
        let raft = &self.raft;
        if self.is_stopped
            || raft.is_recovering()
            || self.get_required_checkpoint_index().is_some()
            || !raft.get_configuration().has_member(member)
        {
            Some(BarrierError::NotServing)
        } else {
            (!raft.has_live_quorum()).then_some(BarrierError::NoQuorum)
        }
    }

    fn get_required_checkpoint_index(&self) -> Option<u64> {
        (self.raft.get_required_checkpoint_index()).max(self.unreadable_index)
    }

    pub fn has_full_disk(&self) -> bool {
        self.full_log_tick_count >= STALL_TICKS
            || self.raft.get_condition().space_level >= SpaceLevel::Low
    }

    /// Returns whether the entry at `index` may not arrive until disk space is freed.
    pub fn lacks_space_for(&self, index: u64) -> bool {
        self.raft.get_condition().space_level == SpaceLevel::Exhausted
            && self.raft.get_log().get_last_index() < index
    }

    /// Whether the entry at `index` waits only for commands that make progress. False for a state
    /// machine that reports none.
    pub fn is_applying_through(&self, index: u64) -> bool {
        index <= self.raft.get_log().get_commit_index()
            && self.apply_progress.load(Relaxed) > 0
            && self.apply_timer.tick_count < APPLY_HANG_TICKS
    }

    fn is_stalled(&self) -> bool {
        self.sync_timer.tick_count.max(self.apply_timer.tick_count) >= STALL_TICKS
            || self.has_full_disk()
            || self.reported_stall_tick_count > 0
            || self.is_commit_blocked()
            || self.is_lagging()
            || self.congestion.avoids_leadership(&self.raft)
    }

    /// A leader waits twice as long, so that it knows whether the same commands delay its followers.
    fn is_lagging(&self) -> bool {
        let factor = 1 + u32::from(self.raft.is_leader());
        self.lags.get_own_lag().0 >= ReplicaLag::UNHEALTHY.0 * factor
    }

    /// Whether only another leader can commit or replace an entry of this log.
    fn is_commit_blocked(&self) -> bool {
        let log = self.raft.get_log();
        (self.unsendable_id).is_some_and(|id| id.index > log.get_commit_index() && log.has_id(id))
    }

    /// A former leader still answers its committed proposals, unless its apply loop is the problem.
    fn abandon_proposals(&mut self) {
        let (log, is_stalled) = (
            self.raft.get_log(),
            self.apply_timer.tick_count >= STALL_TICKS,
        );
        self.proposals.retain(|(id, _)| {
            !self.is_stopped && !is_stalled && id.index <= log.get_commit_index() && log.has_id(*id)
        });
    }
}

impl Group {
    /// Feeds `input` to the driver and acts on the result. Does nothing once the group has stopped.
    pub(crate) fn step_driver<T>(&self, input: impl FnOnce(&mut Driver) -> T) -> Option<T> {
        let driver = &mut *self.0.driver.lock();
        if driver.is_stopped {
            return None;
        }
        let previous_commit_index = driver.raft.get_log().get_commit_index();
        let output = input(driver);
        let transport = &self.0.context.transport;
        (driver.raft).throttle_members(|node_id| transport.is_congested(node_id, RaftBatch::CLASS));
        let mut effects = std::mem::take(&mut driver.effects);
        effects.extend(driver.raft.take_effects());
        // Barriers must see a new term, commit index or configuration before anything else does.
        self.publish_read_state(driver);
        effects
            .drain(..)
            .for_each(|effect| self.execute_effect(driver, effect));
        driver.effects = effects;
        (self.0.context.entry_memory).limit_cache(&mut driver.raft, &mut driver.cache_reservation);
        if driver.raft.get_log().get_commit_index() > previous_commit_index {
            self.0.apply_work_available.notify_one();
        }
        if !driver.raft.is_leader() {
            driver.abandon_proposals();
        }
        self.publish_status(driver);
        Some(output)
    }

    fn is_sole_voter(&self, driver: &Driver) -> bool {
        (driver.raft.get_configuration()).is_quorum(|voter| voter == self.0.member)
    }

    pub(crate) fn confirm_writes(&self, durable_sequence: WalSequence) {
        self.step_driver(|driver| {
            let is_sole_voter = self.is_sole_voter(driver);
            let (context, writes) = (&self.0.context, &mut driver.unsynced_writes);
            let mut write_count = writes.partition_point(|sequence| *sequence <= durable_sequence);
            if write_count > 0 && is_sole_voter {
                if let Some(record) = &context.watermarks.boot_record {
                    record.record_sole_voter_sequence(durable_sequence);
                }
                let record = &context.commit_record;
                record.request_sequence(writes[write_count - 1]);
                let last_sequence = durable_sequence.min(*record.recorded_sequence.borrow());
                write_count = writes.partition_point(|sequence| *sequence <= last_sequence);
            }
            writes.drain(..write_count);
            driver.raft.confirm_writes(write_count);
            if !driver.unsynced_writes.is_empty() {
                self.subscribe_to_sync();
            }
        });
    }

    /// Appends the lags that this replica measures to `lags`.
    pub(crate) fn handle_tick(&self, tick: Tick, lags: &mut Vec<(ReplicaId, ReplicaLag)>) {
        let mut guard = self.0.driver.lock();
        let driver = &mut *guard;
        driver.reported_stall_tick_count = driver.reported_stall_tick_count.saturating_sub(1);
        let log = driver.raft.get_log();
        let progress = driver.apply_progress.load(Relaxed);
        driver.apply_timer.count_tick(
            log.get_applied_index() + progress,
            log.get_commit_index() + progress,
        );
        let submitted_sequence = driver.unsynced_writes.back().copied().unwrap_or(0);
        driver
            .sync_timer
            .count_tick(tick.durable_sequence, submitted_sequence);
        driver.full_log_tick_count = if tick.is_log_full {
            driver.full_log_tick_count.saturating_add(1)
        } else {
            0
        };
        if !driver.is_stopped {
            driver.lags.count_tick(&driver.raft);
            driver.congestion.count_tick(&mut driver.raft);
            lags.push((self.0.member.replica_id, driver.lags.get_own_lag()));
            lags.extend(driver.lags.iter_follower_lags());
        }
        self.expire_refused_append(driver);
        let is_mirrored = self.is_sole_voter(driver)
            && self.0.context.runtime.get_cluster_version() >= ClusterVersion::V5;
        if (driver.retention).cover_unmirrored_entries(is_mirrored, driver.raft.get_log()) {
            self.0.apply_work_available.notify_one();
        }
        let condition = Condition {
            avoids_leadership: tick.avoids_leadership || driver.is_stalled(),
            is_log_full: tick.is_log_full || driver.refused_append.is_some(),
            space_level: tick.space_level,
        };
        let is_idle = condition == driver.raft.get_condition() && !driver.raft.needs_ticks();
        drop(guard);
        if !is_idle {
            self.step_driver(|driver| {
                driver.raft.set_condition(condition);
                driver.raft.handle_tick();
            });
        }
    }

    /// Reports that the entries through `state.applied_id` are applied and published.
    pub(crate) fn complete_batch(
        &self,
        state: &ReplicationState,
        archived_index: Option<u64>,
        outcomes: Vec<(LogId, Outcome)>,
    ) {
        self.0
            .applied_index
            .store(state.applied_id.index, Ordering::Release);
        self.0.apply_progressed.notify_waiters();
        self.step_driver(|driver| {
            driver.raft.set_applied_index(state.applied_id.index);
            driver.retention.set_archived_index(archived_index);
            if driver.applied_configuration.id != state.configuration.id {
                driver.applied_configuration = state.configuration.clone();
            }
            for (id, outcome) in outcomes {
                if let Some((_, sender)) =
                    driver.proposals.pop_front_if(|proposal| proposal.0 == id)
                {
                    let _ = sender.send(outcome);
                }
            }
        });
    }

    /// Makes the replica avoid the leadership for a second, because its owner delays proposals.
    pub fn report_stall(&self) {
        self.0.driver.lock().reported_stall_tick_count = STALL_TICKS;
    }

    pub(crate) fn stop_driver(&self) {
        self.step_driver(|driver| {
            driver.raft.resign_leadership();
            driver.is_stopped = true;
        });
        self.0.apply_work_available.notify_one();
        self.0.checkpoint_ended.notify_waiters();
    }

    pub(crate) fn stop_node(&self, reason: impl fmt::Display) -> ! {
        let replica_id = self.0.member.replica_id;
        self.0
            .context
            .runtime
            .stop_node(format!("replica {replica_id}: {reason}"))
    }

    fn execute_effect(&self, driver: &mut Driver, effect: Effect) {
        let (context, replica_id) = (&self.0.context, self.0.member.replica_id);
        match effect {
            Effect::Send { to, message } => {
                driver.congestion.record_sent_message(&message.body);
                context.outbox.queue_message(replica_id, to, message);
            }
            Effect::WriteHardState(hard_state) => {
                let encoded = encode_hard_state(hard_state, &driver.restrictions.to_stored());
                self.submit_write(driver, || context.wal.set_hard_state(replica_id, encoded))
            }
            Effect::WriteEntries(entries) => {
                driver.deferral.record_written_entries(&entries);
                let convert_entry = |Entry { id, payload }| liveshard_wal::Entry {
                    index: id.index,
                    term: id.term,
                    data: payload.0,
                };
                let entries = entries.into_iter().map(convert_entry).collect();
                (context.wal).set_only_copy(replica_id, self.is_sole_voter(driver));
                self.submit_write(driver, || context.wal.append_entries(replica_id, entries))
            }
            Effect::LoadEntries { to, indexes } => {
                context
                    .runtime
                    .spawn_task(self.clone().load_entries(to, indexes))
                    .detach();
            }
        }
    }

    /// Subscribes before the write, so that its sync cannot be missed.
    fn submit_write(&self, driver: &mut Driver, write: impl FnOnce() -> WalSequence) {
        if driver.unsynced_writes.is_empty() {
            self.subscribe_to_sync();
        }
        driver.unsynced_writes.push_back(write());
    }

    fn subscribe_to_sync(&self) {
        self.0
            .context
            .unsynced_replicas
            .lock()
            .push(self.0.member.replica_id);
    }

    async fn load_entries(self, to: Member, indexes: Range<u64>) {
        let first_index = indexes.start;
        let (context, replica_id) = (&self.0.context, self.0.member.replica_id);
        let entry_bytes = context.wal.get_entry_bytes(replica_id, first_index);
        let reservation = context
            .entry_memory
            .reserve_for_send(to.node_id, entry_bytes)
            .await;
        let result = read_entries(&context.wal, replica_id, indexes).await;
        self.step_driver(|driver| {
            // A missing entry was purged or truncated meanwhile, which the core already knows. A
            // damaged one is purged after the next checkpoint, which `to` then installs.
            let is_damaged = matches!(result, Err(WalError::Io(_) | WalError::Corrupt(_)));
            driver
                .raft
                .send_loaded_entries(to, result.unwrap_or_default());
            let log = driver.raft.get_log();
            let uncommitted_indexes = log.get_commit_index() + 1..=log.get_last_index();
            if is_damaged && driver.raft.is_leader() && uncommitted_indexes.contains(&first_index) {
                driver.unsendable_id = Some(log.get_id(first_index));
                driver.raft.resign_leadership();
            }
        });
        if reservation.is_some() {
            self.wait_for_acknowledgement(to, first_index).await;
        }
    }

    fn publish_read_state(&self, driver: &mut Driver) {
        let (raft, member) = (&driver.raft, self.0.member);
        let state = (!driver.is_stopped && !raft.is_recovering()).then(|| PublishedState {
            read_state: raft.get_read_state(),
            error: driver.get_read_error(member),
        });
        if state != driver.published_read_state {
            self.0.context.barrier.publish_state(member, state.clone());
            if state.as_ref().is_none_or(|state| state.error.is_some()) {
                self.0.apply_progressed.notify_waiters();
            }
            driver.published_read_state = state;
        }
    }

    fn publish_status(&self, driver: &Driver) {
        let (raft, log) = (&driver.raft, driver.raft.get_log());
        let previous = self.0.status.borrow();
        let applied_configuration =
            if driver.applied_configuration.id.index <= log.get_durable_index() {
                &driver.applied_configuration.configuration
            } else {
                &previous.applied_configuration
            };
        let status = GroupStatus {
            term: raft.get_term(),
            leader: raft.get_leader(),
            is_leader: raft.is_leader(),
            has_caught_up: previous.has_caught_up
                || (raft
                    .get_catch_up_index()
                    .is_some_and(|index| log.get_applied_index() >= index)
                    && (driver.restrictions.state.compute_recipients())
                        .is_none_or(|ids| !ids.is_empty())),
            is_recovering: raft.is_recovering(),
            effective_configuration: raft.get_configuration().clone(),
            applied_configuration: applied_configuration.clone(),
            required_checkpoint_index: driver.get_required_checkpoint_index(),
            has_unreadable_entries: driver.unreadable_index.is_some(),
            has_overwritten_entries: raft.has_overwritten_entries(),
            is_stopped: driver.is_stopped,
        };
        if status != *previous {
            drop(previous);
            tracing::debug!(replica_id = %self.0.member.replica_id, ?status, "group status changed");
            self.0.status.send_replace(status);
        }
    }
}
