//! Draws searches and writes with uneven frequencies, sends them, and records their outcomes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_distr::Zipf;
use tonic::Status;

use crate::catalog::{Catalog, FilterKind};
use crate::checker::SearchAnswer;
use crate::client::Client;
use crate::ledger::{Ledger, Write, WriteKind};
use crate::options::TrafficOptions;
use crate::partition::Partition;
use crate::queries::{QueryKey, QuerySet};
use crate::requests::{RequestBuilder, SearchEffort, parse_hits, require_completed_update};
use crate::statistics::{Operation, Sample};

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

    pub fn draw_query(&self, mix: &TrafficMix, rng: &mut impl Rng) -> QueryKey {
        QueryKey {
            row: (rng.sample(self.query_ranks) as usize).min(self.queries.get_row_count()) - 1,
            limit: mix.effort.limit,
            filter_kind: *mix
                .filter_kinds
                .choose(rng)
                .expect("a mix has at least one filter kind"),
        }
    }

    pub fn draw_write(&self, rng: &mut impl Rng) -> Option<Write> {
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

    pub async fn send_search(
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

    pub async fn send_write(&self, write: Option<Write>, scheduled_at: Instant) -> Record {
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
