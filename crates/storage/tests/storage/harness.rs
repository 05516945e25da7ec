//! A replica on a simulated node, with its log and its reference.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use liveshard_model::VectorSchema;
use liveshard_simulator::SimulatedNode;
use liveshard_storage::{
    Checkpoint, MANIFEST_FILE_NAME, ReplicaStore, ShardWrite, StorageContext, StorageOptions,
};

use crate::{
    reference::Reference,
    workload::{CODEBOOKS, create_schema},
};

pub const DIRECTORY: &str = "replicas/1";

pub struct TestReplica {
    pub node: SimulatedNode,
    pub context: Arc<StorageContext>,
    pub store: ReplicaStore,
    pub reference: Reference,
    options: StorageOptions,
    /// The entry with log index `i` is at position `i - 1`.
    log: Vec<ShardWrite>,
}

impl TestReplica {
    pub async fn create(node: SimulatedNode) -> Self {
        Self::create_with(
            node,
            StorageOptions::with_tiny_thresholds(),
            &create_schema(),
        )
        .await
    }

    pub async fn create_with(
        node: SimulatedNode,
        options: StorageOptions,
        schema: &VectorSchema,
    ) -> Self {
        let context = StorageContext::open(node.get_runtime(), options.clone())
            .await
            .unwrap();
        for (_, codebook) in CODEBOOKS.iter() {
            context
                .get_codebook_store()
                .save_codebook(codebook.to_bytes())
                .await
                .unwrap();
        }
        let store = ReplicaStore::create(&context, DIRECTORY.as_ref(), schema, encode_state(0))
            .await
            .unwrap();
        Self {
            node,
            context,
            store,
            reference: Reference::default(),
            options,
            log: Vec::new(),
        }
    }

    pub async fn apply_write(&mut self, write: ShardWrite) {
        let log_index = self.log.len() as u64 + 1;
        let outcome = self
            .store
            .apply_write(log_index, write.clone())
            .await
            .unwrap();
        assert_eq!(outcome, self.reference.apply_write(log_index, &write));
        self.log.push(write);
        self.store.publish_view();
    }

    pub fn start_checkpoint(&self) -> impl Future<Output = Arc<Checkpoint>> + use<> {
        let log_index = self.log.len() as u64;
        let completion = self
            .store
            .start_checkpoint(log_index, encode_state(log_index));
        async move {
            let checkpoint = completion.await.unwrap();
            assert!(checkpoint.get_manifest().get_log_index() >= log_index);
            checkpoint
        }
    }

    /// Takes a checkpoint in which no background work is pending.
    pub async fn take_final_checkpoint(&self) -> Arc<Checkpoint> {
        self.start_checkpoint().await;
        wait_for_background_work().await;
        self.start_checkpoint().await
    }

    pub async fn check_content(&self) {
        self.reference.check_view(&self.store.load_view()).await;
    }

    /// Kills the process, and loads the latest checkpoint.
    pub async fn reopen_store(&mut self) {
        self.context = StorageContext::open(self.node.restart_process(), self.options.clone())
            .await
            .unwrap();
        self.store = ReplicaStore::open(&self.context, DIRECTORY.as_ref())
            .await
            .unwrap();
    }

    /// Kills the process, checks the recovered checkpoint, and replays the rest of the log.
    pub async fn restart_node(&mut self) {
        let durable_index = self.store.get_checkpoint().get_manifest().get_log_index();
        self.reopen_store().await;
        let manifest = self.store.get_checkpoint().get_manifest().clone();
        assert!(manifest.get_log_index() >= durable_index);
        assert_eq!(
            *manifest.get_replication_state(),
            encode_state(manifest.get_log_index())
        );
        self.check_directory();

        let unsaved_writes = self.log.split_off(manifest.get_log_index() as usize);
        self.reference = Reference::default();
        for (log_index, write) in (1..).zip(&self.log) {
            self.reference.apply_write(log_index, write);
        }
        self.check_content().await;
        for write in unsaved_writes {
            self.apply_write(write).await;
        }
    }

    /// Asserts that the directory holds the files of the latest checkpoint and no others.
    pub fn check_directory(&self) {
        let checkpoint = self.store.get_checkpoint();
        let names = checkpoint
            .get_manifest()
            .get_files()
            .iter()
            .map(|file| file.get_file_name());
        let expected: BTreeSet<_> = names
            .chain([MANIFEST_FILE_NAME.into()])
            .map(|name| Path::new(DIRECTORY).join(name))
            .collect();
        assert_eq!(
            BTreeSet::from_iter(self.node.get_disk().list_files(DIRECTORY)),
            expected
        );
    }

    /// The paths of the files that contain `bytes`.
    pub fn find_files(&self, bytes: &[u8]) -> BTreeSet<PathBuf> {
        let disk = self.node.get_disk();
        let paths = disk.list_files(DIRECTORY).into_iter();
        paths
            .filter(|path| {
                disk.get_file_content(path)
                    .unwrap()
                    .windows(bytes.len())
                    .any(|window| window == bytes)
            })
            .collect()
    }
}

fn encode_state(log_index: u64) -> Bytes {
    format!("state {log_index}").into()
}

/// Advances virtual time beyond every delay of the tiny thresholds.
pub async fn wait_for_background_work() {
    tokio::time::sleep(Duration::from_secs(30)).await;
}
