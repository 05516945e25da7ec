//! Reboots and corrupt logs of real processes.

use std::{fs, os::unix::fs::FileExt};

use anyhow::Result;
use liveshard_testkit::LocalNode;

use super::*;

/// Kills the process and deletes its boot record, as a reboot does.
fn simulate_power_loss(node: &mut LocalNode) -> Result<()> {
    let process_id = node.get_process().unwrap().get_pid();
    let record_path = fs::read_dir(format!("/proc/{process_id}/fd"))?
        .filter_map(|entry| fs::read_link(entry.ok()?.path()).ok())
        .filter(|path| !path.to_string_lossy().ends_with("-sole"))
        .find(|path| path.parent() == Some("/dev/shm".as_ref()));
    node.kill_process();
    Ok(fs::remove_file(record_path.unwrap())?)
}

async fn start_loaded_cluster() -> Result<Harness> {
    let harness = Harness::start_cluster(3).await;
    harness.wait_for_metadata_voters(3).await?;
    harness.create_products().await;
    wait_for_status(&harness, "Healthy").await?;
    Ok(harness)
}

async fn wait_for_status(harness: &Harness, expected_text: &str) -> Result<String> {
    let mut text = String::new();
    wait_until(expected_text, TIMEOUT, POLL_INTERVAL, async || {
        text = String::from_utf8(harness.collect_output("status").await.stdout)?;
        Ok(text.contains(expected_text))
    })
    .await?;
    Ok(text)
}

async fn assert_has_all_products(harness: &Harness) {
    let count = harness.fetch_result("POST /collections/products/points/count", json!({}));
    assert_eq!(count.await["count"], 100);
}

#[tokio::test]
async fn status_prints_a_command_that_ends_the_wait_for_a_dead_peer() -> Result<()> {
    let mut harness = start_loaded_cluster().await?;
    let nodes = harness.cluster.get_nodes_mut();
    let dead_address = nodes[2].get_config().peer_address;
    nodes.iter_mut().try_for_each(LocalNode::pause_process)?;
    nodes.iter_mut().try_for_each(simulate_power_loss)?;
    nodes[..2]
        .iter_mut()
        .try_for_each(LocalNode::start_process)?;

    let text = wait_for_status(&harness, "liveshard remove").await?;
    assert!(text.contains(&format!("at {dead_address}")), "{text}");
    assert!(text.contains("restored from a copy"), "{text}");
    let (_, remainder) = text.split_once("liveshard remove").unwrap();
    let arguments = format!("remove{}", remainder.lines().next().unwrap());
    assert!(arguments.ends_with(&harness.get_url()), "{text}");
    harness
        .assert_command_fails("remove 9 --force", "peer 9 is not a member")
        .await;
    harness.run_command(&arguments).await;
    wait_for_status(&harness, "4 degraded, 0 unavailable").await?;
    assert_has_all_products(&harness).await;
    Ok(())
}

#[tokio::test]
async fn node_with_a_corrupt_wal_is_rebuilt_without_a_flag() -> Result<()> {
    let mut harness = start_loaded_cluster().await?;
    let node = &mut harness.cluster.get_nodes_mut()[0];
    node.kill_process();
    for entry in fs::read_dir(node.get_config().data_directory.join("wal"))? {
        let file = fs::File::options().write(true).open(entry?.path())?;
        file.write_all_at(b"corruption", 16)?;
    }
    node.start_process()?;
    node.wait_until_ready().await?;
    wait_for_status(&harness, "Healthy").await?;
    assert_eq!(
        harness.fetch_result("GET /cluster", json!({})).await["peer_id"],
        4
    );
    assert_has_all_products(&harness).await;
    Ok(())
}
