//! Leaves a lagging voter the capacity to catch up during a write flood. See
//! `journal/decisions/catch-up-pacing.md`.

use std::time::Duration;

use liveshard_model::ReplicaLag;
use tokio::time::Instant;

/// The trend of the lag is measured over this time.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(4);
/// A voter whose lag grows faster is too slow for this pacing to help it.
const MAX_INITIAL_LAG_GROWTH: f64 = 0.4;
const MAX_PACED_LAG_GROWTH: f64 = 0.9;
/// The paced rate, as a fraction of that of the flood.
const RATE_FACTOR: f64 = 0.5;
/// Exceeds the period over which a queue measures its rate, so no paced rate is halved again.
const RATE_LIFETIME: Duration = Duration::from_secs(12);
/// Timers are late by less than this, which must not lower the rate.
const MAX_BURST: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct CatchUpPacer {
    last_sample: Option<(Instant, ReplicaLag)>,
    is_pacing: bool,
    /// The interval between paced writes, and the time of the last one.
    pace: Option<(Duration, Instant)>,
}

impl CatchUpPacer {
    /// Returns the time until which the next write waits, if any. `lag` is the largest of the
    /// reachable voters. `flood_rate` is in writes per second, or `None` without a flood.
    pub fn schedule_write(&mut self, lag: ReplicaLag, flood_rate: Option<f64>) -> Option<Instant> {
        if lag < ReplicaLag::ANNOUNCED {
            (self.last_sample, self.is_pacing) = (None, false);
            return None;
        }
        let now = Instant::now();
        let (sample_time, sample_lag) = *self.last_sample.get_or_insert((now, lag));
        if now - sample_time >= SAMPLE_INTERVAL {
            self.last_sample = Some((now, lag));
            let growth = (lag.0.saturating_sub(sample_lag.0)).div_duration_f64(now - sample_time);
            self.is_pacing = match self.is_pacing {
                true => growth < MAX_PACED_LAG_GROWTH && lag.0 >= ReplicaLag::UNHEALTHY.0 / 2,
                false => {
                    growth < MAX_INITIAL_LAG_GROWTH
                        && lag >= ReplicaLag::UNHEALTHY
                        && flood_rate.is_some()
                }
            };
            tracing::debug!(
                ?lag,
                growth,
                flood_rate,
                self.is_pacing,
                "sampled the lag of a voter"
            );
        }
        if !self.is_pacing {
            return None;
        }
        let (interval, last_time) = match self.pace.filter(|&(_, time)| now - time < RATE_LIFETIME)
        {
            Some(pace) => pace,
            None => (
                Duration::from_secs_f64(1.0 / (RATE_FACTOR * flood_rate?.max(1.0))),
                now,
            ),
        };
        let write_time = (last_time + interval).clamp(now - MAX_BURST, now + interval);
        self.pace = Some((interval, write_time));
        Some(write_time)
    }
}
