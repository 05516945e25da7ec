use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use async_trait::async_trait;
use liveshard_simulator::{SimulatedNode, run_simulation};

use super::*;
use crate::test_files::{CHUNK_BYTES, CHUNKS_PER_FILE, TestFile};

/// A checkpoint in memory.
struct TestSource {
    files: Vec<TestFile>,
    manifest: Bytes,
    read_count: AtomicUsize,
}

#[async_trait]
impl ChunkSource for TestSource {
    async fn read_chunk(&self, descriptor: &FileDescriptor, chunk_index: usize) -> Result<Bytes> {
        self.read_count.fetch_add(1, Relaxed);
        let file = self
            .files
            .iter()
            .find(|file| file.descriptor == *descriptor);
        Ok(file.unwrap().get_chunk(chunk_index))
    }
}

impl TestSource {
    fn from_seeds(seeds: Range<usize>) -> Arc<Self> {
        Arc::new(Self {
            manifest: format!("{seeds:?}").into(),
            files: seeds.map(TestFile::from_seed).collect(),
            read_count: AtomicUsize::new(0),
        })
    }

    async fn install_checkpoint(self: Arc<Self>, runtime: Runtime) -> Result<()> {
        let staging = Arc::new(Staging::new(runtime, ReplicaId(1)));
        let files: Vec<_> = self
            .files
            .iter()
            .map(|file| file.descriptor.clone())
            .collect();
        staging
            .stage_files(
                &(self.clone() as Arc<dyn ChunkSource>),
                &files,
                SpacePurpose::Replacement,
            )
            .await?;
        assert_eq!(staging.get_progress().staged_byte_count, sum_sizes(&files));
        staging.commit_manifest(self.manifest.clone()).await?;
        Ok(staging.finish_install().await?)
    }

    async fn install_on_node(self: &Arc<Self>, node: &SimulatedNode) -> Result<()> {
        node.run_task(self.clone().install_checkpoint(node.get_runtime()))
            .await
    }

    /// Whether the replica directory has exactly this checkpoint's names and content.
    fn is_installed(&self, node: &SimulatedNode) -> bool {
        let (disk, directory) = (node.get_disk(), Path::new("replicas/1"));
        let expected: BTreeMap<_, _> = (self.files.iter())
            .map(|file| (file.descriptor.get_file_name(), &file.content))
            .chain([(MANIFEST_FILE_NAME.into(), &self.manifest)])
            .map(|(name, content)| (directory.join(name), Some(content.to_vec())))
            .collect();
        let paths = disk.list_files(directory).into_iter();
        expected
            == paths
                .map(|path| (path.clone(), disk.get_file_content(path)))
                .collect()
    }
}

#[test]
fn power_loss_during_install_and_recovery_leaves_one_complete_checkpoint() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..400 {
        outcomes.insert(run_simulation(seed, async |simulation| {
            let node = simulation.add_node("target");
            let (old, new) = (TestSource::from_seeds(0..3), TestSource::from_seeds(1..5));
            old.install_on_node(&node).await.unwrap();
            node.get_disk().set_latency_ms(1..=2);
            let recover_install = || {
                let staging = Staging::new(node.restart_process(), ReplicaId(1));
                node.get_runtime()
                    .spawn_task(async move { staging.finish_install().await })
            };
            let cut_power_within = async |max_delay_ms: u64| {
                let delay_ms = simulation.generate_in_range(0..max_delay_ms);
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                node.cut_power();
            };

            let runtime = node.get_runtime();
            runtime
                .spawn_task(new.clone().install_checkpoint(runtime.clone()))
                .detach();
            cut_power_within(100).await;
            let was_committed = node
                .get_disk()
                .get_file_content("staging/1/manifest")
                .is_some();
            recover_install().detach();
            cut_power_within(20).await;
            recover_install().await.unwrap();
            let is_new = new.is_installed(&node);
            assert!(
                is_new || (old.is_installed(&node) && !was_committed),
                "seed {seed}"
            );

            new.install_on_node(&node).await.unwrap();
            assert!(new.is_installed(&node), "seed {seed}");
            (was_committed, is_new)
        }));
    }
    assert_eq!(
        outcomes,
        [(false, false), (true, true), (false, true)].into()
    );
}

#[test]
fn reinstall_reads_only_new_and_corrupt_files() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("target");
        let (old, new) = (TestSource::from_seeds(0..5), TestSource::from_seeds(1..6));
        old.install_on_node(&node).await.unwrap();
        let corrupt_path = format!("replicas/1/{}", old.files[2].descriptor.hash);
        node.get_disk().flip_bit(corrupt_path, 9000);
        new.install_on_node(&node).await.unwrap();
        assert!(new.is_installed(&node));
        assert_eq!(new.read_count.load(Relaxed), 2 * CHUNKS_PER_FILE);
    });
}

#[test]
fn download_resumes_after_the_valid_prefix_and_discards_unlisted_files() {
    run_simulation(0, async |simulation| {
        let (node, source) = (simulation.add_node("target"), TestSource::from_seeds(0..2));
        let [complete, partial] = &source.files[..] else {
            unreachable!()
        };
        let mut prefix = partial.content[..8 * CHUNK_BYTES].to_vec();
        prefix[6 * CHUNK_BYTES] ^= 1;
        let (disk, directory) = (
            node.get_runtime().get_disk().clone(),
            Path::new("staging/1"),
        );
        disk.create_directory(directory).await.unwrap();
        for (name, content) in [
            (
                complete.descriptor.get_file_name(),
                complete.content.clone(),
            ),
            (
                partial.descriptor.get_file_name() + PARTIAL_SUFFIX,
                prefix.into(),
            ),
            (
                TestFile::from_seed(9).descriptor.get_file_name(),
                Bytes::new(),
            ),
        ] {
            disk.write_atomically(&directory.join(name), content)
                .await
                .unwrap();
        }
        source.install_on_node(&node).await.unwrap();
        assert!(source.is_installed(&node));
        assert_eq!(source.read_count.load(Relaxed), CHUNKS_PER_FILE - 6);
    });
}

#[test]
fn stalled_writes_stop_the_reads() {
    run_simulation(0, async |simulation| {
        let (node, source) = (simulation.add_node("target"), TestSource::from_seeds(0..20));
        let failpoint = node.get_failpoints().hold_failpoint("transfer.write_chunk");
        let runtime = node.get_runtime();
        let install = runtime.spawn_task(source.clone().install_checkpoint(runtime.clone()));
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(source.read_count.load(Relaxed), 12);
        drop(failpoint);
        install.await.unwrap();
        assert!(source.is_installed(&node));
    });
}

#[test]
fn checkpoint_larger_than_the_free_space_is_refused() {
    run_simulation(0, async |simulation| {
        let (node, source) = (simulation.add_node("target"), TestSource::from_seeds(0..2));
        node.get_disk().set_capacity(Some(15_000));
        let error = source.install_on_node(&node).await.unwrap_err();
        assert_eq!(
            error.to_string(),
            "staging requires 19986 bytes, but 14766 bytes are available"
        );
        assert_eq!(source.read_count.load(Relaxed), 0);
    });
}
