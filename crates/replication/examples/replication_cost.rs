//! Measures the CPU time of commits, read barriers and idle groups. Three nodes run in this process,
//! with loopback TCP and a WAL in the temporary directory; figures are the sum over all three.
//!
//! `cargo run --release -p liveshard-replication --example replication_cost -- write 30 64`

use std::{io, path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::{BoxFuture, try_join_all};
use liveshard_model::{ClusterId, NodeId, ReplicaId};
use liveshard_replication::{
    Group, InitialState, Member, Replication, ReplicationOptions, StateMachine,
};
use liveshard_runtime::Runtime;
use liveshard_transport::Transport;
use liveshard_wal::{Wal, WalOptions};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep, sleep_until};

const NODE_COUNT: u64 = 3;
const RUN_TIME: Duration = Duration::from_secs(4);
/// One vector of 1536 float32 values.
const COMMAND: Bytes = Bytes::from_static(&[7; 6144]);

#[derive(Parser)]
struct Arguments {
    operation: Operation,
    group_count: u64,
    /// Closed-loop clients; 0 measures idle groups.
    client_count: usize,
}

#[derive(Clone, Copy, ValueEnum)]
enum Operation {
    /// One deduplicated command on one group's leader.
    Write,
    /// One barrier over all groups of a node.
    Barrier,
}

#[derive(Default)]
struct CountingMachine {
    command_count: u64,
}

#[async_trait]
impl StateMachine for CountingMachine {
    async fn apply_command(&mut self, _index: u64, _command: Bytes) -> io::Result<Bytes> {
        self.command_count += 1;
        Ok(Bytes::new())
    }

    fn publish_state(&mut self) {}

    fn is_checkpoint_due(&self) -> bool {
        self.command_count >= 500
    }

    fn start_checkpoint(
        &mut self,
        _index: u64,
        _state: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        self.command_count = 0;
        Box::pin(async { Ok(()) })
    }
}

struct Node {
    runtime: Runtime,
    replication: Replication,
    groups: Vec<Group>,
}

/// Node `i % NODE_COUNT` leads group `i`.
async fn start_nodes(directory: &Path, group_count: u64) -> anyhow::Result<Vec<Node>> {
    let mut endpoints = Vec::new();
    for node_id in (0..NODE_COUNT).map(NodeId) {
        let runtime = Runtime::from_host(&directory.join(node_id.to_string()))?;
        let transport = Transport::start(runtime.clone(), "127.0.0.1:0").await?;
        transport.set_identity(ClusterId(1), node_id);
        endpoints.push((node_id, runtime, transport));
    }
    let mut nodes = Vec::new();
    for (node_id, runtime, transport) in endpoints.clone() {
        transport.set_peers(
            endpoints
                .iter()
                .map(|(id, _, peer)| (*id, peer.get_local_address().to_owned()))
                .collect(),
        );
        let wal = Wal::open(&runtime, WalOptions::default()).await?;
        let replication = Replication::start(
            runtime.clone(),
            transport,
            wal,
            ReplicationOptions::default(),
        )
        .await?;
        let mut groups = Vec::new();
        for group_index in 0..group_count {
            let get_member = |node_id: NodeId| Member {
                replica_id: ReplicaId(group_index * NODE_COUNT + node_id.0),
                node_id,
            };
            let voters = (0..NODE_COUNT)
                .map(|rank| get_member(NodeId((group_index + rank) % NODE_COUNT)))
                .collect();
            let state = InitialState::Founding { voters };
            groups.push(
                replication
                    .start_group(get_member(node_id), state, CountingMachine::default())
                    .await?,
            );
        }
        nodes.push(Node {
            runtime,
            replication,
            groups,
        });
    }
    for group in nodes.iter().flat_map(|node| &node.groups) {
        group
            .subscribe_status()
            .wait_for(|status| status.has_caught_up)
            .await?;
    }
    Ok(nodes)
}

/// Returns the latency of each operation.
async fn run_client(
    nodes: Arc<[Node]>,
    operation: Operation,
    client_index: usize,
    end_time: Instant,
) -> anyhow::Result<Vec<Duration>> {
    let group_index = client_index % nodes[0].groups.len();
    let Node {
        replication,
        groups,
        ..
    } = &nodes[group_index % nodes.len()];
    let groups: Vec<&Group> = groups.iter().collect();
    let mut latencies = Vec::new();
    while let start_time = Instant::now()
        && start_time < end_time
    {
        match operation {
            Operation::Write => {
                let lease = replication.allocate_request_id();
                groups[group_index]
                    .propose_command(Some(lease.get_id()), COMMAND)
                    .await?;
            }
            Operation::Barrier => {
                let outcomes = replication
                    .wait_for_read_barrier(&groups, start_time + RUN_TIME)
                    .await;
                outcomes.into_iter().collect::<Result<(), _>>()?;
            }
        }
        latencies.push(start_time.elapsed());
    }
    Ok(latencies)
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let nodes: Arc<[Node]> = start_nodes(directory.path(), arguments.group_count)
        .await?
        .into();
    sleep(Duration::from_millis(500)).await;

    let (start_cpu_seconds, end_time) = (get_cpu_seconds(), Instant::now() + RUN_TIME);
    let clients = (0..arguments.client_count)
        .map(|index| run_client(nodes.clone(), arguments.operation, index, end_time));
    let latencies = try_join_all(clients.map(|client| nodes[0].runtime.spawn_task(client))).await?;
    sleep_until(end_time).await;
    let cpu_seconds = get_cpu_seconds() - start_cpu_seconds;

    print!("cores={:.4}", cpu_seconds / RUN_TIME.as_secs_f64());
    let mut latencies = latencies.concat();
    latencies.sort_unstable();
    if let operation_count @ 1.. = latencies.len() {
        print!(
            " operations_per_second={:.0} cpu_us_per_operation={:.1} p50={:?} p99={:?}",
            operation_count as f64 / RUN_TIME.as_secs_f64(),
            cpu_seconds * 1e6 / operation_count as f64,
            latencies[operation_count / 2],
            latencies[operation_count * 99 / 100],
        );
    }
    println!();
    Ok(())
}
