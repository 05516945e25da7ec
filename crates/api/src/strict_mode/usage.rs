//! The limits with state: rates, which each node counts by itself, and sizes.

use std::{collections::HashMap, sync::Arc, time::Instant};

use liveshard_model::{CollectionId, Error, Result, Service};
use parking_lot::Mutex;
use qdrant_client::qdrant::StrictModeConfig;
use tokio::sync::OwnedMutexGuard;

use super::size::SizeTracker;

#[derive(Default)]
pub(crate) struct UsageTable(Mutex<HashMap<CollectionId, (String, Arc<Usage>)>>);

impl UsageTable {
    pub(super) fn get_usage(
        &self,
        service: &dyn Service,
        name: &str,
        id: CollectionId,
    ) -> Arc<Usage> {
        let mut entries = self.0.lock();
        if !entries.contains_key(&id) && entries.len().is_power_of_two() {
            entries.retain(|&id, (name, _)| {
                (service.find_limited_collection(name, None))
                    .is_some_and(|collection| collection.get_id() == id)
            });
        }
        (entries
            .entry(id)
            .or_insert_with(|| (name.into(), Arc::default()))
            .1)
            .clone()
    }
}

#[derive(Default)]
pub(super) struct Usage {
    reads: Mutex<Option<TokenBucket>>,
    writes: Mutex<Option<TokenBucket>>,
    pub size: SizeTracker,
    index_creation: Arc<tokio::sync::Mutex<()>>,
}

impl Usage {
    pub fn charge_read(&self, limits: &StrictModeConfig, cost: usize) -> Result<()> {
        charge_tokens(&self.reads, "Read", limits.read_rate_limit, cost)
    }

    pub fn charge_write(&self, limits: &StrictModeConfig, cost: usize) -> Result<()> {
        charge_tokens(&self.writes, "Write", limits.write_rate_limit, cost)
    }

    /// Returns once this node runs no other index creation in the collection.
    pub async fn wait_for_index_creations(&self) -> OwnedMutexGuard<()> {
        self.index_creation.clone().lock_owned().await
    }
}

/// Holds at most the tokens of one minute.
struct TokenBucket {
    tokens_per_minute: u32,
    token_count: f64,
    update_time: Instant,
}

fn charge_tokens(
    bucket: &Mutex<Option<TokenBucket>>,
    kind: &str,
    limit: Option<u32>,
    cost: usize,
) -> Result<()> {
    let Some(tokens_per_minute) = limit else {
        return Ok(());
    };
    let (capacity, cost) = (f64::from(tokens_per_minute), cost as f64);
    let (mut bucket, now) = (bucket.lock(), Instant::now());
    bucket.take_if(|bucket| bucket.tokens_per_minute != tokens_per_minute);
    let bucket = bucket.get_or_insert(TokenBucket {
        tokens_per_minute,
        token_count: capacity,
        update_time: now,
    });
    let elapsed_minutes =
        (now - std::mem::replace(&mut bucket.update_time, now)).as_secs_f64() / 60.0;
    bucket.token_count = capacity.min(bucket.token_count + elapsed_minutes * capacity);
    if cost <= bucket.token_count {
        bucket.token_count -= cost;
        return Ok(());
    }
    let retry_after_seconds = ((cost - bucket.token_count) / capacity * 60.0)
        .ceil()
        .min(60.0) as u32;
    let cause = match cost > capacity {
        true => format!(
            ", request larger than rate limiter capacity, please try to split your request: it requires {cost} tokens, and the limit is {capacity} per minute"
        ),
        false => format!(
            ": Operation requires {cost} tokens but only {:.1} were available. Retry after {retry_after_seconds}s",
            bucket.token_count
        ),
    };
    let message = format!("Rate limiting exceeded: {kind} rate limit exceeded{cause}");
    Err(Error::RateLimited {
        message,
        retry_after_seconds,
    })
}
