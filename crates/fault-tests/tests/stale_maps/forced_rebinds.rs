use std::time::Duration;

use liveshard_fault_tests::{Host, TestCluster, Workload, create_collection_request};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::{sleep, timeout};

const ALIAS_NAME: &str = "current";
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);

async fn bind_alias(host: &Host, collection_name: &str, force: bool) -> Result<()> {
    let operation = AliasOperation::Create(Alias {
        alias_name: ALIAS_NAME.into(),
        collection_name: collection_name.into(),
    });
    host.run_request(async move |node| node.update_aliases(vec![operation], force).await)
        .await
}

async fn force_deletion(host: &Host) -> Result<()> {
    host.run_request(async |node| node.delete_collection("old", true).await.map(drop))
        .await
}

/// Returns the host of the only replica of `old`, and another one.
async fn start_hosts(simulation: &Simulation) -> (Host, Host) {
    let cluster = TestCluster::start(simulation, 3).await;
    let workload = Workload::create_collection(&cluster, "old", 1, 1).await;
    workload.load_static_points(10).await;
    Workload::create_collection(&cluster, "new", 1, 3).await;
    let holder = cluster.list_first_shard_hosts("old").remove(0);
    let operator = cluster.get_host((holder.index + 1) % 3);
    bind_alias(&operator, "old", false).await.unwrap();
    cluster.wait_for_convergence().await;
    (holder, operator)
}

async fn check_refusal_until_removal(holder: &Host, operator: &Host) {
    sleep(Duration::from_secs(15)).await;
    let node_id = holder.get_node_id();
    let results = [
        timeout(REFUSAL_TIMEOUT, bind_alias(operator, "new", true)).await,
        timeout(REFUSAL_TIMEOUT, force_deletion(operator)).await,
    ];
    for result in results {
        assert!(
            matches!(&result, Ok(Err(Error::Unavailable(text)))
                if text.contains(&format!("[{node_id}]")) && text.contains("liveshard remove")),
            "{result:?}"
        );
    }
    let map = operator.load_map().unwrap();
    assert_eq!(map.resolve_name(ALIAS_NAME).unwrap().name, "old");

    holder.machine.kill_process();
    sleep(Duration::from_secs(5)).await;
    let removal = operator.run_request(async move |node| node.remove_node(node_id, true).await);
    removal.await.unwrap();
    bind_alias(operator, "new", true).await.unwrap();
    force_deletion(operator).await.unwrap();
}

#[test]
fn force_does_not_skip_an_isolated_quorum() {
    run_simulation(1, async |simulation| {
        let (holder, operator) = start_hosts(&simulation).await;
        simulation.get_network().isolate_nodes([&holder.machine]);
        check_refusal_until_removal(&holder, &operator).await;
    });
}

#[test]
fn forced_change_beside_a_hung_disk_is_refused_before_the_rebind_expires() {
    run_simulation(2, async |simulation| {
        let (holder, operator) = start_hosts(&simulation).await;
        holder.machine.get_disk().hold_all_operations();
        check_refusal_until_removal(&holder, &operator).await;
    });
}

#[test]
fn force_skips_a_blocked_shard_once_every_node_has_stored_the_rebind() {
    run_simulation(3, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let operator = cluster.get_host(0);
        Workload::create_collection(&cluster, "new", 1, 3).await;
        let _failpoints: Vec<_> = (cluster.list_hosts().iter())
            .map(|host| (host.machine.get_failpoints()).hold_failpoint("transfer.publish"))
            .collect();
        let request = create_collection_request(1, 3);
        let creation =
            operator.run_request(async |node| node.create_collection("old", request).await);
        creation.await.unwrap();
        bind_alias(&operator, "old", false).await.unwrap();

        let result = bind_alias(&operator, "new", false).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        bind_alias(&operator, "new", true).await.unwrap();
        force_deletion(&operator).await.unwrap();
    });
}

#[test]
fn node_that_is_removed_in_isolation_serves_no_old_name() {
    for delay_ms in [0, 15_000] {
        run_simulation(4, async move |simulation| {
            let (holder, operator) = start_hosts(&simulation).await;
            let count_points = || {
                holder.run_request(async |node| {
                    node.count_points(ALIAS_NAME, Filter::default()).await
                })
            };
            assert_eq!(count_points().await, Ok(10));
            simulation.get_network().isolate_nodes([&holder.machine]);
            sleep(Duration::from_millis(delay_ms)).await;
            let node_id = holder.get_node_id();
            let remove_node =
                || operator.run_request(async move |node| node.remove_node(node_id, true).await);
            // A node that still counts as reachable is not removed.
            let removal = async {
                while remove_node().await.is_err() {
                    sleep(Duration::from_millis(50)).await;
                }
            };
            timeout(REFUSAL_TIMEOUT, removal).await.unwrap();
            bind_alias(&operator, "new", true).await.unwrap();
            let result = count_points().await;
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        });
    }
}
