//! Bulk deletions, as events. They have a list of their own, so that they displace no other event.

use std::time::SystemTime;

use liveshard_model::MapVersion;
use serde::{Deserialize, Serialize};

use super::events::{Event, RecordedEvent, format_time, quote_name};

const MAX_ENTRY_COUNT: usize = 100;

/// The deletions of one shape. This is part of a peer message.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Deletion {
    pub collection_name: String,
    pub shape: String,
    pub request_count: u64,
    /// The start of the first request, before which none of its points was deleted.
    pub first_time: SystemTime,
    /// The end of the last request.
    pub last_time: SystemTime,
    pub map_version: MapVersion,
}

impl Deletion {
    pub fn format_message(&self) -> String {
        let (name, shape) = (quote_name(&self.collection_name), quote_name(&self.shape));
        let message = format!("collection {name} received the request {shape}");
        match self.request_count {
            1 => message,
            count => format!(
                "{message} {count} times since {}, until {}",
                format_time(self.first_time),
                format_time(self.last_time)
            ),
        }
    }
}

/// The newest entry is first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DeletionList(Vec<Deletion>);

impl DeletionList {
    /// Returns false if the list already had the shape.
    pub fn add_deletion(&mut self, mut deletion: Deletion) -> bool {
        let has_same_shape = |entry: &Deletion| {
            (&entry.collection_name, &entry.shape) == (&deletion.collection_name, &deletion.shape)
        };
        let previous = (self.0.iter().position(has_same_shape)).map(|index| self.0.remove(index));
        if let Some(previous) = &previous {
            deletion.request_count = deletion
                .request_count
                .saturating_add(previous.request_count);
            deletion.first_time = deletion.first_time.min(previous.first_time);
            deletion.last_time = deletion.last_time.max(previous.last_time);
            deletion.map_version = deletion.map_version.max(previous.map_version);
        }
        let index = self
            .0
            .partition_point(|entry| entry.last_time > deletion.last_time);
        self.0.insert(index, deletion);
        self.0.truncate(MAX_ENTRY_COUNT);
        previous.is_none()
    }

    pub fn add_list(&mut self, other: &Self) {
        for deletion in &other.0 {
            self.add_deletion(deletion.clone());
        }
    }

    pub fn truncate(&mut self, entry_count: usize) {
        self.0.truncate(entry_count);
    }

    pub fn list_events(&self) -> Vec<RecordedEvent> {
        let convert_deletion = |deletion: &Deletion| {
            let event = Event {
                message: deletion.format_message(),
                collection_name: Some(deletion.collection_name.clone()),
                ..Event::default()
            };
            RecordedEvent::new(deletion.first_time, deletion.map_version, event)
        };
        self.0.iter().map(convert_deletion).collect()
    }
}
