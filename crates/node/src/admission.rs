//! Refuses reads and writes by filter while they arrive faster than the cluster completes them.
//!
//! The evidence of overload is a growing backlog while most requests succeed, but slowly. A failover
//! never looks like that: the requests that it holds do not complete, the others are fast, and
//! afterwards the backlog shrinks. See `journal/decisions/overload.md`.

use std::{future::poll_fn, pin::Pin, task::Poll, time::Duration};

use liveshard_model::{Error, Result};
use liveshard_runtime::request_scope::is_request_expensive;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

const INTERVAL: Duration = Duration::from_millis(100);
/// A request that takes longer is slow.
const TARGET_LATENCY: Duration = Duration::from_millis(50);
/// A shorter burst is queued.
const MIN_CONGESTION_DURATION: Duration = Duration::from_millis(700);
/// Batched requests complete together, so not every interval can show growth.
const MIN_GROWTH_INTERVAL_COUNT: u32 = 3;
const MIN_BACKLOG_GROWTH: usize = 64;
const MIN_CONCURRENCY_LIMIT: usize = 16;
const RECOVERY_INTERVAL_COUNT: u32 = 3;
/// A quarter of the node's concurrent requests, so that ordinary ones keep the rest.
const MAX_EXPENSIVE_READ_COUNT: usize = 4_096;

/// Admits ordinary and expensive reads separately, so that the latency and the backlog of expensive
/// ones cause no refusal of ordinary ones.
pub(crate) struct ReadAdmission {
    ordinary_reads: AdmissionController,
    expensive_reads: AdmissionController,
    expensive_permits: Semaphore,
}

impl Default for ReadAdmission {
    fn default() -> Self {
        Self {
            ordinary_reads: AdmissionController::default(),
            expensive_reads: AdmissionController::default(),
            expensive_permits: Semaphore::new(MAX_EXPENSIVE_READ_COUNT),
        }
    }
}

impl ReadAdmission {
    /// Admits `read` again when it becomes expensive.
    pub(crate) async fn run_read<T>(
        &self,
        mut read: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        if !is_request_expensive() {
            let run_while_ordinary = poll_fn(|context| match is_request_expensive() {
                true => Poll::Ready(Err(None)),
                false => read.as_mut().poll(context).map_err(Some),
            });
            match self.ordinary_reads.run_request(run_while_ordinary).await {
                Ok(output) => return Ok(output),
                Err(Some(error)) => return Err(error),
                Err(None) => {}
            }
        }
        let _permit = self.expensive_permits.try_acquire().map_err(|_| {
            Error::Overloaded(format!(
                "The peer is at its limit of {MAX_EXPENSIVE_READ_COUNT} concurrent expensive reads"
            ))
        })?;
        self.expensive_reads.run_request(read).await
    }
}

/// Limits the concurrency of one class of requests during overload.
#[derive(Default)]
pub(crate) struct AdmissionController(Mutex<State>);

#[derive(Default)]
struct State {
    pending_count: usize,
    interval: Interval,
    mode: Mode,
}

#[derive(Default)]
struct Interval {
    start_time: Option<Instant>,
    success_count: usize,
    slow_count: usize,
    total_latency: Duration,
    has_refusal: bool,
}

#[derive(Default)]
enum Mode {
    #[default]
    Unlimited,
    /// Most requests have been slow in every interval since `start_time`. None is refused.
    Congested {
        start_time: Instant,
        success_count: usize,
        initial_latency: Duration,
        initial_pending_count: usize,
        max_pending_count: usize,
        /// The intervals that raised `max_pending_count`.
        growth_interval_count: u32,
    },
    Limited {
        concurrency_limit: usize,
        /// The lowest mean latency of an interval, which approximates that without a backlog.
        base_latency: Duration,
        /// The intervals since the last refusal.
        recovery_interval_count: u32,
    },
}

