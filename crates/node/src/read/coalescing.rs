//! Lets concurrent searches share their messages and read barriers. See `journal/decisions/fan-out.md`.
//!
//! In a large cluster, each pair of nodes exchanges too few frames for the transport to batch them.
//! A search that arrives during another's fan-out therefore waits, and later ones join its batch.
//! The batch starts after all its searches have arrived, so its barriers are valid for each (G2).

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::future::try_join_all;
use liveshard_model::{
    CollectionId, Condition, Error, FieldType, Filter, MapVersion, PayloadSchema, Predicate,
    ScoredRecord, SearchEffort,
};
use liveshard_query::SearchRequest;
use liveshard_runtime::{
    RequestScope,
    request_scope::{get_reserved_bytes, is_request_expensive},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::timeout,
};

use super::{
    delegation::delegate_search,
    release_memory_above,
    router::WIDE_READ_NODE_COUNT,
    search::{SearchResults, is_one_page, search_all_shards},
};
use crate::{
    context::Context,
    target::{Target, TargetError, TargetResult},
};

/// How long a batch waits for the previous one.
const MAX_DELAY: Duration = Duration::from_millis(10);
/// While this many batches are in flight, a batch waits up to `MAX_SLOT_DELAY` longer. Batches
/// therefore grow with the latency, and a busier cluster sends fewer messages per search.
const BATCH_SLOT_COUNT: usize = 2;
const MAX_SLOT_DELAY: Duration = Duration::from_millis(100);
const MAX_FOLLOWER_COUNT: usize = 31;
/// Bounds the searches in flight times their nodes. Without it, overload fills the network's queues
/// until heartbeats fail, and no request completes from which admission could detect the overload.
const MAX_PENDING_PART_COUNT: usize = 2048;
/// A batch ends with its slowest search, so expensive searches run alone.
const MAX_LIMIT: usize = 100;
const MAX_EFFORT_PERCENT: u32 = 200;

type Outcome = TargetResult<Vec<ScoredRecord>>;
type Follower = (SearchRequest, oneshot::Sender<Outcome>);

#[derive(Default)]
pub(crate) struct SearchCoalescer(Mutex<BTreeMap<(CollectionId, MapVersion), Weak<Queue>>>);

/// Exists while a target has searches in flight.
struct Queue {
    fan_out_permits: Semaphore,
    batch_slots: Semaphore,
    part_permits: Semaphore,
    /// Closed once the newest batch has started.
    open_batch: Mutex<Option<mpsc::Sender<Follower>>>,
}

