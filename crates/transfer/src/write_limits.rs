//! Delays the upserts of a shard whose files change faster than one of its replicas is copied (F14).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use liveshard_model::{CollectionId, Error, GlobalShardId, ReplicaCondition, Result};
use liveshard_runtime::{ProportionalSemaphore, RateLimiter};
use liveshard_shard_map::{Replica, Shard, ShardMap, TransferCause};
use liveshard_transport::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::SemaphorePermit,
    time::{Instant, sleep, timeout},
};

use crate::{conditions::get_replica_condition, context::Context, stalls::request_abort};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A limit ends this long after its latest request, so it outlasts no failed target.
const LIMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A target that has received no chunk and no entry for this long requests no limit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the commands that a leader delays. Further ones are refused, or pass during a move.
const MEMORY_BYTES_PER_DELAYED_BYTE: usize = 128;
const MAX_DELAYED_BYTES: usize = 256 << 20;
/// Bounds the requests that wait for a delayed command on their coordinator, because they hold memory
/// in the budget of all collections. Further ones are refused.
const MEMORY_BYTES_PER_WAITING_BYTE: usize = 16;
const MAX_WAITING_BYTES: usize = 2 << 30;
/// A smaller write counts as this size, which bounds the number of delayed writes.
const MIN_DELAYED_WRITE_BYTES: usize = 64 << 10;
/// For this long after its leader's refusal, a coordinator sends no new request to a shard. It exceeds
/// the delay between two attempts, so the refused commands take the room that becomes free.
const REFUSAL_DURATION: Duration = Duration::from_secs(2);
const WRITE_RATE_ABORT_REASON: &str = "The shard's writes outpace the copy, although they are delayed. Raise the throttle, or slow the writers";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WriteLimit {
    pub bytes_per_second: u64,
    /// A write proceeds after this delay, even if it exceeds the rate.
    pub max_delay: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LimitWrites(GlobalShardId, WriteLimit);

impl Message for LimitWrites {
    const NAME: &'static str = "transfer.limit_writes";
    const CLASS: TrafficClass = TrafficClass::Replication;
}

#[derive(Clone)]
struct ActiveLimit {
    limiter: Arc<RateLimiter>,
    max_delay: Duration,
    expiry_time: Instant,
    /// When the shard's leader last refused a command of this coordinator.
    refusal_time: Arc<Mutex<Option<Instant>>>,
}

/// The limits of all shards of the cluster.
pub struct WriteLimits {
    limits: ArcSwap<BTreeMap<GlobalShardId, ActiveLimit>>,
    get_memory_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    /// For the bytes of delayed commands.
    delay_permits: ProportionalSemaphore,
    /// For the reserved bytes of requests to limited shards.
    request_permits: ProportionalSemaphore,
}

impl WriteLimits {
    pub(crate) fn new(get_memory_bytes: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self {
            limits: ArcSwap::default(),
            get_memory_bytes: Box::new(get_memory_bytes),
            delay_permits: ProportionalSemaphore::default(),
            request_permits: ProportionalSemaphore::default(),
        }
    }

    /// `permits` stand for `1 / memory_divisor` of the node's memory, up to `max_bytes`.
    fn try_acquire_bytes<'a>(
        &self,
        permits: &'a ProportionalSemaphore,
        byte_count: usize,
        memory_divisor: usize,
        max_bytes: usize,
    ) -> Option<SemaphorePermit<'a>> {
        let capacity_bytes = max_bytes.min((self.get_memory_bytes)() as usize / memory_divisor);
        let byte_count = byte_count.max(MIN_DELAYED_WRITE_BYTES);
        permits.try_acquire_amount(byte_count as u64, capacity_bytes as u64)
    }

    pub fn is_collection_limited(&self, collection_id: CollectionId) -> bool {
        (self.limits.load().keys()).any(|key| key.collection_id == collection_id)
    }

    /// Returns the longest time that `delay_write` currently takes.
    pub fn get_max_delay(&self, global_shard_id: GlobalShardId) -> Duration {
        (self.limits.load().get(&global_shard_id)).map_or(Duration::ZERO, |limit| limit.max_delay)
    }

    /// A coordinator calls it before it sends any part of a request that has reserved `byte_count`
    /// bytes, and keeps the permit until the request ends.
    pub fn admit_request(
        &self,
        byte_count: usize,
        has_growth: impl Fn(GlobalShardId) -> bool,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        let limits = self.limits.load();
        let is_refusing = |limit: &ActiveLimit| {
            (limit.refusal_time.lock()).is_some_and(|time| time.elapsed() < REFUSAL_DURATION)
        };
        let Some((is_refused, shard_key)) = (limits.iter())
            .filter(|&(&key, _)| has_growth(key))
            .map(|(&key, limit)| (is_refusing(limit), key))
            .max()
        else {
            return Ok(None);
        };
        let permit = self.try_acquire_bytes(
            &self.request_permits,
            byte_count,
            MEMORY_BYTES_PER_WAITING_BYTE,
            MAX_WAITING_BYTES,
        );
        let permit = permit.filter(|_| !is_refused);
        permit.map(Some).ok_or_else(|| {
            Error::Overloaded(format!(
                "The writes to shard {} outpace the copy of one of its replicas. Retry later, or raise the transfer throttle",
                shard_key.shard_id
            ))
        })
    }

    /// A coordinator calls it when the shard's leader could not delay a command. Further requests are then
    /// refused as a whole, instead of after their other shards have applied them.
    pub fn record_refusal(&self, global_shard_id: GlobalShardId) {
        if let Some(limit) = self.limits.load().get(&global_shard_id) {
            *limit.refusal_time.lock() = Some(Instant::now());
        }
    }

    /// The shard's leader calls it before it proposes a command of `byte_count` bytes. Returns false at
    /// once if the shard is limited, and the delayed commands have no room for this one.
    pub async fn delay_write(&self, global_shard_id: GlobalShardId, byte_count: usize) -> bool {
        let Some(limit) = self.limits.load().get(&global_shard_id).cloned() else {
            return true;
        };
        let Some(_permit) = self.try_acquire_bytes(
            &self.delay_permits,
            byte_count,
            MEMORY_BYTES_PER_DELAYED_BYTE,
            MAX_DELAYED_BYTES,
        ) else {
            return false;
        };
        let _ = timeout(limit.max_delay, limit.limiter.acquire_bytes(byte_count)).await;
        true
    }

    fn renew_limit(&self, LimitWrites(global_shard_id, limit): LimitWrites) {
        let previous = (self.limits.load().get(&global_shard_id))
            .map(|active| (active.limiter.clone(), active.refusal_time.clone()));
        if previous.is_none() {
            tracing::warn!(shard_key = %global_shard_id, ?limit, "delaying upserts, because they outpace a copy");
        }
        let (limiter, refusal_time) = previous.unwrap_or_default();
        let active = ActiveLimit {
            limiter,
            refusal_time,
            max_delay: limit.max_delay,
            expiry_time: Instant::now() + LIMIT_TIMEOUT,
        };
        (active.limiter).set_rate(Some(limit.bytes_per_second.max(1) as f64));
        self.limits.rcu(|limits| {
            let mut limits = BTreeMap::clone(limits);
            limits.insert(global_shard_id, active.clone());
            limits
        });
    }

    /// Also releases the writes that wait for those limits.
    fn remove_expired_limits(&self) {
        let now = Instant::now();
        let previous_limits = self.limits.rcu(|limits| {
            let mut limits = BTreeMap::clone(limits);
            limits.retain(|_, limit| now < limit.expiry_time);
            limits
        });
        for limit in previous_limits
            .values()
            .filter(|limit| now >= limit.expiry_time)
        {
            limit.limiter.reset_rate(None);
        }
    }
}

