//! The set of groups that run on one node.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, future::Shared};
use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{Condition, LogId, Member, Raft, Startup};
use liveshard_runtime::{Runtime, Task};
use liveshard_transport::Transport;
use liveshard_wal::Wal;
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep};

use crate::{
    BarrierError, Group, InitialState, MapEvidence, ReplicationOptions, RequestLease, StartError,
    StateMachine,
    applier::Applier,
    barrier::ReadBarrier,
    checkpoint::load_replica,
    commit_record::CommitRecord,
    context::Context,
    deduplication::RequestIdAllocator,
    driver::Driver,
    entry_memory::EntryMemory,
    group::{HANDOVER_TIMEOUT, POLL_INTERVAL},
    outbox::Outbox,
    peer_view::PeerView,
    restrictions::Restrictions,
    truncation::detect_truncation,
    watermarks::WatermarkTracker,
};

/// All groups of one node. Clones share them.
#[derive(Clone)]
pub struct Replication(pub(crate) Arc<Registry>);

/// Lock order: `peer_view`, `groups`, a group's driver, then anything in `context`.
pub(crate) struct Registry {
    pub context: Arc<Context>,
    pub peer_view: Mutex<PeerView>,
    pub is_shutting_down: AtomicBool,
    pub map_evidence: OnceLock<Box<dyn MapEvidence>>,
    groups: RwLock<BTreeMap<ReplicaId, RunningGroup>>,
    /// The progress of the old-disk check (G8) for each replica of an earlier process. It survives
    /// the restart of a group that installs a checkpoint.
    vote_floors: Mutex<BTreeMap<ReplicaId, Option<LogId>>>,
    /// An earlier process may have run any replica up to this id, even if the WAL lacks it.
    last_earlier_replica_id: Mutex<ReplicaId>,
    request_ids: RequestIdAllocator,
}

#[derive(Clone)]
struct RunningGroup {
    group: Group,
    apply_task: Shared<Task<()>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BarrierScope {
    CommittedEntries,
    VisibleWrites,
}

impl Replication {
    /// Registers the peer handlers and keeps the file `wal-stamps`. `transport` needs its identity
    /// only from the first group or request id on, and should know its peers by then.
    pub async fn start(
        runtime: Runtime,
        transport: Transport,
        wal: Wal,
        mut options: ReplicationOptions,
    ) -> io::Result<Self> {
        let truncation = detect_truncation(&runtime, &wal, &mut options).await?;
        let watermarks =
            WatermarkTracker::start(&runtime, &transport, &wal, &options, truncation).await?;
        let replication = Self(Arc::new(Registry {
            vote_floors: Mutex::new(wal.list_groups().into_iter().map(|id| (id, None)).collect()),
            context: Arc::new(Context {
                barrier: ReadBarrier::start(transport.clone(), watermarks.clone()),
                entry_memory: EntryMemory::new(runtime.get_memory_account()),
                runtime,
                transport,
                wal,
                commit_record: CommitRecord::default(),
                options,
                outbox: Outbox::default(),
                watermarks,
                maintenance_node_ids: Mutex::default(),
                unsynced_replicas: Mutex::default(),
            }),
            peer_view: Mutex::default(),
            is_shutting_down: AtomicBool::new(false),
            map_evidence: OnceLock::new(),
            groups: RwLock::default(),
            last_earlier_replica_id: Mutex::default(),
            request_ids: RequestIdAllocator::default(),
        }));
        replication.start_event_loops();
        Ok(replication)
    }

