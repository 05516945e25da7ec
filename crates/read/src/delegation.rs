//! Concentrates wide searches on few coordinators, so that they fill frames.
//!
//! Clients spread their searches over all nodes, so frames shrink as a cluster grows. A node with a
//! low search rate therefore forwards each page to a delegate, which coordinates it like one of its
//! own. A slow or busy node forwards pages at any rate. A delegate covers all shards after the search has
//! reached it (G2, G9). See `journal/decisions/search-delegation.md`.

use std::{pin::pin, sync::Arc, time::Duration};

use liveshard_model::{
    ClusterVersion, CollectionId, Error, MapVersion, NodeId, Result, ScoredRecord, SearchEffort,
    limits::ResultSize,
};
use liveshard_query::SearchRequest;
use liveshard_routing::{CollectionResult, ResolvedCollection, register_handler};
use liveshard_runtime::{
    Pool, RequestScope, Stage,
    request_scope::{charge_memory, is_request_expensive},
};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::SemaphorePermit,
    time::{Instant, timeout},
};

use crate::{
    delegate_choice::Topology,
    query_executor::{MAX_DELEGATED_SEARCH_COUNT, QueryExecutor},
    remote_part::measure_encoding,
    search::is_one_page,
    search_dispatch::coordinate_searches,
};

/// A page with a higher limit or a larger encoding runs on its own coordinator.
const MAX_LIMIT: usize = 100;
const MAX_REQUEST_BYTES: usize = 64 << 10;
/// A larger result is not returned, because no reservation covers it on the way to the caller.
const MAX_RESULT_BYTES: usize = 1 << 20;
/// After this multiple of the mean latency, a node also asks a second delegate.
const HEDGE_DELAY_FACTOR: u32 = 3;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(30);
/// After this many hedge delays, a node abandons its delegates and searches itself.
const TIMEOUT_FACTOR: u32 = 4;
/// Longer than a failover, which delays the searches of all coordinators alike.
const MIN_TIMEOUT: Duration = Duration::from_millis(500);
/// A delegate declines searches beyond this count, or beyond this rate times the mean latency of its own
/// searches if that is more. After a step in the load, all nodes underestimate their rates and choose
/// the same few delegates, whose queues would take seconds to drain.
const MIN_PENDING_LIMIT: usize = 128;
const MAX_ACCEPTED_RATE: f64 = 1_000.0;

type Rankings = Vec<Vec<ScoredRecord>>;

#[derive(Serialize, Deserialize)]
struct DelegatedSearch {
    collection_id: CollectionId,
    /// The version of the map that resolved the collection name.
    map_version: MapVersion,
    /// The version of the caller's map. A delegate with an older one may not know of a recovery.
    min_map_version: MapVersion,
    /// The searches of one page.
    requests: Vec<SearchRequest>,
}

impl Rpc for DelegatedSearch {
    const NAME: &'static str = "node.delegated_page";
    const CLASS: TrafficClass = TrafficClass::Query;
    /// After `None`, the caller coordinates the search itself, and reports its own error.
    type Response = Option<Rankings>;
}

/// Lets other nodes delegate their searches to this one.
pub fn register_delegate_handler(executor: &Arc<QueryExecutor>) {
    register_handler(&executor.reader.transport, executor, serve_delegated_search);
}

/// Returns the best `limit` hits of each of `requests`. See [`coordinate_searches`].
pub(crate) async fn run_searches(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    mut requests: Vec<SearchRequest>,
    search_counts: &[usize],
) -> CollectionResult<Rankings> {
    if search_counts.len() != 1 || !is_delegable(executor, resolved, &requests) {
        return coordinate_searches(executor, resolved, requests, search_counts).await;
    }
    let (delegate_ids, mut start_time) = (choose_delegates(executor, resolved), Instant::now());
    if let Some((primary_id, secondary_id)) = delegate_ids {
        let search = DelegatedSearch {
            collection_id: resolved.collection.id,
            map_version: resolved.map_version,
            min_map_version: executor.reader.cluster.load_map().version,
            requests,
        };
        let call = call_delegates(executor, &search, primary_id, secondary_id);
        if let Some(rankings) = Box::pin(call).await {
            (executor.search_history.lock()).record_latency(start_time.elapsed());
            charge_memory(measure_rankings(&rankings)?).await?;
            return Ok(rankings);
        }
        // A timeout must not lengthen the next timeout.
        (requests, start_time) = (search.requests, Instant::now());
    }
    let coordination = coordinate_searches(executor, resolved, requests, search_counts);
    let rankings = Box::pin(coordination).await?;
    (executor.search_history.lock()).record_latency(start_time.elapsed());
    Ok(rankings)
}

fn is_delegable(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    requests: &[SearchRequest],
) -> bool {
    let is_short = |request: &SearchRequest| {
        request.limit <= MAX_LIMIT && request.effort == SearchEffort::Default
    };
    (executor.reader.read_router).has_wide_reads(&resolved.collection.config)
        && executor.reader.runtime.get_cluster_version() >= ClusterVersion::V4
        && !is_request_expensive()
        && is_one_page(requests)
        && requests.iter().all(is_short)
        && measure_encoding(&requests).is_ok_and(|byte_count| byte_count <= MAX_REQUEST_BYTES)
}