pub(crate) fn start_write_limits(context: &Arc<Context>) {
    let receiver = context.clone();
    (context.transport)
        .register_message_handler(move |_, request| receiver.write_limits.renew_limit(request));
    (context.runtime)
        .spawn_task(maintain_limits(context.clone()))
        .detach();
}

/// Sends the limits that this node's installs need to all nodes: any replica may become the leader,
/// and no coordinator may take the delays for an overload.
async fn maintain_limits(context: Arc<Context>) {
    let mut change_times = BTreeMap::new();
    loop {
        sleep(RENEWAL_INTERVAL).await;
        context.write_limits.remove_expired_limits();
        let (map, previous_times) = (
            context.cluster.load_map(),
            std::mem::take(&mut change_times),
        );
        for (_, shard, member) in map.iter_node_members(context.cluster.get_node_id()) {
            let Some(staging) = context.stagings.lock().get(&member.replica_id).cloned() else {
                continue;
            };
            let activity = staging.get_activity();
            if !is_installing(&context, &map, shard, member) {
                activity.reset_convergence();
            }
            let move_id = (shard.transfer.as_ref())
                .filter(|transfer| transfer.is_running() && transfer.added == Some(member))
                .filter(|transfer| transfer.cause != TransferCause::Rebuild)
                .map(|transfer| transfer.id);
            let Some(limit) = activity.compute_write_limit(move_id.is_some()) else {
                continue;
            };
            let progress = (
                activity.get_received_byte_count(),
                context.find_durable_index(shard.key),
            );
            let change_time = match previous_times.get(&member) {
                Some(&(previous, time)) if previous == progress => time,
                _ => Instant::now(),
            };
            change_times.insert(member, (progress, change_time));
            if change_time.elapsed() < IDLE_TIMEOUT {
                if let Some(transfer_id) = move_id.filter(|_| activity.exceeds_move_limit()) {
                    let (runtime, context, key) = (&context.runtime, context.clone(), shard.key);
                    let abort = async move {
                        request_abort(&context, key, transfer_id, WRITE_RATE_ABORT_REASON).await
                    };
                    runtime.spawn_task(abort).detach();
                    continue;
                }
                let request = LimitWrites(shard.key, limit);
                context.write_limits.renew_limit(request);
                for node_id in context.transport.list_peers() {
                    context.transport.send_message(node_id, &request);
                }
            }
        }
    }
}

