//! Payloads, their updates and their projections.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::JsonPath;

pub type JsonObject = serde_json::Map<String, serde_json::Value>;

/// A JSON object, held as compact text so that it is stored and forwarded without parsing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload(Bytes);

impl Payload {
    pub fn from_object(object: &JsonObject) -> Self {
        Self(
            serde_json::to_vec(object)
                .expect("a JSON object is serializable")
                .into(),
        )
    }

    /// `bytes` must be the checksum-verified result of `as_bytes`.
    pub fn from_stored_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Whether deserialized bytes are a JSON object, which the other methods require.
    pub fn is_valid(&self) -> bool {
        serde_json::from_slice::<JsonObject>(&self.0).is_ok()
    }

    pub fn to_object(&self) -> JsonObject {
        serde_json::from_slice(&self.0).expect("a payload holds a JSON object")
    }
}

impl Default for Payload {
    fn default() -> Self {
        Self(Bytes::from_static(b"{}"))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PayloadUpdate {
    /// Sets the top-level keys of `payload` in the object at `key`. A null value deletes its key.
    Merge {
        payload: Payload,
        key: Option<JsonPath>,
    },
    /// Replaces the whole payload. An empty payload clears it.
    Replace(Payload),
    DeleteKeys(Vec<JsonPath>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum PayloadSelector {
    #[default]
    None,
    All,
    Include(Vec<JsonPath>),
    Exclude(Vec<JsonPath>),
}