/// Counts a search, and returns the nodes for its call and for its hedge. The second may be this
/// node. Returns `None` if this node should coordinate the search.
fn choose_delegates(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
) -> Option<(NodeId, NodeId)> {
    let reader = &executor.reader;
    let own_id = reader.transport.get_node_id();
    let (mut weights, mut history) = (
        executor.delegate_weights.lock(),
        executor.search_history.lock(),
    );
    weights.refresh_weights(&reader.transport, &reader.cluster.load_map());
    let load = history.record_arrival(Instant::now()).unwrap_or_default();
    let topology = Topology {
        nodes: &weights.nodes,
        own_id,
        core_count: reader.runtime.get_thread_count(Pool::Query),
        cover_node_count: (reader.read_router).estimate_node_count(&resolved.collection.config),
        replication_factor: resolved.collection.config.replication_factor as usize,
        min_total_rate: reader.options.min_delegated_search_rate,
    };
    let mut node_ids = (topology.iterate_delegates(load, history.draw_sample())?)
        .take_while(|&node_id| node_id != own_id)
        .filter(|&node_id| {
            !history.is_penalized(node_id)
                && reader.transport.get_peer_status(node_id).is_responsive()
        });
    Some((node_ids.next()?, node_ids.next().unwrap_or(own_id)))
}

/// Returns `None` if this node must coordinate `search` itself. A hedge or a declined search goes to
/// another delegate where there is one, so that a pause of the cluster does not end all batching.
async fn call_delegates(
    executor: &QueryExecutor,
    search: &DelegatedSearch,
    primary_id: NodeId,
    secondary_id: NodeId,
) -> Option<Rankings> {
    let (reader, history) = (&executor.reader, &executor.search_history);
    let _timer = reader.runtime.start_stage(Stage::Delegation);
    let hedge_delay = MIN_HEDGE_DELAY.max(history.lock().get_mean_latency() * HEDGE_DELAY_FACTOR);
    let timeout_duration = MIN_TIMEOUT.max(hedge_delay * TIMEOUT_FACTOR);
    let call_delegate = async |node_id| reader.transport.call(node_id, search).await.ok()?;
    let mut primary = pin!(call_delegate(primary_id));
    let mut hedge_rankings = None;
    let rankings = match timeout(hedge_delay, &mut primary).await {
        Ok(None) if secondary_id != reader.transport.get_node_id() => {
            let retry = timeout(timeout_duration, call_delegate(secondary_id));
            hedge_rankings = retry.await.ok().flatten();
            None
        }
        Ok(rankings) => rankings,
        Err(_) => {
            let hedge = async {
                let _permit = executor.delegate_hedge_permits.acquire().await;
                match reader.read_router.try_spend_hedge_tokens() {
                    true => call_delegate(secondary_id).await,
                    false => None,
                }
            };
            tokio::select! {
                biased;
                rankings = timeout(timeout_duration, primary) => rankings.ok().flatten(),
                Some(rankings) = hedge => {
                    hedge_rankings = Some(rankings);
                    None
                }
            }
        }
    };
    match rankings {
        Some(_) => reader.read_router.add_hedge_token(),
        None => history.lock().penalize_delegate(primary_id),
    }
    rankings.or(hedge_rankings)
}

fn measure_rankings(rankings: &Rankings) -> Result<usize> {
    let size = ResultSize::default();
    (rankings.iter()).try_for_each(|hits| size.add_scored_records(hits))?;
    Ok(size.get_memory_bytes())
}

/// Returns `None` if this node declines the search. While all searches are slow, more are pending at the
/// same rate. Declining those would return them to saturated nodes, which cannot fill frames.
fn admit_delegated_search(executor: &QueryExecutor) -> Option<SemaphorePermit<'_>> {
    let permit = executor.delegate_permits.try_acquire().ok()?;
    let pending_count = MAX_DELEGATED_SEARCH_COUNT - executor.delegate_permits.available_permits();
    let latency = executor.search_history.lock().get_mean_latency();
    let limit = MIN_PENDING_LIMIT.max((MAX_ACCEPTED_RATE * latency.as_secs_f64()) as usize);
    (pending_count <= limit).then_some(permit)
}

async fn serve_delegated_search(
    executor: Arc<QueryExecutor>,
    search: DelegatedSearch,
) -> Option<Rankings> {
    let _permit = admit_delegated_search(&executor)?;
    let (runtime, cluster) = (&executor.reader.runtime, &executor.reader.cluster);
    runtime.pass_failpoint("node.delegated_search").await;
    // The caller's hedge and timeout bound this wait.
    let map = cluster.wait_for_version(search.min_map_version).await;
    let resolved = ResolvedCollection {
        collection: map.collections.get(&search.collection_id)?.clone(),
        map_version: search.map_version,
    };
    // The codebook of this map may belong to a later vector of the name, with another dimension.
    if resolved.collection.get_schema_version() > search.map_version {
        return None;
    }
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