    /// Starts the local replica `member`, which must not be running, with whatever log and vote the
    /// WAL holds for it. Waits for no peer. The group runs until [`Self::stop_group`].
    pub async fn start_group(
        &self,
        member: Member,
        initial_state: InitialState,
        state_machine: impl StateMachine,
    ) -> Result<Group, StartError> {
        let (context, replica_id) = (&self.0.context, member.replica_id);
        if let Some(previous) = self.find_group(replica_id) {
            assert!(
                previous.get_status().is_stopped,
                "replica {replica_id} is already running"
            );
            self.stop_group(replica_id).await;
        }
        let stored = load_replica(context, replica_id, initial_state).await?;
        if replica_id <= *self.0.last_earlier_replica_id.lock() {
            self.0.vote_floors.lock().entry(replica_id).or_insert(None);
        }
        let vote_floor = self.0.vote_floors.lock().get(&replica_id).copied();
        self.refresh_peer_view();
        let peer_view = self.0.peer_view.lock();
        let raft = Raft::new(Startup {
            member,
            hard_state: stored.hard_state,
            log: stored.log,
            checkpoint_term: stored.state.term,
            live_nodes: peer_view.live_nodes.clone(),
            vote_floor: vote_floor.unwrap_or(Some(LogId::default())),
            random_seed: context.runtime.generate_random_u64(),
        });
        let may_lack_restriction = vote_floor.is_some()
            && self.is_shard_replica(member)
            && !context.watermarks.is_replica_intact(replica_id);
        let restrictions = Restrictions::new(stored.restrictions, may_lack_restriction);
        let mut driver = Driver::new(raft, restrictions, &stored.state, stored.checkpoint_index);
        (driver.retention).set_archived_index(state_machine.get_archived_index());
        driver.is_growth = state_machine.get_growth_predicate();
        let group = Group::new(member, context.clone(), driver, stored.state.is_unreleased);
        let is_metadata =
            (self.0.map_evidence.get()).is_some_and(|map| map.is_metadata_replica(member));
        let applier = Applier::new(
            group.clone(),
            Box::new(state_machine),
            stored.state,
            is_metadata,
        );
        let running = RunningGroup {
            group: group.clone(),
            apply_task: context
                .runtime
                .spawn_task(applier.run_apply_loop())
                .shared(),
        };
        let previous = self.0.groups.write().insert(replica_id, running);
        assert!(
            previous.is_none(),
            "replica {replica_id} was started twice at once"
        );
        if context.watermarks.rollback_detection.is_cancelled() {
            group.stop_driver();
        }
        group.step_driver(|_| ());
        Ok(group)
    }

    /// Stops the replica if it runs, and keeps its log and vote. Returns once a running checkpoint
    /// has ended and the state machine is dropped. Cancel safe.
    pub async fn stop_group(&self, replica_id: ReplicaId) {
        let Some(RunningGroup { group, apply_task }) =
            self.0.groups.read().get(&replica_id).cloned()
        else {
            return;
        };
        group.stop_driver();
        let vote_floor = group.0.driver.lock().raft.get_vote_floor();
        self.0
            .vote_floors
            .lock()
            .entry(replica_id)
            .and_modify(|floor| *floor = vote_floor);
        apply_task.await;
        self.0
            .groups
            .write()
            .retain(|_, running| !Arc::ptr_eq(&running.group.0, &group.0));
    }

    /// Stops the replica and durably deletes its log and vote. It must never start again, so make
    /// its data unopenable first.
    pub async fn destroy_group(&self, replica_id: ReplicaId) {
        self.stop_group(replica_id).await;
        let wal = &self.0.context.wal;
        wal.wait_until_durable(wal.remove_group(replica_id)).await;
    }

    /// Returns the replicas that have a log or a vote in the WAL, running or not.
    pub fn list_stored_groups(&self) -> Vec<ReplicaId> {
        self.0.context.wal.list_groups()
    }

    /// Returns the least checkpoint index that the replica can start from, or `None` if the WAL has
    /// neither a log nor a vote of it.
    pub fn get_purged_index(&self, replica_id: ReplicaId) -> Option<u64> {
        Some(self.0.context.wal.get_group_state(replica_id)?.purged.index)
    }

    /// Returns the index of the replica's last entry in the WAL, or `None` like `get_purged_index`.
    pub fn get_last_id(&self, replica_id: ReplicaId) -> Option<LogId> {
        let state = self.0.context.wal.get_group_state(replica_id)?;
        let index = state.purged.index + state.entry_terms.len() as u64;
        (state.get_term(index)).map(|term| LogId { term, index })
    }

    /// Returns the size of the WAL, most of which is released when disk space is low.
    pub fn get_wal_bytes(&self) -> u64 {
        self.0.context.wal.get_total_bytes()
    }

    /// Discards the applied entries of a stopped replica whose owner has deleted its checkpoint.
    pub fn purge_applied_entries(&self, group: &Group) {
        assert!(group.get_status().is_stopped, "the group is running");
        let (replica_id, progress) = (group.get_member().replica_id, group.get_progress());
        self.0
            .context
            .wal
            .purge_prefix(replica_id, progress.applied_index);
    }

    /// Waits until each of `groups` has published every entry committed before this call, and
    /// returns the outcomes in the same order. Waits through a failover; fails at once for a group
    /// without a reachable quorum. All concurrent calls share one message per peer.
    pub async fn wait_for_read_barrier(
        &self,
        groups: &[&Group],
        deadline: Instant,
    ) -> Vec<Result<(), BarrierError>> {
        self.wait_for_barrier(groups, BarrierScope::CommittedEntries, deadline)
            .await
    }

    /// Like [`Self::wait_for_read_barrier`], but omits a deferred command that no client can have seen.
    pub async fn wait_for_visible_writes(
        &self,
        groups: &[&Group],
        deadline: Instant,
    ) -> Vec<Result<(), BarrierError>> {
        self.wait_for_barrier(groups, BarrierScope::VisibleWrites, deadline)
            .await
    }