impl SearchCoalescer {
    fn get_queue(&self, target: &Target) -> Arc<Queue> {
        let (key, mut queues) = ((target.collection.id, target.map_version), self.0.lock());
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Queue {
                fan_out_permits: Semaphore::new(1),
                batch_slots: Semaphore::new(BATCH_SLOT_COUNT),
                part_permits: Semaphore::new(MAX_PENDING_PART_COUNT),
                open_batch: Mutex::default(),
            });
            queues.retain(|_, queue| queue.strong_count() > 0);
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

/// Returns the best `limit` hits of each of one client's `requests`.
/// See [`search_all_shards`] for `search_counts`.
pub(super) async fn run_searches(
    context: &Context,
    target: &Target,
    requests: Vec<SearchRequest>,
    search_counts: &[usize],
) -> TargetResult<SearchResults> {
    if is_one_page(&requests)
        && (requests.iter()).all(|request| is_coalescible(context, target, request))
    {
        let searches = requests.iter();
        let searches = searches.map(|request| delegate_search(context, target, request));
        let initial_bytes = get_reserved_bytes();
        match try_join_all(searches).await {
            // Another client's search may have exceeded a limit of the batch.
            Err(TargetError::Failed(Error::OutOfRange(_))) => release_memory_above(initial_bytes),
            outcome => {
                return Ok(SearchResults {
                    rankings: outcome?,
                    is_one_read: false,
                });
            }
        }
    }
    Ok(SearchResults {
        rankings: search_all_shards(context, target, requests.into(), search_counts, false).await?,
        is_one_read: true,
    })
}

/// Runs `request` in a batch that this node coordinates. After `Error::OutOfRange`, it must run alone.
pub(super) async fn coalesce_search(
    context: &Context,
    target: &Target,
    request: &SearchRequest,
) -> Outcome {
    loop {
        if let Some(outcome) = run_in_batch(context, target, request.clone()).await {
            return outcome;
        }
    }
}

/// The first search of a batch executes it. Returns `None` if that search was cancelled.
async fn run_in_batch(
    context: &Context,
    target: &Target,
    request: SearchRequest,
) -> Option<Outcome> {
    let queue = context.search_coalescer.get_queue(target);
    let (sender, outcome) = oneshot::channel();
    let new_batch = {
        let mut open_batch = queue.open_batch.lock();
        let first = match &*open_batch {
            Some(batch) => {
                (batch.try_send((request, sender)).err()).map(|error| error.into_inner())
            }
            None => Some((request, sender)),
        };
        first.map(|first| {
            let (batch, followers) = mpsc::channel(MAX_FOLLOWER_COUNT);
            *open_batch = Some(batch);
            (first, followers)
        })
    };
    if let Some((first, mut followers)) = new_batch {
        let _permit = timeout(MAX_DELAY, queue.fan_out_permits.acquire()).await;
        let _slot = timeout(MAX_SLOT_DELAY, queue.batch_slots.acquire()).await;
        // Permits for a full batch, so that the batch can grow while it waits.
        let node_count = context
            .read_router
            .estimate_node_count(&target.collection.config);
        let count_parts =
            |search_count: usize| (search_count * node_count).min(MAX_PENDING_PART_COUNT / 2);
        let permits = queue
            .part_permits
            .acquire_many(count_parts(1 + MAX_FOLLOWER_COUNT) as u32);
        let mut permits = permits.await.expect("the semaphore is never closed");
        let mut members = vec![first];
        followers.close();
        while followers.recv_many(&mut members, MAX_FOLLOWER_COUNT).await > 0 {}
        let _used_permits = permits.split(count_parts(members.len()));
        drop(permits);
        let (requests, senders): (Vec<_>, Vec<_>) = members.into_iter().unzip();
        // A batch must not wait for memory, so its searches then run alone.
        let refuse_memory = |byte_count| {
            let message = format!("a batch of searches needs {byte_count} bytes of memory");
            Box::pin(std::future::ready(Err(Error::OutOfRange(message)))) as _
        };
        let scope =
            RequestScope::with_admission(&context.runtime, senders.len(), Box::new(refuse_memory));
        let search_counts = vec![1; requests.len()];
        let search = search_all_shards(context, target, requests.into(), &search_counts, true);
        let outcomes: Vec<_> = match scope.run_inline(Box::pin(search)).await {
            Ok(rankings) => rankings.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error); senders.len()],
        };
        for (sender, outcome) in senders.into_iter().zip(outcomes) {
            let _ = sender.send(outcome);
        }
    }
    outcome.await.ok()
}

fn is_coalescible(context: &Context, target: &Target, request: &SearchRequest) -> bool {
    let config = &target.collection.config;
    context.read_router.estimate_node_count(config) >= WIDE_READ_NODE_COUNT
        && !is_request_expensive()
        && request.limit <= MAX_LIMIT
        && matches!(
            request.effort,
            SearchEffort::Default | SearchEffort::Scaled(..=MAX_EFFORT_PERCENT)
        )
        && is_indexed(&request.filter, &config.payload_schema)
}

fn is_indexed(filter: &Filter, schema: &PayloadSchema) -> bool {
    let conditions = [&filter.must, &filter.should, &filter.must_not];
    filter.min_should.is_none()
        && conditions
            .into_iter()
            .flatten()
            .all(|condition| match condition {
                Condition::Field { key, predicate } => (schema.get(key))
                    .is_some_and(|field| is_decided_by_index(predicate, field.field_type)),
                Condition::HasId(_) => true,
                Condition::Filter(filter) => is_indexed(filter, schema),
                _ => false,
            })
}

fn is_decided_by_index(predicate: &Predicate, field_type: FieldType) -> bool {
    use {FieldType::*, Predicate::*};
    matches!(
        (predicate, field_type),
        (MatchAny(_), Keyword | Integer | Float | Bool | Uuid)
            | (MatchAnyUuid(_), Uuid)
            | (Range(_) | ExactRange(_), Integer | Float)
            | (DatetimeRange(_) | DatetimeRangeV1(_), Datetime)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_is_indexed_only_if_the_index_type_decides_it() {
        let key: liveshard_model::JsonPath = "field".parse().unwrap();
        let filter = Filter::from(Condition::Field {
            key: key.clone(),
            predicate: Predicate::MatchAny([].into()),
        });
        for (field_type, expected) in [(FieldType::Keyword, true), (FieldType::Datetime, false)] {
            let field = liveshard_model::FieldSchema {
                field_type,
                tuning: Default::default(),
            };
            let schema = PayloadSchema::from([(key.clone(), field)]);
            assert_eq!(is_indexed(&filter, &schema), expected);
        }
    }
}