impl AdmissionController {
    /// Runs `request`, or fails with `Error::Overloaded` without starting it.
    pub(crate) async fn run_request<T, E: From<Error>>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let start_time = Instant::now();
        self.0.lock().admit_request(start_time)?;
        scopeguard::defer! { self.0.lock().pending_count -= 1; }
        let output = request.await?;
        let (latency, mut state) = (start_time.elapsed(), self.0.lock());
        state.interval.success_count += 1;
        state.interval.total_latency += latency;
        state.interval.slow_count += usize::from(latency > TARGET_LATENCY);
        Ok(output)
    }
}

impl State {
    fn admit_request(&mut self, now: Instant) -> Result<()> {
        let duration = now - *self.interval.start_time.get_or_insert(now);
        if duration >= INTERVAL {
            self.finish_interval(now, duration);
        }
        if let Mode::Limited {
            concurrency_limit, ..
        } = self.mode
            && self.pending_count >= concurrency_limit
        {
            self.interval.has_refusal = true;
            return Err(Error::Overloaded(format!(
                "Requests arrive faster than the cluster completes them, so the peer admits only {concurrency_limit} at a time"
            )));
        }
        self.pending_count += 1;
        Ok(())
    }

    fn finish_interval(&mut self, now: Instant, duration: Duration) {
        let interval = std::mem::take(&mut self.interval);
        self.interval.start_time = Some(now);
        let is_slow = 2 * interval.slow_count > interval.success_count;
        // Only a request ends an interval, so all refusals were within its first `INTERVAL`.
        let has_recent_refusal =
            interval.has_refusal && duration < INTERVAL * (RECOVERY_INTERVAL_COUNT + 1);
        let mean_latency = (interval.total_latency).checked_div(interval.success_count as u32);
        match &mut self.mode {
            Mode::Unlimited if is_slow => {
                self.mode = Mode::Congested {
                    start_time: now,
                    success_count: 0,
                    initial_latency: mean_latency.unwrap_or_default(),
                    initial_pending_count: self.pending_count,
                    max_pending_count: self.pending_count,
                    growth_interval_count: 0,
                }
            }
            Mode::Unlimited => {}
            Mode::Congested { .. } if interval.success_count == 0 && self.pending_count > 0 => {}
            Mode::Congested { .. } if !is_slow => self.mode = Mode::Unlimited,
            Mode::Congested {
                start_time,
                success_count,
                initial_latency,
                initial_pending_count,
                max_pending_count,
                growth_interval_count,
            } => {
                *success_count += interval.success_count;
                if self.pending_count <= *initial_pending_count {
                    self.mode = Mode::Unlimited;
                } else if self.pending_count > *max_pending_count {
                    *max_pending_count = self.pending_count;
                    *growth_interval_count += 1;
                    if *growth_interval_count >= MIN_GROWTH_INTERVAL_COUNT
                        && now - *start_time >= MIN_CONGESTION_DURATION
                        && self.pending_count >= *initial_pending_count * 5 / 4 + MIN_BACKLOG_GROWTH
                    {
                        let capacity = *success_count as f64 / (now - *start_time).as_secs_f64();
                        tracing::warn!(
                            capacity,
                            self.pending_count,
                            "overloaded; refusing requests"
                        );
                        self.mode = Mode::Limited {
                            concurrency_limit: MIN_CONCURRENCY_LIMIT
                                .max((capacity * initial_latency.as_secs_f64()) as usize),
                            base_latency: *initial_latency,
                            recovery_interval_count: 0,
                        };
                    }
                }
            }
            Mode::Limited {
                recovery_interval_count,
                ..
            } if !has_recent_refusal => {
                *recovery_interval_count += duration.div_duration_f64(INTERVAL).min(1e3) as u32;
                if *recovery_interval_count >= RECOVERY_INTERVAL_COUNT {
                    tracing::info!("no longer overloaded");
                    self.mode = Mode::Unlimited;
                }
            }
            Mode::Limited {
                concurrency_limit,
                base_latency,
                recovery_interval_count,
            } => {
                *recovery_interval_count = 0;
                let Some(mean_latency) = mean_latency else {
                    return;
                };
                // At the lowest limit, the requests themselves may have become slower.
                if mean_latency < *base_latency
                    || *concurrency_limit == MIN_CONCURRENCY_LIMIT
                        && self.pending_count <= MIN_CONCURRENCY_LIMIT
                {
                    *base_latency = mean_latency;
                }
                let step = *concurrency_limit / 8;
                if mean_latency < TARGET_LATENCY.max(*base_latency * 3 / 2) {
                    *concurrency_limit += step;
                } else if self.pending_count <= *concurrency_limit {
                    // Latency follows the limit with a delay, so a full step would undershoot.
                    *concurrency_limit = MIN_CONCURRENCY_LIMIT.max(*concurrency_limit - step / 2);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    /// Sends `rates[second]` requests in each second to a server that completes 1,000 per second,
    /// each after `get_delay_ms(arrival_ms)`. Returns each second's latencies of admitted requests.
    async fn send_load(rates: &[u64], get_delay_ms: impl Fn(u64) -> u64) -> Vec<Vec<Duration>> {
        let (controller, workers) = (AdmissionController::default(), Semaphore::new(10));
        let start_time = Instant::now();
        let send_request = async |arrival_ms| {
            let arrival_time = start_time + Duration::from_millis(arrival_ms);
            sleep_until(arrival_time).await;
            let request = async {
                sleep(Duration::from_millis(get_delay_ms(arrival_ms))).await;
                let _worker = workers.acquire().await;
                sleep(Duration::from_millis(10)).await;
                Result::<_>::Ok(arrival_time.elapsed())
            };
            controller.run_request(request).await.ok()
        };
        let seconds = (0..).zip(rates).map(async |(second, &rate)| {
            let requests = (0..rate).map(|index| send_request(1000 * second + 1000 * index / rate));
            join_all(requests).await.into_iter().flatten().collect()
        });
        join_all(seconds).await
    }

    #[tokio::test(start_paused = true)]
    async fn twice_the_capacity_keeps_goodput_and_latency_and_recovers_at_once() {
        let latencies = send_load(&[2000, 2000, 2000, 2000, 2000, 800], |_| 0).await;
        assert!(latencies[4].len() >= 950);
        assert!(latencies[4].iter().all(|&time| time < 4 * TARGET_LATENCY));
        assert!(latencies[5].len() >= 790);
    }

    #[tokio::test(start_paused = true)]
    async fn limit_ends_during_an_idle_period() {
        // The last load is below the capacity, but needs more concurrency than the overload did.
        let get_delay_ms = |arrival_ms| if arrival_ms < 4000 { 0 } else { 300 };
        let latencies = send_load(&[2000, 2000, 2000, 2000, 0, 0, 800], get_delay_ms).await;
        assert!(latencies[3].len() < 2000);
        assert_eq!(latencies[6].len(), 800);
    }

    #[tokio::test(start_paused = true)]
    async fn overload_is_detected_when_requests_complete_in_batches() {
        let (controller, start_time) = (AdmissionController::default(), Instant::now());
        // In every 300 ms, 60 requests arrive and 30 complete.
        let requests = (0..400).map(async |index| {
            sleep_until(start_time + Duration::from_millis(5 * index)).await;
            let request = async {
                sleep_until(start_time + Duration::from_millis(300 * (1 + index / 30))).await;
                Result::<_>::Ok(())
            };
            controller.run_request(request).await
        });
        assert!(join_all(requests).await[399].is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn failovers_and_inherently_slow_requests_cause_no_refusal() {
        let hold_all = |arrival_ms: u64| match arrival_ms {
            1000..3000 => 3000 - arrival_ms,
            _ => 0,
        };
        let hold_most = |arrival_ms| hold_all(arrival_ms) * u64::from(arrival_ms % 10 > 0);
        for get_delay_ms in [&hold_all as &dyn Fn(u64) -> u64, &hold_most, &|_| 700] {
            let latencies = send_load(&[800; 8], get_delay_ms).await;
            assert_eq!(latencies.concat().len(), 8 * 800);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn limit_grows_until_inherently_slow_requests_reach_the_capacity() {
        let latencies = send_load(&[[2000; 7], [700; 7]].concat(), |_| 200).await;
        assert!(latencies[6].len() >= 850);
        assert_eq!(latencies[9].len(), 700);
    }
}
