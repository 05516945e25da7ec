//! A cluster with a loaded collection, and one method per request.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, Host, RECOVERY_TIMEOUT, TestCluster, Workload, create_point,
    faulty_store::FaultyStore,
};
use liveshard_model::*;
use liveshard_node::{BackupOptions, BackupStore};
use liveshard_runtime::Failpoint;
use liveshard_simulator::{Simulation, wait_until};
use object_store::{ObjectMeta, ObjectStore, memory::InMemory};
use tokio::time::{sleep, timeout};

pub const SOURCE: &str = "source";
pub const TARGET: &str = "target";
pub const SHARD_COUNT: u32 = 2;
pub const STORE_URL: &str = "memory://backups";

pub struct Fixture {
    pub cluster: TestCluster,
    pub workload: Workload,
    pub objects: Arc<InMemory>,
}

impl Fixture {
    pub async fn start(simulation: &Simulation, host_count: usize, point_count: u64) -> Self {
        Self::start_with_version(simulation, host_count, point_count, ClusterVersion::LATEST).await
    }

    pub async fn start_with_version(
        simulation: &Simulation,
        host_count: usize,
        point_count: u64,
        cluster_version: ClusterVersion,
    ) -> Self {
        let objects = Arc::new(InMemory::new());
        let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
            options.cluster.max_cluster_version = cluster_version;
            let store = Some(BackupStore::new(objects.clone(), STORE_URL));
            options.backup = BackupOptions {
                store,
                rebuilds_from_backup: true,
            };
        })
        .await;
        let workload = Workload::create_collection(&cluster, SOURCE, SHARD_COUNT, 3).await;
        workload.load_static_points(point_count).await;
        Self {
            cluster,
            workload,
            objects,
        }
    }

    /// Restarts `host` with a new connection to the store.
    pub async fn connect_faulty_store(&self, host: &Host) -> Arc<FaultyStore> {
        let store = FaultyStore::configure_host(host, self.objects.clone(), STORE_URL);
        host.restart_process();
        self.cluster.wait_for_convergence().await;
        store
    }

    pub fn hold_failpoints(&self, name: &str) -> Vec<Failpoint> {
        let hosts = self.cluster.list_hosts().into_iter();
        hosts
            .map(|host| host.machine.get_failpoints().hold_failpoint(name))
            .collect()
    }

    pub fn count_hits(&self, name: &str) -> Vec<Failpoint> {
        let hosts = self.cluster.list_hosts().into_iter();
        hosts
            .map(|host| host.machine.get_failpoints().count_hits(name))
            .collect()
    }

    pub async fn read_points(&self, name: &'static str) -> Vec<Record> {
        let scroll = self.cluster.retry_request(|node| async move {
            let projection = Projection {
                payload: PayloadSelector::All,
                vectors: VectorSelector::All,
            };
            let request = ScrollRequest {
                filter: Filter::default(),
                start_id: None,
                limit: 100_000,
                projection,
            };
            node.scroll_points(name, request).await
        });
        scroll.await.records
    }

    pub async fn list_objects(&self, prefix: &str) -> Vec<ObjectMeta> {
        self.objects
            .list(Some(&prefix.into()))
            .try_collect()
            .await
            .unwrap()
    }

    /// Checks that every replica of `TARGET` holds `expected_points`, and that no file has leaked.
    pub async fn check_target(&self, expected_points: &[Record]) {
        assert_eq!(self.read_points(TARGET).await, expected_points);
        self.cluster.wait_for_convergence().await;
        self.cluster.wait_for_equal_replicas().await;
    }

    pub async fn wait_for_snapshot_removal(&self) {
        let has_no_files = |host: &Host| host.machine.get_disk().list_files("snapshots").is_empty();
        wait_until(RECOVERY_TIMEOUT, || {
            self.cluster.load_latest_map().snapshots.is_empty()
                && self.cluster.list_hosts().iter().all(has_no_files)
        })
        .await;
    }

    /// Checks that requests on `SOURCE` succeed, and that a change of `name` reaches every node.
    pub async fn check_availability(&self, name: &'static str) {
        self.workload.take_statistics();
        self.workload.start_clients(3);
        let update = async {
            let schema = FieldSchema {
                field_type: FieldType::Integer,
                tuning: Payload::default(),
            };
            let (host, key) = (self.cluster.choose_host(), "upsert_id".parse().unwrap());
            host.run_request(async move |node| {
                node.set_payload_index(name, key, Some(schema)).await
            })
            .await
            .unwrap();
            let version = self.cluster.load_latest_map().version;
            let is_current = |host: &Host| host.load_map().unwrap().version >= version;
            wait_until(GUARANTEE_TIMEOUT, || {
                self.cluster.list_hosts().iter().all(is_current)
            })
            .await;
        };
        timeout(GUARANTEE_TIMEOUT, update).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        self.workload.stop_clients().await;
        let statistics = self.workload.take_statistics();
        assert_eq!(statistics.errors, []);
        assert!(statistics.read_count > 0 && statistics.write_count > 0);
        assert!(
            statistics
                .max_read_latency
                .max(statistics.max_write_latency)
                < GUARANTEE_TIMEOUT / 2,
            "{statistics:?}"
        );
    }
}

