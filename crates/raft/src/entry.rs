//! Log entries and their encoding.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Configuration;

/// Ordered by term, then index: of two logs, the one with the greater last id is more up to date.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

/// A configuration and the id of its entry, which is the default id for the founding one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoggedConfiguration {
    pub id: LogId,
    pub configuration: Arc<Configuration>,
}

/// A tag byte and a body; empty for the entry that starts a term. Messages, the cache and the WAL
/// all use this one encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payload(pub Bytes);

const COMMAND_TAG: u8 = 1;
const CONFIGURATION_TAG: u8 = 2;
/// Since cluster version 5, like `RELEASE_TAG`.
const DEFERRED_COMMAND_TAG: u8 = 3;
const RELEASE_TAG: u8 = 4;

impl Payload {
    /// The command is the concatenation of `header` and `body`.
    pub fn from_command(header: &[u8], body: &[u8]) -> Self {
        Self([&[COMMAND_TAG], header, body].concat().into())
    }

    /// Like `from_command`, for a command that stays invisible until a later entry with data commits.
    pub fn from_deferred_command(header: &[u8], body: &[u8]) -> Self {
        Self([&[DEFERRED_COMMAND_TAG], header, body].concat().into())
    }

    /// An entry without an effect that counts as data for read barriers, unlike an empty one.
    pub(crate) fn create_release() -> Self {
        Self(Bytes::from_static(&[RELEASE_TAG]))
    }

    pub(crate) fn from_configuration(configuration: &Configuration) -> Self {
        let encoded = postcard::to_extend(configuration, vec![CONFIGURATION_TAG]);
        Self(encoded.expect("a configuration is serializable").into())
    }
}

impl Entry {
    pub fn to_command(&self) -> Option<Bytes> {
        let data = &self.payload.0;
        matches!(data.first(), Some(&(COMMAND_TAG | DEFERRED_COMMAND_TAG))).then(|| data.slice(1..))
    }

    pub fn is_deferred(&self) -> bool {
        self.payload.0.first() == Some(&DEFERRED_COMMAND_TAG)
    }

    pub fn to_configuration(&self) -> Option<LoggedConfiguration> {
        let body = self.payload.0.strip_prefix(&[CONFIGURATION_TAG])?;
        Some(LoggedConfiguration {
            id: self.id,
            configuration: postcard::from_bytes(body).expect("a leader encoded the configuration"),
        })
    }

    /// Returns the size that counts against memory limits.
    pub(crate) fn get_byte_count(&self) -> usize {
        size_of::<Self>() + self.payload.0.len()
    }
}
