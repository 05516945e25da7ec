//! Decides by how much one shard's writes slow down for a lagging voter. See
//! `journal/decisions/catch-up-pacing.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::catch_up_reports::VoterProgress;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Flushes free memory in steps, so fewer samples do not show the rate of a replica.
const PERIOD_SAMPLE_COUNT: u32 = 40;
/// A leader with a backlog in fewer samples has spare capacity, and so has an equal voter.
const MIN_BUSY_FRACTION: f64 = 0.75;
/// The paced rate, as a fraction of the leader's capacity. The writers lose the voter's backlog at any
/// fraction, and a low one ends the pacing sooner.
const PACED_FRACTION: f64 = 0.125;
/// A voter that applies this many entries per entry of the leader catches up without pacing.
const MIN_CATCH_UP_RATIO: f64 = 1.25;
/// A voter below this fraction of the leader's capacity is too slow to wait for.
const MIN_VOTER_FRACTION: f64 = 0.5;
/// After a start, a voter also reads each entry from its log, which can halve its rate.
const MIN_STARTING_VOTER_FRACTION: f64 = 0.2;
const MAX_FAILED_PERIOD_COUNT: u32 = 2;
const RETRY_DELAY: Duration = Duration::from_secs(300);

/// The state of a leader at the end of one `SAMPLE_INTERVAL`.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    /// The cost that was admitted in the interval, in seconds per second.
    pub cost_rate: f64,
    /// Whether a write is queued, or committed and not applied.
    pub is_busy: bool,
    /// Whether the shard has recently refused writes.
    pub is_overloaded: bool,
    pub applied_index: u64,
    pub lagging_voter: Option<LaggingVoter>,
}

#[derive(Clone, Copy)]
pub(crate) struct LaggingVoter {
    pub progress: VoterProgress,
    /// Whether the lag has reached `ReplicaLag::UNHEALTHY`.
    pub is_unhealthy: bool,
}

/// Consecutive samples with a lagging voter and with one limit.
struct Period {
    leader_start_index: u64,
    voter_start_index: u64,
    sample_count: u32,
}

#[derive(Default)]
pub(crate) struct Pacer {
    /// Moving averages of the samples without a limit, and their number up to `PERIOD_SAMPLE_COUNT`.
    mean_cost_rate: f64,
    busy_fraction: f64,
    mean_sample_count: u32,
    period: Option<Period>,
    cost_rate_limit: Option<f64>,
    failed_period_count: u32,
    retry_time: Option<Instant>,
}

impl Pacer {
    /// In the unit of `Sample::cost_rate`.
    pub fn get_cost_rate_limit(&self) -> Option<f64> {
        self.cost_rate_limit
    }

    /// A follower keeps its leader's limit, because an overload moves the leadership back and forth.
    pub fn adopt_limit(&mut self, cost_rate_limit: Option<f64>) {
        (self.period, self.cost_rate_limit) = (None, cost_rate_limit);
    }

    pub fn add_leader_sample(&mut self, sample: Sample) {
        if self.cost_rate_limit.is_none() {
            self.mean_sample_count = PERIOD_SAMPLE_COUNT.min(self.mean_sample_count + 1);
            let weight = 1.0 / f64::from(self.mean_sample_count);
            self.mean_cost_rate += weight * (sample.cost_rate - self.mean_cost_rate);
            self.busy_fraction += weight * (f64::from(sample.is_busy) - self.busy_fraction);
        }
        let Some(voter) = sample.lagging_voter else {
            return (self.period, self.cost_rate_limit) = (None, None);
        };
        let period = self.period.get_or_insert(Period {
            leader_start_index: sample.applied_index,
            voter_start_index: voter.progress.applied_index,
            sample_count: 0,
        });
        period.sample_count += 1;
        let leader_count = (sample.applied_index).saturating_sub(period.leader_start_index);
        let voter_count = (voter.progress.applied_index).saturating_sub(period.voter_start_index);
        let rate_ratio = voter_count as f64 / leader_count.max(1) as f64;
        let is_period_complete = period.sample_count > PERIOD_SAMPLE_COUNT;
        if is_period_complete {
            self.period = None;
        }
        if self.cost_rate_limit.is_some() {
            if is_period_complete {
                self.complete_paced_period(rate_ratio, voter.progress);
            }
        // A load that is not refused anyway is slowed only for a voter that does not catch up by itself.
        } else if (sample.is_overloaded || is_period_complete && rate_ratio < MIN_CATCH_UP_RATIO)
            && voter.is_unhealthy
            && voter_count > 0
            && self.is_saturated()
            && self.retry_time <= Some(Instant::now())
        {
            self.cost_rate_limit = Some(PACED_FRACTION * self.mean_cost_rate);
            (self.period, self.failed_period_count) = (None, 0);
        }
    }