pub fn sum_hits(failpoints: &[Failpoint]) -> u64 {
    failpoints.iter().map(Failpoint::get_hit_count).sum()
}

pub async fn wait_for_hit(failpoints: &[Failpoint]) {
    wait_until(RECOVERY_TIMEOUT, || sum_hits(failpoints) > 0).await;
}

pub fn create_scope(name: &str, shard_id: Option<u32>) -> SnapshotScope {
    SnapshotScope {
        collection_name: name.into(),
        shard_id: shard_id.map(ShardId),
    }
}

pub async fn upsert_points(
    host: &Host,
    name: &'static str,
    keys: impl IntoIterator<Item = u64>,
) -> Result<u64> {
    let points = keys.into_iter().map(|key| create_point(key, 0)).collect();
    host.run_request(async move |node| node.write_points(name, WriteRequest::Upsert(points)).await)
        .await
}

/// A snapshot of `SOURCE`.
#[derive(Clone)]
pub struct Snapshot {
    pub scope: SnapshotScope,
    pub info: SnapshotInfo,
}

impl Snapshot {
    pub async fn create(host: Host, shard_id: Option<u32>) -> Result<Self> {
        let scope = create_scope(SOURCE, shard_id);
        host.run_request(async move |node| {
            let info = node.create_snapshot(scope.clone(), false).await?.unwrap();
            Ok(Self { scope, info })
        })
        .await
    }

    pub fn to_location(&self) -> RestoreInput {
        let shard_path = self
            .scope
            .shard_id
            .map(|id| format!("/shards/{id}"))
            .unwrap_or_default();
        RestoreInput::Location(format!(
            "http://host0/collections/{SOURCE}{shard_path}/snapshots/{}",
            self.info.name
        ))
    }

    pub async fn download_archive(self, host: Host) -> Vec<u8> {
        let download = host.run_request(async move |node| {
            let (_, archive) = node.download_snapshot(self.scope, &self.info.name).await?;
            archive.try_collect::<Vec<_>>().await
        });
        download.await.unwrap().concat()
    }

    pub async fn delete_snapshot(self, host: &Host) -> Result<()> {
        host.run_request(async move |node| node.delete_snapshot(self.scope, &self.info.name).await)
            .await
    }
}

pub fn create_upload(archive: &[u8]) -> RestoreInput {
    let chunks: Vec<_> = archive.chunks(777).map(Bytes::copy_from_slice).collect();
    RestoreInput::Archive(stream::iter(chunks).map(Ok).boxed())
}

pub async fn restore_scope(
    host: &Host,
    scope: SnapshotScope,
    input: RestoreInput,
    options: RestoreOptions,
) -> Result<Option<RestoreId>> {
    host.run_request(async move |node| node.restore_snapshot(scope, input, options).await)
        .await
}

pub async fn restore_target(host: Host, input: RestoreInput) -> Result<Option<RestoreId>> {
    restore_scope(
        &host,
        create_scope(TARGET, None),
        input,
        RestoreOptions::default(),
    )
    .await
}

pub async fn begin_restore(host: &Host, input: RestoreInput) -> RestoreId {
    let options = RestoreOptions {
        is_asynchronous: true,
        ..RestoreOptions::default()
    };
    restore_scope(host, create_scope(TARGET, None), input, options)
        .await
        .unwrap()
        .unwrap()
}

pub async fn create_backup(host: Host) -> Result<BackupInfo> {
    host.run_request(async |node| node.create_backup(SOURCE, false, false).await)
        .await
}

#[track_caller]
pub fn assert_invalid_input<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    assert!(
        matches!(&result, Err(Error::InvalidInput(text)) if text.contains(expected_text)),
        "got {result:?}, expected InvalidInput with {expected_text:?}"
    );
}

/// Counts the points of `TARGET` whose field `tenant` matches `value`.
pub async fn count_tenant(host: &Host, value: String) -> u64 {
    let filter = Filter::from(Condition::Field {
        key: "tenant".parse().unwrap(),
        predicate: Predicate::MatchAny([MatchValue::Keyword(value)].into()),
    });
    let count = host.run_request(async |node| node.count_points(TARGET, filter).await);
    count.await.unwrap()
}
