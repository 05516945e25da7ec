//! Measures the `ReplicaLag` of a group's replicas. See `journal/decisions/replica-lag.md`.

use std::collections::{BTreeMap, VecDeque};

use liveshard_model::{ReplicaId, ReplicaLag};
use liveshard_raft::{Body, Raft, TICK_INTERVAL};

/// Samples are at least this fraction of the delay apart, so their number grows logarithmically.
const SAMPLE_SPACING_DIVISOR: u32 = 16;

/// Measures for how long a log index has been behind a rising target. Counting ticks keeps a pause of
/// the whole process from looking like a delay.
#[derive(Default)]
pub(crate) struct DelayTimer {
    /// The targets that have not been reached, each with the `tick_count` of its first occurrence.
    samples: VecDeque<(u64, u32)>,
    /// The ticks since `samples` was last empty.
    tick_count: u32,
}

impl DelayTimer {
    pub fn count_tick(&mut self, reached_index: u64, target_index: u64) {
        let is_reached = |sample: &mut (u64, u32)| sample.0.min(target_index) <= reached_index;
        while self.samples.pop_front_if(is_reached).is_some() {}
        self.tick_count = match self.samples.is_empty() {
            true => 0,
            false => self.tick_count.saturating_add(1),
        };
        let min_spacing = self.get_delay_ticks() / SAMPLE_SPACING_DIVISOR;
        if reached_index < target_index
            && (self.samples.back()).is_none_or(|&(index, tick_count)| {
                index < target_index && self.tick_count - tick_count >= min_spacing
            })
        {
            self.samples.push_back((target_index, self.tick_count));
        }
    }

    pub fn get_delay_ticks(&self) -> u32 {
        (self.samples.front()).map_or(0, |(_, tick_count)| self.tick_count - tick_count)
    }

    fn get_lag(&self) -> ReplicaLag {
        ReplicaLag(TICK_INTERVAL * self.get_delay_ticks())
    }
}

/// A replica's own measurement covers its apply loop and survives a change of the leader. The
/// leader's covers the link, on which a follower learns of a commit only after the queued entries.
#[derive(Default)]
pub(crate) struct LagMonitor {
    own_timer: DelayTimer,
    /// From the latest append.
    leader_commit_index: u64,
    /// On the leader, the members that accept entries.
    follower_timers: BTreeMap<ReplicaId, DelayTimer>,
}

impl LagMonitor {
    pub fn record_received_message(&mut self, body: &Body) {
        if let Body::Append(append) = body {
            self.leader_commit_index = append.commit_id.index;
        }
    }

    pub fn count_tick(&mut self, raft: &Raft) {
        let log = raft.get_log();
        if raft.is_leader() {
            self.leader_commit_index = 0;
        }
        self.own_timer.count_tick(
            log.get_applied_index().min(log.get_durable_index()),
            log.get_commit_index().max(self.leader_commit_index),
        );
        let mut previous_timers = std::mem::take(&mut self.follower_timers);
        for (member, match_index) in raft.list_match_indexes() {
            if (1..log.get_commit_index()).contains(&match_index) {
                let mut timer = (previous_timers.remove(&member.replica_id)).unwrap_or_default();
                timer.count_tick(match_index, log.get_commit_index());
                self.follower_timers.insert(member.replica_id, timer);
            }
        }
    }

    pub fn get_own_lag(&self) -> ReplicaLag {
        self.own_timer.get_lag()
    }

    pub fn iter_follower_lags(&self) -> impl Iterator<Item = (ReplicaId, ReplicaLag)> {
        (self.follower_timers.iter()).map(|(&replica_id, timer)| (replica_id, timer.get_lag()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_age_of_the_oldest_unreached_target_with_few_samples() {
        let mut timer = DelayTimer::default();
        for tick in 1..=100_000 {
            timer.count_tick(tick / 4, tick);
        }
        assert!((70_000..=75_000).contains(&timer.get_delay_ticks()));
        assert!(timer.samples.len() < 100);
        // A shard recovery can lower the commit index.
        timer.count_tick(25_000, 25_000);
        assert_eq!(timer.get_delay_ticks(), 0);
    }
}