/// Whether `member` is the target of an active transfer, or a voter that may be replacing its files.
fn is_installing(context: &Context, map: &ShardMap, shard: &Shard, member: Replica) -> bool {
    if shard.replicas.contains(&member) {
        return (context.find_replica(shard.key)).is_none_or(|replica| {
            get_replica_condition(context, &replica) > ReplicaCondition::Lagging
        });
    }
    (shard.transfer.as_ref())
        .is_some_and(|transfer| transfer.is_running() && !map.is_transfer_suspended(transfer))
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use liveshard_model::ShardId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delayed_writes_are_bounded_in_size_and_number() {
        let global_shard_id = GlobalShardId {
            collection_id: CollectionId(1),
            shard_id: ShardId(0),
        };
        let limit = WriteLimit {
            bytes_per_second: 1,
            max_delay: Duration::from_secs(3600),
        };
        let limits = WriteLimits::new(|| 8 << 30);
        limits.renew_limit(LimitWrites(global_shard_id, limit));
        limits.delay_write(global_shard_id, 1000).await;
        for (byte_count, delayed_count) in [(1 << 20, 64), (100, 1024)] {
            let mut writes = Vec::from_iter(
                (0..2000).map(|_| Box::pin(limits.delay_write(global_shard_id, byte_count))),
            );
            writes.retain_mut(|write| tokio::task::unconstrained(write).now_or_never().is_none());
            assert_eq!(writes.len(), delayed_count);
            join_all(writes).await;
        }

        let admit_request = || limits.admit_request(1 << 20, |key| key == global_shard_id);
        let mut permits = Vec::from_iter((0..512).map(|_| admit_request().unwrap().unwrap()));
        assert!(matches!(admit_request(), Err(Error::Overloaded(_))));
        assert!(matches!(limits.admit_request(1 << 20, |_| false), Ok(None)));
        permits.pop();
        assert!(admit_request().is_ok());
    }
}
