//! Open-loop load: requests start at Poisson arrival times, however many are still unanswered.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use rand::Rng;
use rand_distr::Exp1;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::statistics::TrafficSummary;
use crate::workload::{Record, TrafficMix, Workload};

const WRITES_PER_SEARCH: f64 = 15.0 / 80.0;

/// A running load. Dropping it stops new requests.
pub struct Load {
    started_at: Instant,
    stop_sender: mpsc::Sender<()>,
    /// Drained every second, so it holds about one second of records.
    record_receiver: UnboundedReceiver<Record>,
    records: Vec<Record>,
}

impl Load {
    /// Schedules on a thread of its own, because tokio's timer has a resolution of 1 ms. The request
    /// timeout bounds the number of unanswered requests.
    pub fn start_traffic(
        workload: Arc<Workload>,
        mix: TrafficMix,
        mut rng: impl Rng + Send + 'static,
    ) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let (record_sender, record_receiver) = unbounded_channel();
        let runtime = tokio::runtime::Handle::current();
        let requests_per_search = if mix.has_writes {
            1.0 + WRITES_PER_SEARCH
        } else {
            1.0
        };
        let requests_per_second = f64::from(mix.searches_per_second) * requests_per_search;
        let started_at = Instant::now();
        std::thread::spawn(move || {
            let mut scheduled_at = started_at;
            loop {
                scheduled_at +=
                    Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / requests_per_second);
                let delay = scheduled_at.saturating_duration_since(Instant::now());
                if stop_receiver.recv_timeout(delay) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
                let (workload, sender) = (workload.clone(), record_sender.clone());
                if rng.random_bool(requests_per_search.recip()) {
                    let key = workload.draw_query(&mix, &mut rng);
                    runtime.spawn(async move {
                        sender
                            .send(workload.send_search(key, mix.effort, scheduled_at).await)
                            .ok()
                    });
                } else {
                    let write = workload.draw_write(&mut rng);
                    runtime.spawn(async move {
                        sender
                            .send(workload.send_write(write, scheduled_at).await)
                            .ok()
                    });
                }
            }
        });
        Self {
            started_at,
            stop_sender,
            record_receiver,
            records: Vec::new(),
        }
    }

    /// Prints each second's figures, followed by `status`, until `future` completes.
    pub async fn report_progress_until<T>(
        &mut self,
        status: &RefCell<String>,
        future: impl Future<Output = T>,
    ) -> T {
        let mut future = std::pin::pin!(future);
        let mut ticks = tokio::time::interval(Duration::from_secs(1));
        ticks.reset();
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {}
                output = &mut future => return output,
            }
            let summary = TrafficSummary::from_samples(
                self.receive_records().iter().map(|record| &record.sample),
            );
            eprintln!(
                "{:4.0} s  {summary}  {}",
                self.started_at.elapsed().as_secs_f64(),
                status.borrow()
            );
        }
    }

    pub async fn report_progress_for(&mut self, status: &str, duration: Duration) {
        let timer = async { tokio::time::sleep(duration).await };
        self.report_progress_until(&RefCell::new(status.into()), timer)
            .await;
    }

    /// Returns the number of searches that succeeded during `interval`.
    pub fn count_answers(&mut self, interval: &std::ops::Range<Instant>) -> usize {
        self.receive_records();
        let answers = self
            .records
            .iter()
            .filter_map(|record| record.answer.as_ref());
        answers
            .filter(|answer| interval.contains(&answer.interval.end))
            .count()
    }

    /// Returns the records of the requests that have finished since the previous call.
    fn receive_records(&mut self) -> &[Record] {
        let previous_count = self.records.len();
        self.records
            .extend(std::iter::from_fn(|| self.record_receiver.try_recv().ok()));
        &self.records[previous_count..]
    }

    /// Waits for all unanswered requests, and returns the records of the whole run.
    pub async fn stop_traffic(mut self) -> Vec<Record> {
        drop(self.stop_sender);
        while let Some(record) = self.record_receiver.recv().await {
            self.records.push(record);
        }
        self.records
    }
}
