//! Concentrates wide searches on few coordinators, so that they fill batches.
//!
//! Clients spread their searches over all nodes, so batches shrink as a cluster grows. Nodes with a
//! low search rate therefore form groups, whose members alternate as the delegate that coordinates
//! the group's searches. A delegate covers all shards after the search has reached it (G2, G9).
//! Nodes that disagree on the groups or the time only get smaller batches. See
//! `journal/decisions/search-delegation.md`.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use liveshard_model::{
    CollectionId, Error, MapVersion, NodeId, Result, ScoredRecord, limits::ResultSize,
};
use liveshard_query::SearchRequest;
use liveshard_routing::{CollectionResult, ResolvedCollection, register_handler};
use liveshard_runtime::request_scope::charge_memory;
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, timeout},
};

use crate::{
    coalescing::{SearchCoalescer, coalesce_search},
    shard_reader::ShardReader,
};

/// Bounds what a delegate sends, so that it fits a link of 1 Gbit/s.
const MAX_BYTES_PER_SECOND: f64 = 100e6;
/// The approximate size of a request without its vector. Most of it is the probe plan.
const REQUEST_OVERHEAD_BYTES: usize = 1_000;
/// Bounds a delegate's mean searches in flight, so that they do not wait for the coalescer's limits.
/// Groups therefore dissolve as a cluster saturates, when each node fills its own batches.
const MAX_CONCURRENCY: f64 = 24.0;
/// A delegate declines searches beyond this count. After a step in the load, all nodes underestimate
/// their rates and choose the same few delegates, whose queues would take seconds to drain.
const MAX_DELEGATED_SEARCH_COUNT: usize = 64;
/// With fewer searches in flight, few share a batch, and the additional hop saves nothing.
const MIN_CONCURRENCY: f64 = 2.0;
/// Much longer than the skew of synchronized clocks.
const ROTATION_INTERVAL: Duration = Duration::from_millis(250);
const WINDOW_SEARCH_COUNT: u32 = 32;
/// After this multiple of the mean latency, a node abandons its delegate and searches itself.
const TIMEOUT_FACTOR: u32 = 4;
const MIN_TIMEOUT: Duration = Duration::from_millis(50);
/// Bounds how long a delegate continues a search that its caller may have abandoned.
const MAX_SEARCH_DURATION: Duration = Duration::from_secs(5);
/// A larger result is not returned, because no reservation covers it on the way to the caller.
const MAX_RESULT_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
struct DelegatedSearch {
    collection_id: CollectionId,
    /// The version of the map that resolved the collection name.
    map_version: MapVersion,
    request: SearchRequest,
}

impl Rpc for DelegatedSearch {
    const NAME: &'static str = "node.delegated_search";
    const CLASS: TrafficClass = TrafficClass::Query;
    /// After `None`, the caller coordinates the search itself, and reports its own error.
    type Response = Option<Vec<ScoredRecord>>;
}

/// Forwards this node's searches to its delegate, and coordinates those of other nodes.
pub(crate) struct SearchDelegator {
    reader: Arc<ShardReader>,
    coalescer: SearchCoalescer,
    search_load: SearchLoad,
    /// One permit for each search that this node coordinates for another node.
    delegate_permits: Arc<Semaphore>,
}

impl SearchDelegator {
    pub fn start(reader: Arc<ShardReader>) -> Arc<Self> {
        let delegator = Arc::new(Self {
            coalescer: SearchCoalescer::new(reader.clone()),
            search_load: SearchLoad::default(),
            delegate_permits: Arc::new(Semaphore::new(MAX_DELEGATED_SEARCH_COUNT)),
            reader,
        });
        register_handler(
            &delegator.reader.transport,
            &delegator,
            serve_delegated_search,
        );
        delegator
    }
}

/// Moving averages over the coalescible searches of this node's own clients.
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

