//! The replicated state that a group drives.

use std::{
    io,
    sync::{Arc, atomic::AtomicU64},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;

/// The state of one replica. One task makes all calls, in log order.
///
/// Commands are applied once they are committed, which can be before the local WAL has synced them.
/// After a restart, the commands that follow the last durable checkpoint are applied again.
#[async_trait]
pub trait StateMachine: Send + 'static {
    /// Applies `command` deterministically and returns the proposer's response, which should be
    /// small because the deduplication table retains it. Indexes increase, with gaps.
    ///
    /// A rejected command is a response. An error is a local fault, and stops the node unless the
    /// group is already stopping.
    async fn apply_command(&mut self, index: u64, command: Bytes) -> io::Result<Bytes>;

    /// Whether applying `command` could exhaust the node's memory. A follower then waits, and lags.
    /// Called only while `MemoryAccount::is_overfull` holds.
    async fn lacks_memory(&mut self, _command: Bytes) -> bool {
        false
    }

    /// Reports whether the next commands are read from the WAL by a replica that has not caught up
    /// since its start.
    fn set_replaying(&mut self, _is_replaying: bool) {}

    /// Precedes a deferred command. From its return until `publish_state`, readers must see exactly
    /// the earlier commands.
    async fn defer_publication(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Makes all applied commands visible to readers. Called after each batch, before its
    /// proposals and read barriers complete.
    fn publish_state(&mut self);

    /// Returns a counter that rises while a long command makes progress, so that the replica does
    /// not count as stalled.
    fn get_progress_counter(&self) -> Arc<AtomicU64> {
        Arc::default()
    }

    /// Returns a function that tells whether a command adds stored data.
    fn get_growth_predicate(&self) -> fn(&[u8]) -> bool {
        |_| false
    }

    /// Returns the index after which the group retains its log for an archive, within the budget of
    /// `ReplicationOptions::transfer_retention_bytes`. Polled after each batch and before each checkpoint.
    fn get_archived_index(&self) -> Option<u64> {
        None
    }

    /// Polled after each batch and about once a second, while no checkpoint is running.
    fn is_checkpoint_due(&self) -> bool;

    /// Captures the current state, which is that at `index`. The future makes it durable together
    /// with `replication_state`, and runs while later commands are applied. At most one runs at a
    /// time; `index` may equal that of the previous checkpoint. A failed checkpoint is retried.
    fn start_checkpoint(
        &mut self,
        index: u64,
        replication_state: Bytes,
    ) -> BoxFuture<'static, io::Result<()>>;
}
