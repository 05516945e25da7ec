//! Open-loop load: requests start at Poisson arrival times, however many are still unanswered.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::{Exp1, Zipf};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tonic::Status;

use crate::catalog::{Catalog, FilterKind};
use crate::checker::SearchAnswer;
use crate::client::Client;
use crate::ledger::{Ledger, Write, WriteKind};
use crate::options::TrafficOptions;
use crate::queries::{QueryKey, QuerySet};
use crate::requests::{RequestBuilder, SearchEffort, parse_hits, require_completed_update};
use crate::statistics::{Operation, Sample, TrafficSummary};

const WRITES_PER_SEARCH: f64 = 15.0 / 80.0;
/// The next write to a deleted point is an upsert too. The remaining writes update the payload.
const UPSERT_SHARE: f64 = 0.10;
const DELETE_SHARE: f64 = 0.03;
const MAX_KEY_DRAW_COUNT: usize = 1_000;
/// A prime, so that multiplication modulo any smaller point count permutes the ids.
const ID_STRIDE: u128 = (1 << 61) - 1;

pub struct Record {
    pub sample: Sample,
    /// Set for a successful search.
    pub answer: Option<SearchAnswer>,
}

/// The rates and kinds of requests during one run of the load.
#[derive(Clone)]
pub struct TrafficMix {
    pub searches_per_second: u32,
    pub filter_kinds: Vec<FilterKind>,
    pub has_writes: bool,
    pub effort: SearchEffort,
}

/// One client's part of the keys and of the bulk work.
#[derive(Clone, Copy)]
pub struct Partition {
    pub index: u64,
    pub count: u64,
}

impl Partition {
    pub const ALL: Self = Self { index: 0, count: 1 };

    pub fn select_items<T>(self, items: Vec<T>) -> Vec<T> {
        let items = items.into_iter().skip(self.index as usize);
        items.step_by(self.count as usize).collect()
    }
}

/// The data, the connections and the write history of one benchmark.
pub struct Workload {
    pub catalog: Catalog,
    pub queries: QuerySet,
    pub client: Client,
    pub requests: RequestBuilder,
    pub ledger: RwLock<Ledger>,
    pub partition: Partition,
    request_timeout: Duration,
    query_ranks: Zipf<f64>,
    key_ranks: Zipf<f64>,
    /// The most frequently written keys. They are the results of the most frequent queries, so a
    /// stale read is likely to be observed.
    hot_ids: Vec<u64>,
}

impl Workload {
    pub fn new(
        catalog: Catalog,
        queries: QuerySet,
        client: Client,
        options: &TrafficOptions,
    ) -> Result<Self> {
        let create_zipf = |rank_count: f64| {
            Zipf::new(rank_count, options.zipf_exponent)
                .with_context(|| format!("invalid --zipf-exponent {}", options.zipf_exponent))
        };
        Ok(Self {
            query_ranks: create_zipf(queries.get_row_count() as f64)?,
            key_ranks: create_zipf(catalog.point_count as f64)?,
            hot_ids: queries.list_nearest_ids(),
            request_timeout: options.request_timeout,
            requests: RequestBuilder::new(options.is_strongly_consistent),
            ledger: RwLock::default(),
            partition: Partition::ALL,
            catalog,
            queries,
            client,
        })
    }

    fn draw_query(&self, mix: &TrafficMix, rng: &mut impl Rng) -> QueryKey {
        QueryKey {
            row: (rng.sample(self.query_ranks) as usize).min(self.queries.get_row_count()) - 1,
            limit: mix.effort.limit,
            filter_kind: *mix
                .filter_kinds
                .choose(rng)
                .expect("a mix has at least one filter kind"),
        }
    }

    fn draw_write(&self, rng: &mut impl Rng) -> Option<Write> {
        let kind = match rng.random::<f64>() {
            share if share < DELETE_SHARE => WriteKind::Delete,
            share if share < DELETE_SHARE + UPSERT_SHARE => WriteKind::Upsert,
            _ => WriteKind::SetPayload,
        };
        (0..MAX_KEY_DRAW_COUNT).find_map(|_| {
            let rank = rng.sample(self.key_ranks) as usize - 1;
            let permuted_id =
                (rank as u128 * ID_STRIDE % u128::from(self.catalog.point_count)) as u64;
            let id = self.hot_ids.get(rank).copied().unwrap_or(permuted_id);
            if id % self.partition.count != self.partition.index {
                return None;
            }
            self.ledger.write().begin_write(id, kind, Instant::now())
        })
    }

    async fn send_search(
        &self,
        key: QueryKey,
        effort: SearchEffort,
        scheduled_at: Instant,
    ) -> Record {
        let sent_at = Instant::now();
        let reply = self
            .client
            .send_request(self.request_timeout, |mut points| async move {
                points
                    .query(self.requests.build_search(&self.queries, key, effort))
                    .await
            })
            .await;
        let sample = Sample::from_reply(Operation::Search, scheduled_at, sent_at, &reply);
        let interval = sent_at..sample.finished_at;
        let answer = reply.result.ok().map(|response| SearchAnswer {
            key,
            interval,
            hits: parse_hits(response),
        });
        Record { sample, answer }
    }

    async fn send_write(&self, write: Option<Write>, scheduled_at: Instant) -> Record {
        let sent_at = Instant::now();
        let requests = &self.requests;
        let reply = self
            .client
            .send_request(self.request_timeout, |mut points| async move {
                let Write { id, kind, version } = write.ok_or_else(|| {
                    Status::aborted("not sent: every drawn key has a pending write")
                })?;
                let response = match kind {
                    WriteKind::SetPayload => {
                        points
                            .set_payload(requests.build_set_payload(id, version))
                            .await
                    }
                    WriteKind::Upsert => {
                        points
                            .upsert(requests.build_upsert(&self.catalog, id..id + 1, version))
                            .await
                    }
                    WriteKind::Delete => points.delete(requests.build_delete(id)).await,
                };
                require_completed_update(response?)
            })
            .await;
        let sample = Sample::from_reply(Operation::Write, scheduled_at, sent_at, &reply);
        if let (Some(write), Ok(_)) = (write, &reply.result) {
            self.ledger
                .write()
                .acknowledge_write(write.id, sample.finished_at, reply.is_retried);
        } else if let (Some(write), Err(status)) = (write, &reply.result)
            && status.code() == tonic::Code::ResourceExhausted
            && !reply.is_retried
        {
            self.ledger.write().cancel_write(write.id);
        }
        Record {
            sample,
            answer: None,
        }
    }
}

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
