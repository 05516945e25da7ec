//! The latest cluster changes that this process has observed.

use std::{collections::VecDeque, time::SystemTime};

use itertools::Itertools;
use liveshard_model::{MapVersion, NodeId, ShardId, TransferId};
use parking_lot::Mutex;
use serde::Serialize;

const MAX_EVENT_COUNT: usize = 500;
/// The steps of a large rebuild must not displace the event that caused it.
const MIN_OTHER_EVENT_COUNT: usize = MAX_EVENT_COUNT / 2;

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

impl RecordedEvent {
    pub(super) fn new(time: SystemTime, map_version: MapVersion, event: Event) -> Self {
        Self {
            time: format_time(time),
            map_version,
            event,
        }
    }
}

#[derive(Default)]
pub struct EventLog(Mutex<VecDeque<RecordedEvent>>);

impl EventLog {
    pub fn record_event(&self, map_version: MapVersion, event: Event) {
        let mut events = self.0.lock();
        events.push_front(RecordedEvent::new(SystemTime::now(), map_version, event));
        if events.len() > MAX_EVENT_COUNT {
            let is_transfer = |recorded: &RecordedEvent| recorded.event.transfer_id.is_some();
            let other_count = events.iter().filter(|event| !is_transfer(event)).count();
            let transfer_index = (events.iter().rposition(is_transfer))
                .filter(|_| other_count <= MIN_OTHER_EVENT_COUNT);
            events.remove(transfer_index.unwrap_or(MAX_EVENT_COUNT));
        }
    }

    /// Returns the newest event first, which `other_events` must too.
    pub(crate) fn list_events(&self, other_events: Vec<RecordedEvent>) -> Vec<RecordedEvent> {
        let events = self.0.lock().clone().into_iter();
        events
            .merge_by(other_events, |left, right| left.time >= right.time)
            .collect()
    }
}

pub(super) fn format_time(time: SystemTime) -> String {
    humantime::format_rfc3339_millis(time).to_string()
}

/// Unlike `{:?}`, this keeps the combining marks that many scripts need.
pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.escape_debug()).replace("\\'", "'")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_do_not_displace_their_cause() {
        let log = EventLog::default();
        for id in 0..1000 {
            let transfer_id = (id > 0).then_some(TransferId(id));
            log.record_event(
                MapVersion(id),
                Event {
                    transfer_id,
                    ..Event::default()
                },
            );
        }
        let versions = log
            .list_events(Vec::new())
            .into_iter()
            .map(|event| event.map_version.0);
        assert_eq!(
            Vec::from_iter(versions),
            Vec::from_iter((501..1000).rev().chain([0]))
        );
    }
}