/// Runs `request` in a batch of this node's current delegate, which may be this node.
pub(crate) async fn delegate_search(
    delegator: &SearchDelegator,
    resolved: &ResolvedCollection,
    request: &SearchRequest,
) -> CollectionResult<Vec<ScoredRecord>> {
    let (load, mut start_time) = (&delegator.search_load, Instant::now());
    let delegated_hits = match choose_delegate(delegator, resolved, request) {
        Some(node_id) => call_delegate(delegator, resolved, request, node_id).await,
        None => None,
    };
    let hits = match delegated_hits {
        Some(hits) => hits,
        None => {
            // A timeout must not lengthen the next timeout.
            start_time = Instant::now();
            coalesce_search(&delegator.coalescer, resolved, request).await?
        }
    };
    load.record_latency(start_time.elapsed());
    // Alone, the search can wait for its memory.
    (charge_memory(measure_hits(&hits)?).await)
        .map_err(|error| Error::OutOfRange(error.to_string()))?;
    Ok(hits)
}

fn measure_hits(hits: &[ScoredRecord]) -> Result<usize> {
    let size = ResultSize::default();
    size.add_scored_records(hits)?;
    Ok(size.get_memory_bytes())
}

async fn call_delegate(
    delegator: &SearchDelegator,
    resolved: &ResolvedCollection,
    request: &SearchRequest,
    node_id: NodeId,
) -> Option<Vec<ScoredRecord>> {
    let search = DelegatedSearch {
        collection_id: resolved.collection.id,
        map_version: resolved.map_version,
        request: request.clone(),
    };
    let call = delegator.reader.transport.call(node_id, &search);
    match timeout(delegator.search_load.get_timeout(), call).await {
        Ok(Ok(Some(hits))) => Some(hits),
        _ => {
            delegator.search_load.suspend_delegation();
            None
        }
    }
}

async fn serve_delegated_search(
    delegator: Arc<SearchDelegator>,
    search: DelegatedSearch,
) -> Option<Vec<ScoredRecord>> {
    let permit = delegator
        .delegate_permits
        .clone()
        .try_acquire_owned()
        .ok()?;
    let runtime = delegator.reader.runtime.clone();
    runtime.pass_failpoint("node.delegated_search").await;
    let resolved = ResolvedCollection {
        collection: (delegator.reader.cluster.load_map().collections)
            .get(&search.collection_id)?
            .clone(),
        map_version: search.map_version,
    };
    // The search may execute a batch, which a cancellation by its caller would restart.
    let (sender, outcome) = oneshot::channel();
    let run_search = async move {
        let _ =
            sender.send(coalesce_search(&delegator.coalescer, &resolved, &search.request).await);
        drop(permit);
    };
    runtime
        .spawn_task(timeout(MAX_SEARCH_DURATION, run_search))
        .detach();
    let hits = outcome.await.ok()?.ok()?;
    (measure_hits(&hits).ok()? <= MAX_RESULT_BYTES).then_some(hits)
}

/// Returns `None` if this node should coordinate its searches itself.
fn choose_delegate(
    delegator: &SearchDelegator,
    resolved: &ResolvedCollection,
    request: &SearchRequest,
) -> Option<NodeId> {
    let (search_rate, latency) = delegator.search_load.record_arrival()?;
    let (map, own_id) = (
        delegator.reader.cluster.load_map(),
        delegator.reader.transport.get_node_id(),
    );
    let part_count = delegator
        .reader
        .read_router
        .estimate_node_count(&resolved.collection.config);
    let search_bytes = part_count * (size_of_val(&*request.vector) + REQUEST_OVERHEAD_BYTES);
    let group_size = compute_group_size(search_rate, latency, search_bytes, map.nodes.len());
    let own_index = map.nodes.keys().position(|&node_id| node_id == own_id)?;
    let rotation_index =
        delegator.reader.runtime.get_unix_time().as_millis() / ROTATION_INTERVAL.as_millis();
    let index = own_index - own_index % group_size + rotation_index as usize % group_size;
    let node_id = *map.nodes.keys().nth(index % map.nodes.len())?;
    (node_id != own_id
        && delegator
            .reader
            .transport
            .get_peer_status(node_id)
            .is_responsive())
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
