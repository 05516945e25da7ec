//! The handle of one local replica.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_raft::{Change, Decision, Member, Rejection};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot, watch},
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Applied, BarrierError, GroupProgress, GroupStatus, HandoverError, OverloadCause, ProposeError,
    RequestId, ancestry::EndedSessions, context::Context, deduplication::encode_command,
    driver::Driver, replication::BarrierScope,
};

/// How often a waiting operation rechecks a condition that [`GroupStatus`] does not show.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
pub(crate) const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a proposal waits for the end of this replica's campaign or handover.
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(1);

const APPLY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub struct CommandOptions {
    /// The command adds stored data, so it requires a quorum with sufficient disk space.
    pub is_growth: bool,
    /// Reads proceed while the command is applied, which costs a second commit. Needs cluster version 5.
    pub is_deferred: bool,
}

/// The local replica of one group. Clones share it.
#[derive(Clone)]
pub struct Group(pub(crate) Arc<SharedGroup>);

pub(crate) struct SharedGroup {
    pub member: Member,
    pub context: Arc<Context>,
    pub start_time: Instant,
    pub driver: Mutex<Driver>,
    pub status: watch::Sender<GroupStatus>,
    /// The last index that the state machine has published.
    pub applied_index: AtomicU64,
    /// Signals a new `applied_index`, a change of the `Deferral`, or a read error.
    pub apply_progressed: Notify,
    pub apply_work_available: Notify,
    pub checkpoint_ended: Notify,
    /// A copy of the applier's value.
    pub ended_sessions: Mutex<EndedSessions>,
}

impl Group {
    /// If the state of the checkpoint `is_unreleased`, reads wait for the release of its last entry.
    pub(crate) fn new(
        member: Member,
        context: Arc<Context>,
        driver: Driver,
        is_unreleased: bool,
    ) -> Self {
        let applied_index = driver.raft.get_log().get_applied_index();
        Self(Arc::new(SharedGroup {
            member,
            context,
            start_time: Instant::now(),
            applied_index: (applied_index - u64::from(is_unreleased)).into(),
            driver: Mutex::new(driver),
            status: watch::Sender::default(),
            apply_progressed: Notify::new(),
            apply_work_available: Notify::new(),
            checkpoint_ended: Notify::new(),
            ended_sessions: Mutex::default(),
        }))
    }

    pub fn get_member(&self) -> Member {
        self.0.member
    }

    /// Whether the replica is known to have forgotten no vote and no entry (G8).
    pub fn is_disk_current(&self) -> bool {
        (self.0.context.watermarks).is_replica_intact(self.0.member.replica_id)
    }

    pub fn get_status(&self) -> GroupStatus {
        self.0.status.borrow().clone()
    }

    /// Call no method of the group while a reference from the receiver is alive: it blocks the group.
    pub fn subscribe_status(&self) -> watch::Receiver<GroupStatus> {
        self.0.status.subscribe()
    }

    pub fn get_progress(&self) -> GroupProgress {
        let driver = self.0.driver.lock();
        let log = driver.raft.get_log();
        GroupProgress {
            purged_index: log.get_purged_index(),
            applied_index: log.get_applied_index(),
            commit_index: log.get_commit_index(),
            durable_index: log.get_durable_index(),
            last_index: log.get_last_index(),
            last_term: log.get_last_id().term,
            match_indexes: driver.raft.list_match_indexes().collect(),
        }
    }

    /// On the leader, returns once `command` is durable on a quorum, and applied and published
    /// here. Has no deadline, but fails when the leadership or the quorum is lost. Cancel safe.
    pub async fn propose_command(
        &self,
        request_id: Option<RequestId>,
        command: Bytes,
    ) -> Result<Applied, ProposeError> {
        self.propose_with_options(request_id, command, CommandOptions::default())
            .await
    }

    /// Like [`Self::propose_command`].
    pub async fn propose_with_options(
        &self,
        request_id: Option<RequestId>,
        command: Bytes,
        options: CommandOptions,
    ) -> Result<Applied, ProposeError> {
        let payload = encode_command(request_id, &command, options.is_deferred);
        drop(command);
        let submit = move |driver: &mut Driver| {
            if driver.must_delay_commands() {
                return Ok(None);
            }
            let id = match options.is_growth {
                true => driver.raft.propose_growth(payload.clone())?,
                false => driver.raft.propose_command(payload.clone())?,
            };
            let (sender, receiver) = oneshot::channel();
            driver.proposals.push_back((id, sender));
            Ok(Some(receiver))
        };
        let receiver = loop {
            let submitted = timeout(TRANSITION_TIMEOUT, self.submit_when_ready(&submit)).await;
            match submitted.unwrap_or(Err(ProposeError::NotLeader { leader: None }))? {
                Some(receiver) => break receiver,
                None => self.wait_while_commands_are_delayed().await,
            }
        };
        drop(submit);
        receiver.await.unwrap_or(Err(ProposeError::UnknownOutcome))
    }

    /// Waits for the election of a candidate, as a proposal does. Fails at once on a follower.
    pub async fn wait_for_leadership(&self) -> Result<(), ProposeError> {
        let election = self.submit_when_ready(|driver| driver.raft.check_leadership());
        (timeout(TRANSITION_TIMEOUT, election).await)
            .unwrap_or(Err(ProposeError::NotLeader { leader: None }))
    }

