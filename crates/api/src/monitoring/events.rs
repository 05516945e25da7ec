//! The latest cluster changes that this process has observed.

use std::{collections::VecDeque, time::SystemTime};

use liveshard_model::{MapVersion, NodeId, ShardId, TransferId};
use parking_lot::Mutex;
use serde::Serialize;

const MAX_EVENT_COUNT: usize = 500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum EventLevel {
    #[default]
    Info,
    Warning,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Event {
    pub level: EventLevel,
    pub message: String,
    pub peer_id: Option<NodeId>,
    pub collection_name: Option<String>,
    pub shard_id: Option<ShardId>,
    pub transfer_id: Option<TransferId>,
}

#[derive(Clone, Serialize)]
pub(crate) struct RecordedEvent {
    time: String,
    map_version: MapVersion,
    #[serde(flatten)]
    event: Event,
}

#[derive(Default)]
pub struct EventLog(Mutex<VecDeque<RecordedEvent>>);

impl EventLog {
    pub fn record_event(&self, map_version: MapVersion, event: Event) {
        let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let mut events = self.0.lock();
        events.push_front(RecordedEvent {
            time,
            map_version,
            event,
        });
        events.truncate(MAX_EVENT_COUNT);
    }

    /// Returns the newest event first.
    pub(crate) fn list_events(&self) -> VecDeque<RecordedEvent> {
        self.0.lock().clone()
    }
}
