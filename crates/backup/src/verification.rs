//! Verifies all files of a stored backup, on all nodes of the cluster.

use std::{collections::BTreeMap, pin::pin, time::Duration, vec};

use futures::future::try_join_all;
use liveshard_model::{ClusterVersion, Error, NodeId, Result, ShardId};
use liveshard_storage::FileDescriptor;
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Repository, SnapshotFile, list_files, store::BackupSource};

/// Per node.
const PARALLEL_FILE_COUNT: usize = 8;
/// A shorter verification involves no other node.
const DELEGATION_DELAY: Duration = Duration::from_secs(1);

/// Succeeds if the object of `uploader` has the content of `file`. Since cluster version 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyObject {
    uploader: String,
    file: FileDescriptor,
}

impl Rpc for VerifyObject {
    const NAME: &'static str = "snapshot.verify_object";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Result<()>;
}

pub(crate) async fn verify_object(repository: Repository, request: VerifyObject) -> Result<()> {
    let store = repository.require_store()?;
    store.verify_object(&request.uploader, &request.file).await
}

struct Verification<'a> {
    repository: &'a Repository,
    source: &'a BackupSource,
    pending_files: Mutex<vec::IntoIter<SnapshotFile>>,
    messages: Mutex<Vec<String>>,
}

impl Repository {
    /// Reads every file of the backup `name` and the segments that follow it. Returns one message per
    /// missing or corrupt file or segment.
    pub async fn verify_backup(&self, name: &str) -> Result<Vec<String>> {
        let source = self.require_store()?.open_backup(name).await?;
        let verification = Verification {
            repository: self,
            source: &source,
            pending_files: Mutex::default(),
            messages: Mutex::default(),
        };
        let reader = self.create_backup_reader(source.plan.index.clone(), &source);
        let mut manifests = BTreeMap::new();
        for &shard_id in reader.index.manifests.keys() {
            match reader.read_manifest(shard_id).await {
                Ok(manifest) => drop(manifests.insert(shard_id, manifest)),
                Err(error) => verification.record_error(shard_id, error)?,
            }
        }
        *verification.pending_files.lock() = list_files(&manifests).into_iter();
        drop(manifests);
        verification.verify_files().await?;
        let mut messages = verification.messages.into_inner();
        if let Some(base) = &source.plan.base {
            messages.extend(self.verify_segments(base).await?);
        }
        messages.sort();
        Ok(messages)
    }
}

impl Verification<'_> {
    async fn verify_files(&self) -> Result<()> {
        let mut local_workers = pin!(self.run_workers(None));
        if let Ok(result) = timeout(DELEGATION_DELAY, &mut local_workers).await {
            return result;
        }
        let peer_ids = self.list_peer_ids().into_iter();
        let peer_workers = try_join_all(peer_ids.map(|peer_id| self.run_workers(Some(peer_id))));
        futures::try_join!(local_workers, peer_workers).map(drop)
    }

    fn list_peer_ids(&self) -> Vec<NodeId> {
        let Repository {
            cluster, transport, ..
        } = self.repository;
        let map = cluster.load_map();
        let is_usable = |node_id: &NodeId| {
            map.cluster_version >= ClusterVersion::V4
                && *node_id != cluster.get_node_id()
                && transport.get_peer_status(*node_id).is_healthy()
        };
        map.nodes.keys().copied().filter(is_usable).collect()
    }

    /// With `peer_id`, the workers delegate their reads to that node.
    async fn run_workers(&self, peer_id: Option<NodeId>) -> Result<()> {
        let workers = (0..PARALLEL_FILE_COUNT).map(|_| self.run_worker(peer_id));
        try_join_all(workers).await.map(drop)
    }

    /// Only this node reports damage, so that the faults of a peer cannot change the result.
    async fn run_worker(&self, peer_id: Option<NodeId>) -> Result<()> {
        let take_file = || self.pending_files.lock().next();
        while let Some(file) = take_file() {
            if let Some(peer_id) = peer_id
                && self.verify_on_peer(peer_id, &file.descriptor).await.is_ok()
            {
                continue;
            }
            match self.source.verify_file(&file.descriptor).await {
                // The peer has failed on an intact file.
                Ok(()) if peer_id.is_some() => break,
                Ok(()) => {}
                Err(error) => self.record_error(file.shard_ids[0], error)?,
            }
        }
        Ok(())
    }

    async fn verify_on_peer(&self, peer_id: NodeId, file: &FileDescriptor) -> Result<()> {
        let request = VerifyObject {
            uploader: self.source.plan.require_uploader(file.hash)?.to_owned(),
            file: file.clone(),
        };
        (self.repository.call_healthy_holder(peer_id, &request)).await?
    }

    /// Returns `error` if it does not show that a file is damaged.
    fn record_error(&self, shard_id: ShardId, error: Error) -> Result<()> {
        if let Error::Unavailable(_) = error {
            return Err(error);
        }
        (self.messages.lock()).push(format!("Shard {shard_id}: {error}"));
        Ok(())
    }
}
