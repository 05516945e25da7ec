//! `liveshard init`, and founders that restart with an empty data directory.

use std::path::PathBuf;

use anyhow::Result;
use liveshard_testkit::{Launcher, LocalNode, NodeConfig, wait_until};

use super::*;

/// Starts a node with `--bootstrap` and without `--join` that accepts peers on all interfaces.
struct NetworkLauncher;

impl Launcher for NetworkLauncher {
    fn build_command(&self, node: &NodeConfig, _: &[NodeConfig]) -> std::process::Command {
        let launcher = LiveshardLauncher {
            binary_path: BINARY_PATH.into(),
            extra_arguments: vec![
                format!("--advertise-addr={}", node.peer_address),
                format!("--api-key={API_KEY}"),
                format!("--cluster-secret={API_KEY:-<32}"),
                "--read-only-api-key=read-only".into(),
            ],
        };
        let mut node = node.clone();
        node.peer_address.set_ip([0, 0, 0, 0].into());
        launcher.build_command(&node, &[])
    }
}

fn restart_with_empty_directory(node: &mut LocalNode) -> Result<()> {
    node.kill_process();
    std::fs::remove_dir_all(&node.get_config().data_directory)?;
    std::fs::remove_file(&node.get_config().log_path)?;
    node.start_process()
}

/// Waits until the node has founded a cluster or declined to, and asserts the latter.
async fn assert_waits_for_init(node: &LocalNode) -> Result<()> {
    wait_until("a request for init", TIMEOUT, POLL_INTERVAL, async || {
        let log = std::fs::read_to_string(&node.get_config().log_path)?;
        assert!(!log.contains("founding a cluster"), "{log}");
        Ok(log.contains("run `liveshard init` once"))
    })
    .await
}

#[tokio::test]
async fn node_with_a_network_address_founds_a_cluster_only_on_init() -> Result<()> {
    let mut harness = Harness::spawn_nodes(NetworkLauncher, 1).await?;
    assert_waits_for_init(&harness.cluster.get_nodes()[0]).await?;
    (harness.assert_command_fails("init --api-key read-only", "403")).await;
    assert!(harness.run_command("init").await.contains("Founded"));
    harness.create_products().await;

    let node = &mut harness.cluster.get_nodes_mut()[0];
    node.kill_process();
    node.start_process()?;
    node.wait_until_ready().await?;
    (harness.assert_command_fails("init", "already belongs to a cluster")).await;
    assert!(harness.run_command("shards").await.contains("products"));

    let node = &mut harness.cluster.get_nodes_mut()[0];
    restart_with_empty_directory(node)?;
    assert_waits_for_init(node).await
}

/// Starts node 0 with `--bootstrap` and without `--join`.
struct SingleSeedLauncher {
    binary_path: PathBuf,
}

impl Launcher for SingleSeedLauncher {
    fn build_command(&self, node: &NodeConfig, nodes: &[NodeConfig]) -> std::process::Command {
        let launcher = LiveshardLauncher {
            binary_path: self.binary_path.clone(),
            extra_arguments: vec![format!("--cluster-secret={API_KEY:-<32}")],
        };
        launcher.build_command(node, &nodes[..1])
    }
}

#[tokio::test]
async fn founder_of_a_second_cluster_returns_to_the_first() -> Result<()> {
    check_return_of_founder(false).await
}

#[tokio::test]
async fn node_rejoins_after_its_binary_was_deleted() -> Result<()> {
    check_return_of_founder(true).await
}

async fn check_return_of_founder(deletes_binary: bool) -> Result<()> {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
    let binary_path = directory.path().join("liveshard");
    std::fs::hard_link(BINARY_PATH, &binary_path)?;
    let launcher = SingleSeedLauncher {
        binary_path: binary_path.clone(),
    };
    let mut harness = Harness::spawn_nodes(launcher, 3).await?;
    harness.cluster.wait_until_ready().await?;
    harness.wait_for_metadata_voters(3).await?;
    harness.create_products().await;

    let (founder, peers) = harness.cluster.get_nodes_mut().split_first_mut().unwrap();
    peers.iter_mut().try_for_each(LocalNode::pause_process)?;
    restart_with_empty_directory(founder)?;
    founder.wait_until_ready().await?;
    if deletes_binary {
        std::fs::remove_file(binary_path)?;
    }
    peers.iter_mut().try_for_each(LocalNode::resume_process)?;
    let url = format!("{}/collections/products/points/99", harness.get_url());
    wait_until(
        "a point through node 0",
        TIMEOUT,
        POLL_INTERVAL,
        async || {
            let response = create_client().get(&url).send().await;
            Ok(response.is_ok_and(|response| response.status() == 200))
        },
    )
    .await
}