    /// See [`liveshard_raft::Raft::lacks_log_space`].
    pub fn lacks_log_space(&self) -> bool {
        self.0.driver.lock().raft.lacks_log_space()
    }

    /// On the leader, returns once `change` is in [`GroupStatus::applied_configuration`].
    /// Idempotent and cancel safe.
    ///
    /// Add the learner before staging its data: from then on every replica retains the log for it,
    /// up to [`crate::ReplicationOptions::transfer_retention_bytes`], across failovers and restarts.
    /// [`crate::ChangeStep::EnterJoint`] first waits, without a deadline, until every added voter
    /// and a majority of the new voters have caught up.
    pub async fn change_configuration(&self, change: Change) -> Result<(), ProposeError> {
        let submission = self.submit_when_ready(|driver| {
            driver.raft.propose_change(&change)?;
            Ok(driver.raft.get_configuration().clone())
        });
        let proposed = submission.await?;
        let mut statuses = self.subscribe_status();
        loop {
            let status = statuses.borrow_and_update().clone();
            if status.applied_configuration == proposed {
                return Ok(());
            } else if !status.is_leader || status.effective_configuration != proposed {
                return Err(ProposeError::UnknownOutcome);
            }
            statuses.changed().await.expect("the group owns the sender");
        }
    }

    /// Reports the map's decision. Call it on every replica, also after a restart, while the map
    /// shows the transfer as finishing. A majority of the decided voters then elects and commits
    /// alone, whichever replica leads appends [`crate::Stage::Finished`], and a removed leader hands
    /// over. Idempotent; an outdated decision is ignored.
    pub fn set_decision(&self, decision: Decision) {
        self.step_driver(|driver| driver.raft.set_decision(&decision));
    }

    /// Hands the leadership to `target`, or to any voter, once that voter has caught up. Returns
    /// `Ok` when this replica is not the leader, and an error after about two seconds.
    pub async fn transfer_leadership(
        &self,
        target: Option<ReplicaId>,
    ) -> Result<(), HandoverError> {
        let handover = self.submit_when_ready(|driver| {
            driver.raft.start_handover(target);
            if driver.raft.is_leader() {
                Err(Rejection::NotReady)
            } else {
                Ok(())
            }
        });
        timeout(HANDOVER_TIMEOUT, handover)
            .await
            .map(drop)
            .map_err(|_| HandoverError)
    }

    /// Waits until the state machine has published the entry at the committed `index`. Exceeds
    /// `deadline` while a long command makes progress, because it delays all replicas alike.
    pub(crate) async fn wait_until_applied(
        &self,
        index: u64,
        scope: BarrierScope,
        mut deadline: Instant,
    ) -> Result<(), BarrierError> {
        loop {
            let apply_progressed = self.0.apply_progressed.notified();
            if self.has_applied(index)
                || scope == BarrierScope::VisibleWrites
                    && self.0.driver.lock().can_read_before_deferral(index)
            {
                return Ok(());
            }
            if self.0.driver.lock().lacks_space_for(index) {
                return Err(BarrierError::NotServing);
            }
            if let Some(error) = self.0.driver.lock().get_read_error(self.0.member) {
                return Err(error);
            }
            if timeout_at(deadline, apply_progressed).await.is_err() {
                if !self.0.driver.lock().is_applying_through(index) {
                    return Err(BarrierError::Timeout);
                }
                deadline = Instant::now() + APPLY_CHECK_INTERVAL;
            }
        }
    }

    pub(crate) fn has_applied(&self, index: u64) -> bool {
        self.0.applied_index.load(Ordering::Acquire) >= index
    }

    /// Repeats `submit` while it returns [`Rejection::NotReady`].
    async fn submit_when_ready<T>(
        &self,
        submit: impl Fn(&mut Driver) -> Result<T, Rejection>,
    ) -> Result<T, ProposeError> {
        let mut statuses = self.subscribe_status();
        loop {
            let wal_overload = self.0.context.wal.find_overload();
            let space_level = self.0.context.wal.get_space_level();
            let mut leader = None;
            let result = self.step_driver(|driver| {
                driver.set_log_capacity(wal_overload.is_some(), space_level);
                submit(driver).inspect_err(|_| {
                    leader = driver.raft.get_leader_hint().map(|leader| leader.node_id)
                })
            });
            match result.unwrap_or(Err(Rejection::NotLeader)) {
                Ok(output) => return Ok(output),
                Err(Rejection::NotLeader) => return Err(ProposeError::NotLeader { leader }),
                Err(Rejection::Overloaded) => {
                    let cause = wal_overload.map(OverloadCause::Wal).unwrap_or_default();
                    return Err(ProposeError::Overloaded(cause));
                }
                Err(Rejection::DiskFull) => return Err(ProposeError::DiskFull),
                Err(Rejection::Superseded) => return Err(ProposeError::Superseded),
                Err(Rejection::NotReady) => {}
            }
            let _ = timeout(POLL_INTERVAL, statuses.changed()).await;
        }
    }
}
