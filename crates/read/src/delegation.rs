//! Concentrates wide searches on few coordinators, so that they fill frames.
//!
//! Clients spread their searches over all nodes, so frames shrink as a cluster grows. Nodes with a
//! low search rate therefore form groups, whose members alternate as the delegate that coordinates
//! the group's searches. A delegate covers all shards after the search has reached it (G2, G9).
//! Nodes that disagree on the groups or the time only get smaller frames. See
//! `journal/decisions/read-frames.md`.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use liveshard_model::{
    ClusterVersion, CollectionId, Error, MapVersion, NodeId, Result, ScoredRecord, SearchEffort,
    limits::ResultSize,
};
use liveshard_query::SearchRequest;
use liveshard_routing::{CollectionResult, ResolvedCollection, register_handler};
use liveshard_runtime::{
    RequestScope,
    request_scope::{charge_memory, is_request_expensive},
};
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    query_executor::QueryExecutor, search::is_one_page, search_dispatch::coordinate_searches,
};

/// Bounds what a delegate sends, so that it fits a link of 1 Gbit/s.
const MAX_BYTES_PER_SECOND: f64 = 100e6;
/// The approximate size of what a search sends to each node, in both phases.
const PART_BYTES: usize = 3_000;
/// A larger page runs on its own coordinator.
const MAX_LIMIT: usize = 100;
/// Bounds a delegate's mean searches in flight.
/// Groups therefore dissolve as a cluster saturates, when each node fills its own frames.
const MAX_CONCURRENCY: f64 = 24.0;
/// A delegate declines searches beyond this count. After a step in the load, all nodes underestimate
/// their rates and choose the same few delegates, whose queues would take seconds to drain.
const MAX_DELEGATED_SEARCH_COUNT: usize = 64;
/// With fewer searches in flight, few share a frame, and the additional hop saves nothing.
const MIN_CONCURRENCY: f64 = 2.0;
/// Much longer than the skew of synchronized clocks.
const ROTATION_INTERVAL: Duration = Duration::from_millis(250);
const WINDOW_SEARCH_COUNT: u32 = 32;
/// After this multiple of the mean latency, a node abandons its delegate and searches itself.
const TIMEOUT_FACTOR: u32 = 4;
const MIN_TIMEOUT: Duration = Duration::from_millis(50);
/// A larger result is not returned, because no reservation covers it on the way to the caller.
const MAX_RESULT_BYTES: usize = 1 << 20;

type Rankings = Vec<Vec<ScoredRecord>>;

#[derive(Serialize, Deserialize)]
struct DelegatedSearch {
    collection_id: CollectionId,
    /// The version of the map that resolved the collection name.
    map_version: MapVersion,
    /// The searches of one page.
    requests: Vec<SearchRequest>,
}

impl Rpc for DelegatedSearch {
    const NAME: &'static str = "node.delegated_page";
    const CLASS: TrafficClass = TrafficClass::Query;
    /// After `None`, the caller coordinates the search itself, and reports its own error.
    type Response = Option<Rankings>;
}

/// Forwards this node's searches to its delegate, and coordinates those of other nodes.
pub(crate) struct SearchDelegator {
    search_load: SearchLoad,
    /// One permit for each search that this node coordinates for another node.
    delegate_permits: Semaphore,
}

impl SearchDelegator {
    pub fn new() -> Self {
        Self {
            search_load: SearchLoad::default(),
            delegate_permits: Semaphore::new(MAX_DELEGATED_SEARCH_COUNT),
        }
    }
}

pub(crate) fn register_delegate_handler(executor: &Arc<QueryExecutor>) {
    register_handler(&executor.reader.transport, executor, serve_delegated_search);
}

/// Moving averages over the delegable searches of this node's own clients.
#[derive(Default)]
struct SearchLoad(Mutex<Window>);

#[derive(Default)]
struct Window {
    arrival_times: VecDeque<Instant>,
    mean_latency: Duration,
}

impl SearchLoad {
    /// Returns the searches per second and their mean latency, once the window is full.
    fn record_arrival(&self) -> Option<(f64, Duration)> {
        let mut window = self.0.lock();
        window.arrival_times.push_back(Instant::now());
        let is_full = window.arrival_times.len() > WINDOW_SEARCH_COUNT as usize;
        let duration = window.arrival_times.pop_front_if(|_| is_full)?.elapsed();
        let search_rate = f64::from(WINDOW_SEARCH_COUNT) / duration.as_secs_f64();
        Some((search_rate, window.mean_latency))
    }

    fn record_latency(&self, latency: Duration) {
        let mean = &mut self.0.lock().mean_latency;
        *mean = (*mean * (WINDOW_SEARCH_COUNT - 1) + latency) / WINDOW_SEARCH_COUNT;
    }

    /// Ends delegation until the window is full again, so that few searches wait for a timeout.
    fn suspend_delegation(&self) {
        self.0.lock().arrival_times.clear();
    }

    fn get_timeout(&self) -> Duration {
        MIN_TIMEOUT.max(self.0.lock().mean_latency * TIMEOUT_FACTOR)
    }
}