    async fn wait_for_barrier(
        &self,
        groups: &[&Group],
        scope: BarrierScope,
        deadline: Instant,
    ) -> Vec<Result<(), BarrierError>> {
        let replica_ids = groups
            .iter()
            .map(|group| group.0.member.replica_id)
            .collect();
        let read_indexes = self
            .0
            .context
            .barrier
            .fetch_read_indexes(replica_ids, deadline)
            .await;
        let mut outcomes = Vec::with_capacity(groups.len());
        for (group, read_index) in groups.iter().zip(read_indexes) {
            outcomes.push(match read_index {
                Ok(index) if !group.has_applied(index) => {
                    group.wait_until_applied(index, scope, deadline).await
                }
                outcome => outcome.map(drop),
            });
        }
        outcomes
    }

    /// Reserves the id of one write. Hold the lease across all its retries. One id may be used for
    /// one command in each of several groups.
    pub fn allocate_request_id(&self) -> RequestLease {
        let context = &self.0.context;
        self.0.request_ids.allocate_id(
            context.transport.get_node_id(),
            context.watermarks.get_request_process_id(),
        )
    }

    /// Makes later request ids supersede those of `used_id`. An earlier process has a higher id if
    /// it could not store that id and the clock has been set back.
    pub fn exceed_process_id(&self, used_id: u64) {
        let context = &self.0.context;
        context
            .watermarks
            .exceed_process_id(&context.runtime, used_id);
    }

    /// For shutdown: hands over every leadership that has an eligible successor, and makes this
    /// node the last choice in later elections. Returns within about two seconds.
    pub async fn hand_over_leaderships(&self) {
        self.0.is_shutting_down.store(true, Ordering::Relaxed);
        let deadline = Instant::now() + HANDOVER_TIMEOUT;
        let mut groups = self.list_groups();
        while !groups.is_empty() && Instant::now() < deadline {
            for group in &groups {
                group.step_driver(|Driver { raft, .. }| {
                    raft.set_condition(Condition {
                        avoids_leadership: true,
                        ..raft.get_condition()
                    });
                });
            }
            sleep(POLL_INTERVAL).await;
            // The successor may still need this node's vote and its first acknowledgement.
            groups.retain(|group| {
                let is_in_transition = group.step_driver(|Driver { raft, .. }| {
                    raft.is_handing_over()
                        || (raft.get_leader_hint().is_some() && !raft.has_committed_in_term())
                });
                is_in_transition == Some(true)
            });
        }
    }

    /// Resolves once a peer has proved that this node's disk is older than one that it used before
    /// (G8). From then on, also after restarts, its replicas are stopped. The caller must discard
    /// the data directory and join as a new node.
    pub async fn wait_for_rollback_detection(&self) {
        self.0
            .context
            .watermarks
            .rollback_detection
            .cancelled()
            .await;
    }

    /// Resolves `wait_for_rollback_detection`, for a caller that has its own proof.
    pub fn mark_as_rolled_back(&self) {
        self.0.context.watermarks.mark_as_rolled_back();
    }

    /// Returns the highest id of a peer that this data directory has reached since the machine booted.
    pub fn get_last_recorded_peer_id(&self) -> Option<NodeId> {
        self.0
            .context
            .watermarks
            .boot_record
            .as_ref()?
            .get_last_peer_id()
    }

    /// Whether some stored replica is known to have forgotten nothing (G8).
    pub fn has_intact_replica(&self) -> bool {
        let watermarks = &self.0.context.watermarks;
        (self.list_stored_groups().into_iter()).any(|id| watermarks.is_replica_intact(id))
    }

    /// Makes the replicas up to `last_id` run the old-disk check even if the WAL has no state of them.
    pub fn set_last_earlier_replica_id(&self, last_id: ReplicaId) {
        *self.0.last_earlier_replica_id.lock() = last_id;
        if let Some(record) = &self.0.context.watermarks.boot_record {
            record.record_last_earlier_replica_id(last_id);
        }
    }

    /// Groups with a member on one of `node_ids` retain their log as they do for a transfer.
    pub fn set_maintenance_nodes(&self, node_ids: BTreeSet<NodeId>) {
        *self.0.context.maintenance_node_ids.lock() = node_ids;
    }

    pub fn get_rebuild_delay(&self) -> Duration {
        self.0.context.options.rebuild_delay
    }

    pub fn find_group(&self, replica_id: ReplicaId) -> Option<Group> {
        Some(self.0.groups.read().get(&replica_id)?.group.clone())
    }

    pub fn list_groups(&self) -> Vec<Group> {
        self.0
            .groups
            .read()
            .values()
            .map(|running| running.group.clone())
            .collect()
    }
}
