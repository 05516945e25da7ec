use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use liveshard_simulator::{SimulatedNode, run_simulation};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::sleep,
};

use crate::network::start_echo_server;

const SECOND: Duration = Duration::from_secs(1);

fn start_counter(node: &SimulatedNode) -> Arc<AtomicU64> {
    let counter = Arc::<AtomicU64>::default();
    let task_counter = counter.clone();
    let count_ticks = async move {
        loop {
            sleep(Duration::from_millis(300)).await;
            task_counter.fetch_add(1, Ordering::Relaxed);
        }
    };
    node.get_runtime().spawn_task(count_ticks).detach();
    counter
}

#[test]
fn pause_suspends_tasks_and_kill_drops_them() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let counter = start_counter(&node);
        let other_counter = start_counter(&simulation.add_node("b"));
        sleep(SECOND).await;
        node.pause_process();
        sleep(SECOND).await;
        assert_eq!(counter.load(Ordering::Relaxed), 3);
        node.resume_process();
        sleep(SECOND).await;
        node.kill_process();
        sleep(SECOND).await;
        assert_eq!(Arc::into_inner(counter).unwrap().into_inner(), 7);
        assert_eq!(other_counter.load(Ordering::Relaxed), 13);
    });
}

#[test]
fn stop_node_kills_the_process_without_failing_the_test() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let runtime = node.get_runtime();
        let task = node
            .get_runtime()
            .spawn_task::<()>(async move { runtime.stop_node("fatal") });
        assert_eq!(task.try_join().await, None);
        assert!(!node.is_running());
        assert_eq!(node.get_stop_reason().as_deref(), Some("fatal"));
    });
}

#[test]
#[should_panic(expected = "a spawned task panicked")]
fn panic_in_detached_task_fails_the_test() {
    run_simulation(0, async |simulation| {
        simulation
            .add_node("a")
            .get_runtime()
            .spawn_task(async { panic!("bug") })
            .detach();
        sleep(SECOND).await;
    });
}

fn run_random_workload(seed: u64) -> u64 {
    run_simulation(seed, async |simulation| {
        start_echo_server(&simulation.add_node("server")).await;
        let clients = ["a", "b", "c"].map(|name| simulation.add_node(name));
        for _ in 0..20 {
            let client = &clients[simulation.generate_in_range(0..clients.len())];
            client.cut_power();
            let runtime = client.restart_process();
            let send_requests = async move {
                let mut connection = runtime.get_network().connect("server:1").await.unwrap();
                loop {
                    let length = tokio::select! { () = async {} => 10, () = async {} => 20 };
                    let mut data = vec![0; length + runtime.generate_random_u64() as usize % 100];
                    connection.write_all(&data).await.unwrap();
                    connection.read_exact(&mut data).await.unwrap();
                    runtime
                        .get_disk()
                        .write_atomically(Path::new("file"), data.into())
                        .await
                        .unwrap();
                }
            };
            client.get_runtime().spawn_task(send_requests).detach();
            sleep(Duration::from_millis(simulation.generate_in_range(0..100))).await;
        }
        simulation.get_trace_hash()
    })
}

#[test]
fn same_seed_gives_same_trace() {
    for seed in 0..20 {
        let trace_hash = run_random_workload(seed);
        assert_eq!(trace_hash, run_random_workload(seed));
        assert_ne!(trace_hash, run_random_workload(seed + 1));
    }
}
