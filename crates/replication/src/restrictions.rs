//! Stores and enforces the restrictions of a group (G8). The caller records them in the shard map. See
//! `journal/decisions/old-disks.md`.

use std::{collections::BTreeSet, sync::atomic::Ordering, time::Duration};

use liveshard_model::{NodeId, QuorumRestriction, ReplicaId};
use liveshard_raft::{LogId, MAX_RESTRICTED_VOTER_COUNT, RestrictionPlan, RestrictionState};
use liveshard_wal::WalSequence;
use serde::{Deserialize, Serialize};

use crate::{Group, checkpoint::encode_hard_state, context::Context, driver::Driver};

/// A shorter outage of a voter, such as a reconnection, causes no metadata command.
const MIN_EXCLUSION_DOWNTIME: Duration = Duration::from_secs(2);

/// Stored with the hard state. A disk that has it therefore has all earlier votes and entries.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredRestrictions {
    restrictions: Vec<QuorumRestriction>,
    /// Ignored. Release 0.2.0 stored an orderly stop here, and 0.3.0 decodes the field.
    unused_stop: Option<(u64, NodeId)>,
}

#[derive(Default)]
pub(crate) struct Restrictions {
    pub state: RestrictionState,
    /// The WAL record that holds the newest restriction.
    sequence: WalSequence,
}

impl Restrictions {
    pub fn new(stored: StoredRestrictions, may_lack_restriction: bool) -> Self {
        Self {
            state: RestrictionState::new(stored.restrictions, may_lack_restriction),
            ..Self::default()
        }
    }

    pub fn to_stored(&self) -> StoredRestrictions {
        StoredRestrictions {
            restrictions: self.state.get_stored_restrictions().to_vec(),
            unused_stop: None,
        }
    }
}

impl Driver {
    pub(crate) fn has_completed_disk_check(&self) -> bool {
        self.raft.get_vote_floor() == Some(LogId::default())
    }
}

impl Group {
    /// Whether [`Self::add_restriction`] would add one.
    pub fn needs_restriction(&self, is_stopping: bool) -> bool {
        (self.select_recipients(&self.0.driver.lock(), is_stopping)).is_some()
    }

    /// Whether the replica runs beside a dead voter, and the shard map records no restriction of it.
    pub fn lacks_recorded_restriction(&self) -> bool {
        let driver = &self.0.driver.lock();
        driver
            .restrictions
            .state
            .get_confirmed_restriction()
            .is_none()
            && self.is_restriction_useful(driver, false)
    }

    /// Excludes the voters that are down, or all voters if `is_stopping`. Only a metadata command
    /// ends the exclusion.
    pub fn add_restriction(&self, is_stopping: bool) {
        self.update_restrictions(|driver| {
            if let Some(recipient_ids) = self.select_recipients(driver, is_stopping) {
                let id = self.0.context.runtime.generate_random_u64();
                (driver.restrictions.state).add_candidate(QuorumRestriction { id, recipient_ids });
            }
        });
    }

    /// `recorded` is this replica's restriction in the record that the next command replaces.
    pub fn plan_restriction(
        &self,
        recorded: Option<&QuorumRestriction>,
        is_stopping: bool,
    ) -> RestrictionPlan {
        let Driver {
            raft, restrictions, ..
        } = &*self.0.driver.lock();
        // A passive replica still needs its restriction as evidence.
        let may_widen = !is_stopping
            && !raft.is_recovering()
            && !restrictions.state.get_stored_restrictions().is_empty();
        let peers = may_widen.then(|| raft.list_peer_voters());
        (restrictions.state).plan_restriction(
            recorded,
            self.is_recorded(restrictions.sequence),
            peers.as_ref(),
        )
    }

    /// Whether the WAL and the boot record cover the newest restriction.
    pub fn has_durable_restrictions(&self) -> bool {
        self.is_recorded(self.0.driver.lock().restrictions.sequence)
    }

    /// Reports that the shard map has recorded the `restriction` of the latest plan.
    pub fn confirm_restriction(&self, restriction: Option<QuorumRestriction>) {
        self.update_restrictions(|driver| {
            driver.restrictions.state.confirm_restriction(restriction)
        });
    }

    fn is_recorded(&self, sequence: WalSequence) -> bool {
        sequence <= (self.0.context.watermarks.recorded_sequence).load(Ordering::SeqCst)
    }

    fn is_restriction_useful(&self, driver: &Driver, is_stopping: bool) -> bool {
        let (context, raft) = (&self.0.context, &driver.raft);
        let configuration = raft.get_configuration();
        let is_dead = |node_id| has_been_down_for(context, node_id, MIN_EXCLUSION_DOWNTIME);
        // A smaller group has no quorum without a voter.
        configuration.voters.len() >= 3
            && !context.options.assumes_current_disk
            && !driver.is_stopped
            && driver.has_completed_disk_check()
            && (is_stopping
                || (configuration.voters.len() <= MAX_RESTRICTED_VOTER_COUNT
                    && raft.has_live_quorum()
                    && (configuration.list_voters()).any(|voter| is_dead(voter.node_id))))
    }

    fn select_recipients(&self, driver: &Driver, is_stopping: bool) -> Option<BTreeSet<ReplicaId>> {
        let recipient_ids =
            self.is_restriction_useful(driver, is_stopping)
                .then(|| match is_stopping {
                    true => BTreeSet::new(),
                    false => driver.raft.list_peer_voters().live_ids,
                });
        recipient_ids.filter(|ids| driver.restrictions.state.accepts_candidate(ids))
    }

    pub(crate) fn update_restrictions(&self, update: impl FnOnce(&mut Driver)) {
        self.step_driver(|driver| {
            let previous = driver.restrictions.to_stored();
            update(driver);
            let Driver {
                raft, restrictions, ..
            } = driver;
            let stored = restrictions.to_stored();
            if stored != previous {
                let encoded = encode_hard_state(raft.get_hard_state(), &stored);
                restrictions.sequence =
                    (self.0.context.wal).set_hard_state(self.0.member.replica_id, encoded);
            }
            raft.set_recipients(restrictions.state.compute_recipients());
        });
    }
}

/// A peer that this process has never heard counts as down since the start of this process.
fn has_been_down_for(context: &Context, node_id: NodeId, duration: Duration) -> bool {
    let status = context.transport.get_peer_status(node_id);
    let silence_start = status.last_heard.unwrap_or(context.watermarks.start_time);
    status.is_down && silence_start.elapsed() >= duration
}
