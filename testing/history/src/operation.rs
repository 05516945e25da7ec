//! The entries of a history.

use serde::{Deserialize, Serialize};

/// A point id. Every key is absent when its history starts.
pub type Key = u64;

/// Identifies an upsert or an update. Two writes of one key never share an id.
pub type WriteId = u64;

/// Times are in any unit, from one monotonic clock. Equal times count as concurrent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    /// Read before the request is sent.
    pub call_time: u64,
    /// Read after the response, the error or the timeout.
    pub return_time: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Value {
    pub upsert_id: WriteId,
    /// The last payload update since the upsert.
    pub update_id: Option<WriteId>,
}

/// A point in a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    pub value: Value,
    /// The log index of the point's last write, if the response includes it.
    pub version: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    Upsert(WriteId),
    /// A payload update by id. Record its "not found" response as `Action::Read(None)`.
    Update(WriteId),
    Delete,
    /// A payload update whose filter matches only the point written by `upsert_id`.
    UpdateIf {
        upsert_id: WriteId,
        update_id: WriteId,
    },
    /// A deletion whose filter matches only the point written by `upsert_id`.
    DeleteIf {
        upsert_id: WriteId,
    },
}

impl Write {
    pub(crate) fn get_id(self) -> Option<WriteId> {
        match self {
            Self::Upsert(id) | Self::Update(id) | Self::UpdateIf { update_id: id, .. } => Some(id),
            Self::Delete | Self::DeleteIf { .. } => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Acknowledged,
    /// The response states that nothing changed, so the write must never take effect.
    Refused,
    /// The write takes effect at most once, at any time after its call.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Write(Write, Outcome),
    Read(Option<Observation>),
    /// The key was present, with an unknown value.
    ReadPresence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub interval: Interval,
    pub action: Action,
}
