use liveshard_fault_tests::{Host, TestCluster, Workload, create_point};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation};

use crate::index_changes::{hold_map, run_with_stale_map};

const NAME: &str = "products";
const ALIAS_NAME: &str = "alias";
const SOURCE: &str = "http://qdrant.example.com/collections/products";
const TOKEN: MigrationToken = MigrationToken::from_u128(1);
const NEXT_TOKEN: MigrationToken = MigrationToken::from_u128(2);
const LOST_LOCK: &str = "has lost the lock";

/// Returns a host for the lock changes, and another one.
async fn start_hosts(simulation: &Simulation, cluster_version: ClusterVersion) -> (Host, Host) {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.cluster.max_cluster_version = cluster_version;
    })
    .await;
    Workload::create_collection(&cluster, NAME, 2, 3).await;
    let operation = AliasOperation::Create(Alias {
        alias_name: ALIAS_NAME.into(),
        collection_name: NAME.into(),
    });
    let host = cluster.get_host(0);
    let request = host.run_request(async |node| node.update_aliases(vec![operation], false).await);
    request.await.unwrap();
    cluster.wait_for_convergence().await;
    (host, cluster.get_host(2))
}

async fn acquire_lock(host: &Host, token: MigrationToken, source: &str) -> Result<()> {
    let lock = MigrationLock {
        token,
        source: source.into(),
    };
    host.run_request(async |node| node.acquire_migration_lock(NAME, lock, None).await)
        .await
}

async fn release_lock(host: &Host, token: Option<MigrationToken>) -> Result<()> {
    host.run_request(async move |node| node.release_migration_lock(NAME, token).await)
        .await
}

async fn upsert_points(
    host: &Host,
    name: &'static str,
    token: Option<MigrationToken>,
) -> Result<u64> {
    let request = WriteRequest::Upsert((0..10).map(|key| create_point(key, 1)).collect());
    host.run_request(async move |node| match token {
        None => node.write_points(name, request).await,
        Some(token) => node.write_points_with_token(name, request, token).await,
    })
    .await
}

async fn count_points(host: &Host) -> Result<u64> {
    host.run_request(async |node| node.count_points(NAME, Filter::default()).await)
        .await
}

#[track_caller]
fn assert_refusal<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    assert!(
        matches!(&result, Err(Error::InvalidInput(text)) if text.contains(expected_text)),
        "{result:?}"
    );
}

#[test]
fn coordinator_that_has_missed_the_lock_writes_nothing() {
    for name in [NAME, ALIAS_NAME] {
        run_simulation(1, async move |simulation| {
            let (host, stale_host) = start_hosts(&simulation, ClusterVersion::LATEST).await;
            let failpoint = hold_map(&stale_host);
            acquire_lock(&host, TOKEN, SOURCE).await.unwrap();
            let write = upsert_points(&stale_host, name, None);
            assert_refusal(run_with_stale_map(failpoint, write).await, SOURCE);
            assert_eq!(count_points(&host).await, Ok(0));
        });
    }
}

#[test]
fn stale_coordinator_refuses_no_permitted_write() {
    run_simulation(1, async |simulation| {
        let (host, stale_host) = start_hosts(&simulation, ClusterVersion::LATEST).await;
        for token in [Some(TOKEN), None] {
            let failpoint = hold_map(&stale_host);
            match token {
                Some(token) => acquire_lock(&host, token, SOURCE).await.unwrap(),
                None => release_lock(&host, None).await.unwrap(),
            }
            let write = upsert_points(&stale_host, ALIAS_NAME, token);
            run_with_stale_map(failpoint, write).await.unwrap();
        }
        assert_refusal(upsert_points(&host, NAME, Some(TOKEN)).await, LOST_LOCK);
    });
}

#[test]
fn only_a_pass_from_the_same_source_takes_the_lock() {
    run_simulation(1, async |simulation| {
        let (host, stale_host) = start_hosts(&simulation, ClusterVersion::LATEST).await;
        acquire_lock(&stale_host, TOKEN, SOURCE).await.unwrap();
        assert_refusal(acquire_lock(&host, NEXT_TOKEN, "other").await, SOURCE);
        let failpoint = hold_map(&stale_host);
        acquire_lock(&host, NEXT_TOKEN, SOURCE).await.unwrap();
        let write = upsert_points(&stale_host, NAME, Some(TOKEN));
        assert_refusal(run_with_stale_map(failpoint, write).await, LOST_LOCK);
        assert_refusal(release_lock(&host, Some(TOKEN)).await, LOST_LOCK);
        assert_eq!(count_points(&host).await, Ok(0));
    });
}

#[test]
fn cluster_version_3_logs_no_migration_command() {
    run_simulation(1, async |simulation| {
        let (host, _) = start_hosts(&simulation, ClusterVersion::V3).await;
        let index_deletion = host.run_request(async |node| {
            node.set_payload_index_with_token(NAME, "title".parse()?, None, TOKEN)
                .await
        });
        for result in [
            index_deletion.await,
            acquire_lock(&host, TOKEN, SOURCE).await,
            release_lock(&host, None).await,
        ] {
            assert_refusal(result, "need cluster version 4");
        }
    });
}
