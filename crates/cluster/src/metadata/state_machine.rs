//! Applies the metadata log to the shard map, and stores checkpoints of the result.

use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use liveshard_model::{MapVersion, Result};
use liveshard_replication::{InitialState, StateMachine};
use liveshard_runtime::{FileFormat, Runtime};
use liveshard_shard_map::{Command, Replica, ShardMap, apply_command};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::to_member;
use crate::{
    Cluster,
    map_store::{MapStore, MapUpdate},
};

const DIRECTORY: &str = "metadata";
const PATH: &str = "metadata/checkpoint";
/// The founding checkpoint of a recovered group, until the previous replica has been destroyed.
const RECOVERED_PATH: &str = "metadata/recovered";
const FORMAT: FileFormat = FileFormat {
    magic: *b"LSHDMETA",
    version: 1,
};
const COMMANDS_PER_CHECKPOINT: u64 = 256;

/// The stored state of the node's metadata replica. The file exists from before the replica first
/// starts until it is destroyed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub replica: Replica,
    pub map: Arc<ShardMap>,
    /// `None` while the founding replica has applied nothing.
    pub replication_state: Option<Bytes>,
}

impl Checkpoint {
    pub fn from_founding_map(map: Arc<ShardMap>) -> Self {
        Self {
            replica: map.metadata_group.voters[0],
            map,
            replication_state: None,
        }
    }

    pub fn to_initial_state(&self) -> InitialState {
        match self.replication_state.clone() {
            Some(replication_state) => InitialState::Checkpoint { replication_state },
            None => InitialState::Founding {
                voters: vec![to_member(self.replica)],
            },
        }
    }

    pub async fn read_file(runtime: &Runtime) -> io::Result<Option<Self>> {
        FORMAT.read_file(runtime, Path::new(PATH)).await
    }

    pub async fn write_file(&self, runtime: &Runtime) -> io::Result<()> {
        self.write_to_path(runtime, PATH).await
    }

    /// Stops the node on an error, after which a retry would prove nothing.
    pub async fn sync_directory(runtime: &Runtime) {
        if let Err(error) = runtime
            .get_disk()
            .sync_directory(Path::new(DIRECTORY))
            .await
        {
            runtime.stop_node(format!("cannot sync {DIRECTORY}: {error}"));
        }
    }

    pub async fn read_recovered_file(runtime: &Runtime) -> io::Result<Option<Self>> {
        FORMAT.read_file(runtime, Path::new(RECOVERED_PATH)).await
    }

    pub async fn write_recovered_file(&self, runtime: &Runtime) -> io::Result<()> {
        self.write_to_path(runtime, RECOVERED_PATH).await
    }

    /// Makes the recovered file the checkpoint if it belongs to `replica`, and returns it.
    pub async fn install_recovered_file(
        runtime: &Runtime,
        replica: Replica,
    ) -> io::Result<Option<Self>> {
        let checkpoint = Self::read_recovered_file(runtime).await?;
        let checkpoint = checkpoint.filter(|checkpoint| checkpoint.replica == replica);
        if checkpoint.is_some() {
            let disk = runtime.get_disk();
            disk.rename_path(Path::new(RECOVERED_PATH), Path::new(PATH))
                .await?;
            Self::sync_directory(runtime).await;
        }
        Ok(checkpoint)
    }

    async fn write_to_path(&self, runtime: &Runtime, path: &str) -> io::Result<()> {
        runtime
            .get_disk()
            .create_directory(Path::new(DIRECTORY))
            .await?;
        FORMAT.write_file(runtime, Path::new(path), self).await
    }

