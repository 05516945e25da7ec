//! Collections are created through random nodes while nodes crash, pause and are cut off for long
//! enough that metadata voters are replaced.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_cluster::Cluster;
use liveshard_model::{Error, Result};
use liveshard_shard_map::{ShardMap, check_invariants};
use liveshard_simulator::{Simulation, run_simulation};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::harness::*;

type Outcomes = BTreeMap<String, Result<()>>;

/// `map` must be the result of a read that began after `outcomes` were returned.
fn check_outcomes(outcomes: &Outcomes, map: &ShardMap) {
    for (name, outcome) in outcomes {
        let is_created = map.resolve_name(name).is_some();
        match outcome {
            Ok(()) => assert!(is_created, "{name} is lost"),
            Err(Error::Unavailable(_)) => assert!(!is_created, "{name} was refused"),
            Err(Error::UnknownOutcome(_)) => {}
            // A command that is applied twice fails with `AlreadyExists`.
            Err(error) => panic!("{name}: {error}"),
        }
    }
}

async fn run_client(cluster: Cluster, step_index: usize, outcomes: Arc<Mutex<Outcomes>>) {
    for request_index in 0..3 {
        let name = format!(
            "collection-{step_index}-{}-{request_index}",
            cluster.get_node_id()
        );
        let outcome = cluster
            .create_collection(&name, create_request(), async |_| Ok(()))
            .await;
        outcomes.lock().insert(name, outcome);
        let earlier_outcomes = outcomes.lock().clone();
        if let Ok(map) = cluster.read_linearizable_map().await {
            check_outcomes(&earlier_outcomes, &map);
        }
    }
}

fn end_faults(simulation: &Simulation, harness: &Harness) {
    simulation.get_network().heal_partitions();
    for host in &harness.hosts {
        assert_eq!(host.node.get_stop_reason(), None);
        assert_eq!(host.get_exit(), None);
        host.node.get_disk().release_operations();
        host.node.resume_process();
        if !host.node.is_running() {
            host.restart_process();
        }
    }
}

fn inject_fault(simulation: &Simulation, harness: &Harness) {
    let select_node = || &harness.hosts[simulation.generate_in_range(0..harness.hosts.len())].node;
    let network = simulation.get_network();
    match simulation.generate_in_range(0..12) {
        0 => select_node().kill_process(),
        1 => select_node().cut_power(),
        2 => select_node().pause_process(),
        3 => select_node().get_disk().hold_all_operations(),
        4 => network.isolate_nodes([select_node(), select_node()]),
        5 => network.block_link(select_node(), select_node()),
        6 => network.reset_connections(select_node(), select_node()),
        7 => {
            harness.hosts.iter().for_each(|host| host.node.cut_power());
            end_faults(simulation, harness);
        }
        _ => end_faults(simulation, harness),
    }
}

/// Returns the trace hash.
fn run_history(seed: u64) -> u64 {
    run_simulation(seed, async |simulation| {
        let harness = Harness::start_cluster(&simulation, 3 + seed as usize % 5).await;
        let outcomes = Arc::new(Mutex::new(Outcomes::new()));
        let mut maps = BTreeMap::new();
        for step_index in 0..20 {
            for host in harness
                .list_running_hosts()
                .into_iter()
                .filter(|host| host.is_member())
            {
                let map = host.load_map();
                assert_eq!(*maps.entry(map.version).or_insert(map.clone()), map);
                let client = run_client(host.get_cluster(), step_index, outcomes.clone());
                host.node.get_runtime().spawn_task(client).detach();
            }
            sleep(Duration::from_millis(simulation.generate_in_range(0..40))).await;
            inject_fault(&simulation, &harness);
            // The long interval makes the next fault coincide with a voter change.
            let interval_ms = if simulation.generate_bool(0.3) {
                9_900..10_100
            } else {
                0..1_500
            };
            sleep(Duration::from_millis(
                simulation.generate_in_range(interval_ms),
            ))
            .await;
        }
        end_faults(&simulation, &harness);
        sleep(2 * REBUILD_DELAY).await;
        harness.wait_for_convergence().await;
        harness.hosts[0].create_collection("final").await.unwrap();
        let map = harness.hosts[0].load_map();
        check_invariants(&map).unwrap();
        check_outcomes(&outcomes.lock(), &map);
        assert!(outcomes.lock().values().any(Result::is_ok));
        simulation.get_trace_hash()
    })
}

#[test]
fn commands_take_effect_exactly_once_under_faults() {
    for seed in 0..20 {
        run_history(seed);
    }
}

#[test]
fn a_seed_reproduces_its_history() {
    assert_eq!(run_history(21), run_history(21));
}
