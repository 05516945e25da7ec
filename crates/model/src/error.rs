//! The error that reaches clients.

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Each variant tells the caller what to do. The text names the cause and the values involved.
///
/// Deduplication tables and peer messages contain it, so the variant order is part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The request is malformed or contradicts the collection. Nothing changed; correct it.
    #[error("{0}")]
    InvalidInput(String),
    /// A parameter lies outside its stated range. Nothing changed, unless the text says so.
    #[error("{0}")]
    OutOfRange(String),
    /// The request uses a Qdrant feature that liveshard lacks. Nothing changed.
    #[error("{0}")]
    Unsupported(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    AlreadyExists(String),
    /// A bounded queue is full. Retry after a delay.
    #[error("{0}")]
    Overloaded(String),
    /// A quorum is unreachable. Retry later or through another node.
    #[error("{0}")]
    Unavailable(String),
    /// A write was proposed and not confirmed before its deadline. It may still take effect.
    #[error("{0}")]
    UnknownOutcome(String),
    /// A disk error, a corrupt file or a defect.
    #[error("{0}")]
    Internal(String),
    /// A disk is full, or too few replicas have free space. Delete data or add capacity.
    #[error("{0}")]
    DiskFull(String),
    /// The credential does not cover the request. Only the protocol servers create it.
    #[error("{0}")]
    Forbidden(String),
    /// A rate limit of strict mode. Only the protocol servers create it.
    #[error("{message}")]
    RateLimited {
        message: String,
        retry_after_seconds: u32,
    },
}

impl Error {
    pub fn from_unaccepted_data_loss(effects: &str) -> Self {
        Self::InvalidInput(format!(
            "Nothing has changed. The recovery {effects}. To proceed, pass --accept-data-loss \
             (REST: accept_data_loss=true)"
        ))
    }

    pub fn from_superseded_vector(name: &str) -> Self {
        Self::Unavailable(format!(
            "Vector `{name}` was not added, because a concurrent request, restore or recovery has changed it. Repeat the request"
        ))
    }

    pub fn from_unknown_point(id: crate::PointId) -> Self {
        Self::NotFound(format!("Not found: No point with id {id} found"))
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            std::io::ErrorKind::StorageFull => Self::DiskFull(error.to_string()),
            _ => Self::Internal(error.to_string()),
        }
    }
}