    pub async fn remove_file(runtime: &Runtime) -> io::Result<()> {
        let disk = runtime.get_disk();
        match disk.remove_file(Path::new(PATH)).await {
            Ok(()) => {
                Self::sync_directory(runtime).await;
                Ok(())
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }
}

impl Cluster {
    /// Reads the checkpoint once per `interval`. If that fails, the replica rewrites it from memory.
    pub async fn scrub_metadata_checkpoint(&self, interval: Duration) {
        loop {
            sleep(interval).await;
            if let Err(error) = Checkpoint::read_file(&self.membership.runtime).await {
                tracing::warn!(%error, "rewriting the corrupt file {PATH}");
                (self.membership.store.is_checkpoint_corrupt).store(true, Ordering::SeqCst);
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CommandOutcome {
    /// The version that the command produced, or the one that rejected it.
    pub version: MapVersion,
    pub result: Result<()>,
}

pub(super) struct MapStateMachine {
    runtime: Runtime,
    store: Arc<MapStore>,
    replica: Replica,
    /// The state at the applied index. `store` can be ahead of it.
    map: Arc<ShardMap>,
    /// The version of `map`.
    pub applied_version: Arc<AtomicU64>,
    /// The version of the last deletion of a collection, or 0 if the log records it as committed.
    pub unrecorded_deletion_version: Arc<AtomicU64>,
    uncheckpointed_count: u64,
}

impl MapStateMachine {
    pub fn new(runtime: Runtime, store: Arc<MapStore>, checkpoint: &Checkpoint) -> Self {
        Self {
            runtime,
            store,
            replica: checkpoint.replica,
            map: checkpoint.map.clone(),
            applied_version: Arc::new(checkpoint.map.version.0.into()),
            unrecorded_deletion_version: Arc::default(),
            uncheckpointed_count: 0,
        }
    }
}

#[async_trait]
impl StateMachine for MapStateMachine {
    async fn apply_command(&mut self, _index: u64, command: Bytes) -> io::Result<Bytes> {
        let command = postcard::from_bytes(&command).map_err(io::Error::other)?;
        self.uncheckpointed_count += 1;
        let result = apply_command(&self.map, &command).map(|next_map| {
            let deletion_version = &self.unrecorded_deletion_version;
            if next_map.collections.len() < self.map.collections.len() {
                deletion_version.store(next_map.version.0, Ordering::SeqCst);
            } else if let Command::RecordCommittedVersion(version) = command
                && version.0 >= deletion_version.load(Ordering::SeqCst)
            {
                deletion_version.store(0, Ordering::SeqCst);
            }
            let next_map = Arc::new(next_map);
            self.store.receive_update(match command {
                // The store may have lost versions, and its history has one command per version.
                Command::SkipVersions(_) => MapUpdate::Snapshot(next_map.clone()),
                command => MapUpdate::Commands {
                    base_version: self.map.version,
                    commands: vec![Arc::new(command)],
                },
            });
            self.applied_version
                .store(next_map.version.0, Ordering::SeqCst);
            self.map = next_map;
        });
        let outcome = CommandOutcome {
            version: self.map.version,
            result,
        };
        Ok(postcard::to_stdvec(&outcome)
            .map_err(io::Error::other)?
            .into())
    }

    /// `apply_command` has passed each version to the store.
    fn publish_state(&mut self) {}

    fn is_checkpoint_due(&self) -> bool {
        self.uncheckpointed_count >= COMMANDS_PER_CHECKPOINT
            || self.store.is_checkpoint_corrupt.load(Ordering::SeqCst)
    }

    fn start_checkpoint(
        &mut self,
        _index: u64,
        replication_state: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.uncheckpointed_count = 0;
        (self.store.is_checkpoint_corrupt).store(false, Ordering::SeqCst);
        let runtime = self.runtime.clone();
        let checkpoint = Checkpoint {
            replica: self.replica,
            map: self.map.clone(),
            replication_state: Some(replication_state),
        };
        Box::pin(async move { checkpoint.write_file(&runtime).await })
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::Error;

    use super::*;

    /// Deduplication tables store these bytes.
    #[test]
    fn command_outcome_has_its_golden_bytes() {
        let version = MapVersion(300);
        for (result, expected) in [
            (Ok(()), &b"\xac\x02\x00"[..]),
            (
                Err(Error::NotFound("text".into())),
                b"\xac\x02\x01\x03\x04text",
            ),
        ] {
            let outcome: CommandOutcome = postcard::from_bytes(expected).unwrap();
            assert_eq!((outcome.version, &outcome.result), (version, &result));
            assert_eq!(postcard::to_stdvec(&outcome).unwrap(), expected);
        }
    }
}
