//! Errors of group operations. The caller adds the name of the shard.

use std::{io, time::Duration};

use liveshard_model::{NodeId, ReplicaId};
use liveshard_wal::{WalError, WalOverload};
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Wal(#[from] WalError),
    #[error("replication state of replica {replica_id} is invalid: {source}")]
    InvalidState {
        replica_id: ReplicaId,
        source: io::Error,
    },
    #[error(
        "checkpoint of replica {replica_id} is at index {checkpoint_index}, expected at least the \
         purged index {purged_index}"
    )]
    CheckpointTooOld {
        replica_id: ReplicaId,
        checkpoint_index: u64,
        purged_index: u64,
    },
}

/// A retry with the same request id is safe after every variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ProposeError {
    /// Nothing was proposed. Retry on `leader`; without one, retry after a delay or elsewhere.
    #[error("the replica is not the leader; known leader: {leader:?}")]
    NotLeader { leader: Option<NodeId> },
    /// Nothing was proposed. Retry after a delay. The released encoding has no field, so a peer
    /// receives [`OverloadCause::Unspecified`].
    #[error("{0}")]
    Overloaded(#[serde(skip)] OverloadCause),
    /// The entry was appended and may still take effect.
    #[error("the replica lost its leadership before the entry was applied")]
    UnknownOutcome,
    /// This attempt had no effect: its request id was released or belongs to an earlier process,
    /// or its configuration change is older than the current configuration.
    #[error("the request id or the configuration change is superseded")]
    Superseded,
    /// This attempt was not applied. The coordinator passes the id to `Replication::exceed_process_id`
    /// and fails the request.
    #[error("an earlier process of the coordinator used the higher id {process_id}")]
    ProcessIdTooLow { process_id: u64 },
    /// Nothing was proposed. A retry fails until space is freed.
    #[error("the disks of too many replicas are full, or too full for a write of this size")]
    DiskFull,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, thiserror::Error)]
pub enum OverloadCause {
    #[default]
    #[error("the leader has a backlog of writes, or too few replicas have free disk space")]
    Unspecified,
    #[error(transparent)]
    Wal(WalOverload),
    #[error("the write waited for {timeout:?} behind earlier writes or their flushes")]
    QueueTimeout { timeout: Duration },
    #[error(
        "the write needs {required_bytes} bytes of disk space, but other operations leave only \
         {available_bytes}"
    )]
    ReservedSpace {
        required_bytes: u64,
        available_bytes: u64,
    },
}

/// The replica must not serve the read. Another replica may be able to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BarrierError {
    #[error("the replica cannot reach a quorum of its voters")]
    NoQuorum,
    #[error(
        "the replica is stopped, is catching up, or waits after a reboot for the other replicas; \
         `liveshard status` lists the peers that are down"
    )]
    NotServing,
    #[error("no leader was confirmed, or the replica did not catch up, before the deadline")]
    Timeout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no eligible voter caught up and took over the leadership")]
pub struct HandoverError;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_keeps_its_released_encoding() {
        let error = ProposeError::Overloaded(OverloadCause::Wal(WalOverload::DiskFull));
        assert_eq!(postcard::to_stdvec(&error).unwrap(), [1]);
        assert_eq!(
            postcard::from_bytes(&[1]),
            Ok(ProposeError::Overloaded(OverloadCause::Unspecified))
        );
    }
}