    fn is_saturated(&self) -> bool {
        self.mean_sample_count >= PERIOD_SAMPLE_COUNT / 4
            && self.busy_fraction >= MIN_BUSY_FRACTION
            && self.mean_cost_rate > 0.0
    }

    fn complete_paced_period(&mut self, rate_ratio: f64, voter: VoterProgress) {
        let min_fraction = match voter.is_starting {
            true => MIN_STARTING_VOTER_FRACTION,
            false => MIN_VOTER_FRACTION,
        };
        self.failed_period_count = match rate_ratio * PACED_FRACTION < min_fraction {
            true => self.failed_period_count + 1,
            false => 0,
        };
        if self.failed_period_count == MAX_FAILED_PERIOD_COUNT {
            (self.cost_rate_limit, self.retry_time) = (None, Some(Instant::now() + RETRY_DELAY));
        }
        // A stall may have lowered `mean_cost_rate`. The limit doubles if the voter is far faster.
        if let Some(limit) = &mut self.cost_rate_limit
            && rate_ratio >= 2.0 / PACED_FRACTION
        {
            *limit *= 2.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use liveshard_simulator::run_simulation;
    use tokio::time::sleep;

    use super::*;

    /// Entries of equal cost, with rates per second. The leader applies up to 100.
    struct Shard {
        offered_rate: f64,
        voter_rate: f64,
        initial_backlog: f64,
    }

    /// Returns the mean write rate over 1,000 s, and the voter's highest backlog in the second half.
    fn run_shard(shard: Shard) -> (f64, f64) {
        run_simulation(1, async |_| {
            let (mut pacer, interval) = (Pacer::default(), SAMPLE_INTERVAL.as_secs_f64());
            let (mut leader_index, mut voter_index) = (shard.initial_backlog, 0.0);
            let mut max_backlog = 0.0;
            for sample_index in 0..4_000 {
                sleep(SAMPLE_INTERVAL).await;
                let capacity = pacer.get_cost_rate_limit().unwrap_or(100.0);
                let cost_rate = shard.offered_rate.min(capacity);
                leader_index += cost_rate * interval;
                voter_index = leader_index.min(voter_index + shard.voter_rate * interval);
                let backlog = leader_index - voter_index;
                if sample_index >= 2_000 {
                    max_backlog = backlog.max(max_backlog);
                }
                pacer.add_leader_sample(Sample {
                    cost_rate,
                    is_busy: shard.offered_rate >= capacity,
                    is_overloaded: shard.offered_rate > capacity,
                    applied_index: leader_index as u64,
                    lagging_voter: (backlog >= 25.0).then_some(LaggingVoter {
                        progress: VoterProgress {
                            applied_index: voter_index as u64,
                            is_starting: voter_index < shard.initial_backlog,
                        },
                        is_unhealthy: backlog >= 200.0,
                    }),
                });
            }
            (
                (leader_index - shard.initial_backlog) / 1_000.0,
                max_backlog,
            )
        })
    }

    #[test]
    fn saturated_shard_runs_at_the_rate_of_a_slightly_slower_voter() {
        // A closed loop offers exactly the capacity.
        for (offered_rate, voter_rate) in
            [(100.0, 100.0), (200.0, 100.0), (100.0, 70.0), (200.0, 70.0)]
        {
            let (rate, max_backlog) = run_shard(Shard {
                offered_rate,
                voter_rate,
                initial_backlog: 3_000.0,
            });
            assert!(rate > 0.9 * voter_rate, "{rate} at {voter_rate}");
            assert!(max_backlog < 400.0, "{max_backlog} at {voter_rate}");
        }
    }

    #[test]
    fn writes_wait_neither_below_the_capacity_nor_long_for_a_far_slower_voter() {
        for (offered_rate, voter_rate, min_rate) in [
            (80.0, 60.0, 80.0),
            (200.0, 0.0, 100.0),
            (200.0, 15.0, 92.0),
            (200.0, 45.0, 85.0),
        ] {
            let (rate, _) = run_shard(Shard {
                offered_rate,
                voter_rate,
                initial_backlog: 3_000.0,
            });
            assert!(rate >= min_rate, "{rate} at {voter_rate}");
        }
    }
}