/// Returns the best `limit` hits of each of `requests`. See [`coordinate_searches`].
pub(crate) async fn run_searches(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    requests: Vec<SearchRequest>,
    search_counts: &[usize],
) -> CollectionResult<Rankings> {
    let reader = &executor.reader;
    let budget = reader
        .read_router
        .get_frame_budget(&resolved.collection.config);
    let is_short = |request: &SearchRequest| {
        request.limit <= MAX_LIMIT && request.effort == SearchEffort::Default
    };
    let is_delegable = search_counts.len() == 1
        && is_one_page(&requests)
        && requests.iter().all(is_short)
        && !is_request_expensive();
    let Some(budget) = budget.filter(|_| is_delegable) else {
        return coordinate_searches(executor, resolved, requests, search_counts).await;
    };
    let (load, start_time) = (&executor.delegator.search_load, Instant::now());
    if let Some(node_id) = choose_delegate(executor, budget.peer_count as usize) {
        let search = DelegatedSearch {
            collection_id: resolved.collection.id,
            map_version: resolved.map_version,
            requests: requests.clone(),
        };
        let call = Box::pin(reader.transport.call(node_id, &search));
        if let Ok(Ok(Some(rankings))) = timeout(load.get_timeout(), call).await {
            load.record_latency(start_time.elapsed());
            charge_memory(measure_rankings(&rankings)?).await?;
            return Ok(rankings);
        }
        load.suspend_delegation();
    }
    // A timeout must not lengthen the next timeout.
    let start_time = Instant::now();
    let rankings = Box::pin(coordinate_searches(
        executor,
        resolved,
        requests,
        search_counts,
    ))
    .await?;
    load.record_latency(start_time.elapsed());
    Ok(rankings)
}

fn measure_rankings(rankings: &Rankings) -> Result<usize> {
    let size = ResultSize::default();
    (rankings.iter()).try_for_each(|hits| size.add_scored_records(hits))?;
    Ok(size.get_memory_bytes())
}

async fn serve_delegated_search(
    executor: Arc<QueryExecutor>,
    search: DelegatedSearch,
) -> Option<Rankings> {
    let _permit = executor.delegator.delegate_permits.try_acquire().ok()?;
    let runtime = &executor.reader.runtime;
    runtime.pass_failpoint("node.delegated_search").await;
    let resolved = ResolvedCollection {
        collection: (executor.reader.cluster.load_map().collections)
            .get(&search.collection_id)?
            .clone(),
        map_version: search.map_version,
    };
    // The caller coordinates a large search itself.
    let refuse_memory = |byte_count| {
        let message = format!("a delegated search needs {byte_count} bytes of memory");
        Box::pin(std::future::ready(Err(Error::OutOfRange(message)))) as _
    };
    let scope = RequestScope::with_admission(runtime, 1, Box::new(refuse_memory));
    let owned_executor = executor.clone();
    let coordination = scope.run_request(async move {
        let search_counts = [search.requests.len()];
        coordinate_searches(&owned_executor, &resolved, search.requests, &search_counts).await
    });
    let rankings = coordination.await.ok()?;
    (measure_rankings(&rankings).ok()? <= MAX_RESULT_BYTES).then_some(rankings)
}

/// Returns `None` if this node should coordinate its searches itself.
fn choose_delegate(executor: &QueryExecutor, part_count: usize) -> Option<NodeId> {
    let (reader, load) = (&executor.reader, &executor.delegator.search_load);
    if reader.runtime.get_cluster_version() < ClusterVersion::V4 {
        return None;
    }
    let (search_rate, latency) = load.record_arrival()?;
    let (map, own_id) = (reader.cluster.load_map(), reader.transport.get_node_id());
    let search_bytes = part_count * PART_BYTES;
    let group_size = compute_group_size(search_rate, latency, search_bytes, map.nodes.len());
    let own_index = map.nodes.keys().position(|&node_id| node_id == own_id)?;
    let rotation_index = reader.runtime.get_unix_time().as_millis() / ROTATION_INTERVAL.as_millis();
    let index = own_index - own_index % group_size + rotation_index as usize % group_size;
    let node_id = *map.nodes.keys().nth(index % map.nodes.len())?;
    (node_id != own_id && reader.transport.get_peer_status(node_id).is_responsive())
        .then_some(node_id)
}

/// Assumes that each of `node_count` nodes receives `search_rate` searches per second, which send
/// `search_bytes` each. The result is a power of two, so the groups of different estimates are nested.
fn compute_group_size(
    search_rate: f64,
    latency: Duration,
    search_bytes: usize,
    node_count: usize,
) -> usize {
    let concurrency = search_rate * latency.as_secs_f64();
    let max_size = (MAX_BYTES_PER_SECOND / (search_rate * search_bytes as f64))
        .min(MAX_CONCURRENCY / concurrency);
    let group_size: usize = 1
        << (max_size as usize)
            .clamp(1, node_count.next_power_of_two())
            .ilog2();
    if concurrency * (group_size.min(node_count) as f64) < MIN_CONCURRENCY {
        return 1;
    }
    group_size
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_form_only_between_idle_and_saturated_loads() {
        let loads = [
            (1.0, 10),
            (2.5, 10),
            (80.0, 10),
            (667.0, 10),
            (80.0, 200),
            (f64::INFINITY, 0),
        ];
        let group_sizes = loads.map(|(search_rate, latency_ms)| {
            compute_group_size(
                search_rate,
                Duration::from_millis(latency_ms),
                40 * 7_000,
                120,
            )
        });
        assert_eq!(group_sizes, [1, 128, 4, 1, 1, 1]);
    }
}
