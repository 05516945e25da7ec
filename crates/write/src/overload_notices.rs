//! Refuses a write on its coordinator while one of its shards is overloaded. If each leader refused
//! its own part, few writes to many shards would succeed. See `journal/decisions/write-queue.md`.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::{Error, GlobalShardId, Result, ShardId};
use liveshard_shard_map::Collection;
use liveshard_transport::{Message, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A leader's reaction to a proposal that joins an overloaded queue. Needs cluster version 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct OverloadNotice {
    pub global_shard_id: GlobalShardId,
    pub refusal_duration: Duration,
}

impl Message for OverloadNotice {
    const NAME: &'static str = "write.overload_notice";
    const CLASS: TrafficClass = TrafficClass::Control;
}

/// The time until which this node refuses the writes of each overloaded shard.
#[derive(Default)]
pub(crate) struct OverloadedShards(Mutex<BTreeMap<GlobalShardId, Instant>>);

impl OverloadedShards {
    pub fn record_notice(&self, notice: OverloadNotice) {
        let end_time = Instant::now() + notice.refusal_duration;
        self.0.lock().insert(notice.global_shard_id, end_time);
    }

    /// Fails with `Error::Overloaded` if `is_written` holds for an overloaded shard of `collection`.
    pub fn check_write(
        &self,
        collection: &Collection,
        is_written: impl Fn(ShardId) -> bool,
    ) -> Result<()> {
        let mut end_times = self.0.lock();
        end_times.retain(|_, end_time| Instant::now() < *end_time);
        let mut keys = end_times.keys();
        match keys.find(|key| key.collection_id == collection.id && is_written(key.shard_id)) {
            None => Ok(()),
            Some(key) => Err(Error::Overloaded(format!(
                "Writes arrive faster than shard {} of collection `{}` stores them",
                key.shard_id, collection.name
            ))),
        }
    }
}
