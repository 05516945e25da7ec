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

use liveshard_model::{CollectionId, Error, MapVersion, ScoredRecord};
use liveshard_query::SearchRequest;
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::RequestScope;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::timeout,
};

use crate::{repeated_search::search_all_shards, shard_reader::ShardReader};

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

type Outcome = CollectionResult<Vec<ScoredRecord>>;
type Follower = (SearchRequest, oneshot::Sender<Outcome>);

pub(crate) struct SearchCoalescer {
    reader: Arc<ShardReader>,
    queues: Mutex<BTreeMap<(CollectionId, MapVersion), Weak<Queue>>>,
}

/// Exists while a `ResolvedCollection` has searches in flight.
struct Queue {
    fan_out_permits: Semaphore,
    batch_slots: Semaphore,
    part_permits: Semaphore,
    /// Closed once the newest batch has started.
    open_batch: Mutex<Option<mpsc::Sender<Follower>>>,
}

impl SearchCoalescer {
    pub fn new(reader: Arc<ShardReader>) -> Self {
        Self {
            reader,
            queues: Mutex::default(),
        }
    }

    fn get_queue(&self, resolved: &ResolvedCollection) -> Arc<Queue> {
        let (key, mut queues) = (
            (resolved.collection.id, resolved.map_version),
            self.queues.lock(),
        );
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

/// Runs `request` in a batch that this node coordinates. After `Error::OutOfRange`, it must run alone.
pub(crate) async fn coalesce_search(
    coalescer: &SearchCoalescer,
    resolved: &ResolvedCollection,
    request: &SearchRequest,
) -> Outcome {
    loop {
        if let Some(outcome) = run_in_batch(coalescer, resolved, request.clone()).await {
            return outcome;
        }
    }
}

/// The first search of a batch executes it. Returns `None` if that search was cancelled.
async fn run_in_batch(
    coalescer: &SearchCoalescer,
    resolved: &ResolvedCollection,
    request: SearchRequest,
) -> Option<Outcome> {
    let queue = coalescer.get_queue(resolved);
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
        let node_count = coalescer
            .reader
            .read_router
            .estimate_node_count(&resolved.collection.config);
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
        let scope = RequestScope::with_admission(
            &coalescer.reader.runtime,
            senders.len(),
            Box::new(refuse_memory),
        );
        let search_counts = vec![1; requests.len()];
        let search = search_all_shards(
            &coalescer.reader,
            resolved,
            requests.into(),
            &search_counts,
            true,
        );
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
