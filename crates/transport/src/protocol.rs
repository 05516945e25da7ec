//! The traits by which other crates declare their calls and messages.

use std::io;

use liveshard_runtime::{Connection, Executor, ReadHalf, WriteHalf};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The limit on one serialized request, response or message.
pub const MAX_FRAME_BYTES: usize = 512 << 20;

/// Each class has its own connection to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TrafficClass {
    /// Shares a thread with the heartbeats, so its handlers must use little CPU time.
    Control,
    Replication,
    Query,
    Bulk,
    /// Chunks of files.
    Transfer,
}

impl TrafficClass {
    /// Every pair of nodes has control connections, and their frames are small.
    pub(crate) fn get_buffer_bytes(self) -> usize {
        match self {
            Self::Control => 256,
            Self::Replication | Self::Query | Self::Bulk | Self::Transfer => 64 << 10,
        }
    }

    /// The responses of bulk classes must not fill the network's queues.
    pub(crate) fn split_inbound_connection(
        self,
        connection: Box<dyn Connection>,
    ) -> io::Result<(ReadHalf, WriteHalf)> {
        match self {
            Self::Bulk | Self::Transfer => connection.into_bulk_halves(),
            _ => connection.into_halves(),
        }
    }

    /// Barriers and commits wait for the task of a connection, so it must not queue behind scans.
    pub(crate) fn get_connection_executor(self) -> Executor {
        match self.get_executor() {
            Executor::Foreground => Executor::Messages,
            executor => executor,
        }
    }

    /// Returns the executor of the request handlers.
    pub(crate) fn get_executor(self) -> Executor {
        match self {
            Self::Control => Executor::Control,
            Self::Replication | Self::Query => Executor::Foreground,
            Self::Bulk => Executor::Bulk,
            Self::Transfer => Executor::Transfer,
        }
    }
}

/// A request that has a response.
pub trait Rpc: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Identifies the handler on the wire.
    const NAME: &'static str;
    const CLASS: TrafficClass;
    /// Whether a pending call continues when its peer becomes suspect. Otherwise it fails.
    const WAITS_FOR_SUSPECT_PEER: bool = false;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    /// Whether the encoded `Response` reports a failure, which must not wait for its [`crate::CallGroup`].
    fn is_failure(_encoded_response: &[u8]) -> bool {
        false
    }
}

/// A one-way message. Messages of one class arrive in order while their connection lasts. They can
/// be lost, and those of a closed connection can arrive after those of its successor.
pub trait Message: Serialize + DeserializeOwned + Send + 'static {
    /// Identifies the handler on the wire.
    const NAME: &'static str;
    const CLASS: TrafficClass;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RpcError {
    /// The request was not sent.
    #[error("the peer is unreachable")]
    Unreachable,
    /// The handler may have run.
    #[error("the connection closed before the response arrived")]
    Disconnected,
    /// The handler did not run.
    #[error("the peer has reached the limit of its request queue")]
    Overloaded,
    /// The peer is starting and has not registered the handler yet.
    #[error("the peer has no handler for the request")]
    NoHandler,
    #[error("a peer message of {byte_count} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")]
    TooLarge { byte_count: usize },
    /// A refused handshake or an undecodable frame.
    #[error("{0}")]
    Protocol(String),
}

pub(crate) fn compute_method_id(name: &str) -> u32 {
    crc32fast::hash(name.as_bytes())
}
