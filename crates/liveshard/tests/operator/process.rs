//! Signals, exit statuses and resource limits of server processes.

use std::{fs, time::Duration};

use anyhow::Result;
use liveshard_testkit::{Launcher, LocalNode, NodeConfig, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpStream;

use super::*;

/// Runs a shell script in the data directory, with the server's command as its arguments.
struct ShellLauncher(&'static str);

impl Launcher for ShellLauncher {
    fn build_command(&self, node: &NodeConfig, nodes: &[NodeConfig]) -> std::process::Command {
        let launcher = LiveshardLauncher {
            binary_path: BINARY_PATH.into(),
            extra_arguments: Vec::new(),
        };
        let server = launcher.build_command(node, nodes);
        let mut command = std::process::Command::new("sh");
        command
            .current_dir(&node.data_directory)
            .args(["-c", self.0, "sh"]);
        command.arg(server.get_program()).args(server.get_args());
        command
    }
}

impl Harness {
    async fn start_with_script(script: &'static str) -> Result<Self> {
        let mut harness = Self::spawn_nodes(ShellLauncher(script), 1).await?;
        harness.cluster.wait_until_ready().await?;
        Ok(harness)
    }

    fn get_node(&mut self) -> &mut LocalNode {
        &mut self.cluster.get_nodes_mut()[0]
    }

    fn send_signal(&mut self, signal: Signal) -> Result<()> {
        let pid = self.get_node().get_process().unwrap().get_pid();
        Ok(kill_process(Pid::from_raw(pid as i32).unwrap(), signal)?)
    }

    async fn wait_for_log_text(&mut self, text: &str) -> Result<()> {
        let node = self.get_node();
        wait_until(text, TIMEOUT, POLL_INTERVAL, async || {
            node.check_process()?;
            Ok(fs::read_to_string(&node.get_config().log_path)?.contains(text))
        })
        .await
    }
}

#[tokio::test]
async fn node_serves_during_its_shutdown_delay() -> Result<()> {
    let mut harness =
        Harness::start_with_script(r#"LIVESHARD_SHUTDOWN_DELAY=1h exec "$@""#).await?;
    harness.send_signal(Signal::TERM)?;
    let url = format!("{}/readyz", harness.get_url());
    wait_until("status 503", TIMEOUT, POLL_INTERVAL, async || {
        let response = create_client().get(&url).send().await?;
        Ok(response.status() == 503 && response.headers()["connection"] == "close")
    })
    .await?;
    tokio::time::sleep(Duration::from_millis(500)).await;
    harness.create_products().await;
    assert!(harness.get_node().terminate_process().await?.success());
    Ok(())
}

#[tokio::test]
async fn status_fails_only_on_an_unavailable_cluster() -> Result<()> {
    let mut harness = Harness::start_cluster(3).await;
    harness.wait_for_metadata_voters(3).await?;
    harness.create_products().await;
    for (node_index, expected_health, expected_code) in [(2, "degraded", 0), (1, "unavailable", 3)]
    {
        harness.cluster.get_nodes_mut()[node_index].kill_process();
        wait_until(expected_health, TIMEOUT, POLL_INTERVAL, async || {
            let output = harness.collect_output("status --json").await;
            let status: Value = serde_json::from_slice(&output.stdout)?;
            Ok(status["health"] == expected_health && output.status.code() == Some(expected_code))
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn node_has_more_data_files_than_descriptors() -> Result<()> {
    let script = r#"ulimit -n 96; LIVESHARD_SHUTDOWN_DELAY=0s exec "$@""#;
    let mut harness = Harness::start_with_script(script).await?;
    let config = json!({"vectors": {"size": 1, "distance": "Dot"}, "shard_number": 64});
    harness.fetch_result("PUT /collections/c", config).await;
    let points: Vec<_> = (0..2000)
        .map(|id| json!({"id": id, "vector": [f64::from(id)], "payload": {"price": id}}))
        .collect();
    for batch in points.chunks(1000) {
        harness
            .fetch_result("PUT /collections/c/points", json!({"points": batch}))
            .await;
        // The shutdown writes a vector file and a payload file for each shard.
        let node = harness.get_node();
        assert!(node.terminate_process().await?.success());
        node.start_process()?;
        node.wait_until_ready().await?;
    }
    let request = json!({"limit": points.len(), "with_vector": true});
    let page = harness
        .fetch_result("POST /collections/c/points/scroll", request)
        .await;
    assert_eq!(page["points"], json!(points));
    Ok(())
}

#[tokio::test]
async fn idle_connections_do_not_take_the_descriptors_of_files() -> Result<()> {
    let mut harness = Harness::start_with_script(r#"ulimit -n 96; exec "$@""#).await?;
    let (client, url) = (
        create_client(),
        format!("{}/collections/c", harness.get_url()),
    );
    let config = json!({"vectors": {"size": 1, "distance": "Dot"}});
    client
        .put(&url)
        .json(&config)
        .send()
        .await?
        .error_for_status()?
        .bytes()
        .await?;
    let config = harness.get_node().get_config().clone();
    let mut sockets = Vec::new();
    for address in [
        config.http_address,
        config.grpc_address,
        config.peer_address,
    ] {
        for _ in 0..100 {
            sockets.push(TcpStream::connect(address).await?);
        }
    }
    // These writes need new WAL files.
    for id in 0..8 {
        let point = json!({"id": id, "vector": [1], "payload": {"text": "x".repeat(4 << 20)}});
        let request = client
            .put(format!("{url}/points"))
            .json(&json!({"points": [point]}));
        request.send().await?.error_for_status()?.bytes().await?;
    }
    harness
        .wait_for_log_text("reduces --max-connections to 36")
        .await?;
    drop(sockets);
    harness.cluster.wait_until_ready().await
}

#[tokio::test]
async fn node_serves_with_an_unwritable_log() -> Result<()> {
    for script in [
        r#"exec "$@" 2>/dev/full"#,
        // A pipe that is open for reading, full and never read.
        r#"cd ..; mkfifo log; exec 2<>log; dd if=/dev/zero of=log oflag=nonblock 2>&1; exec "$@""#,
    ] {
        let mut harness = Harness::start_with_script(script).await?;
        harness.create_products().await;
        harness.cluster.terminate_processes().await?;
    }
    Ok(())
}

#[tokio::test]
async fn sighup_reloads_a_valid_certificate_and_ends_no_process() -> Result<()> {
    let script =
        r#"[ -e cert.pem ] && set -- "$@" --tls-cert=cert.pem --tls-key=key.pem; exec "$@""#;
    let mut harness = Harness::start_with_script(script).await?;
    harness.send_signal(Signal::HUP)?;
    harness.wait_for_log_text("ignoring SIGHUP").await?;

    let config = harness.get_node().get_config().clone();
    let write_certificate = || {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        fs::write(config.data_directory.join("cert.pem"), identity.cert.pem())?;
        fs::write(
            config.data_directory.join("key.pem"),
            identity.signing_key.serialize_pem(),
        )?;
        anyhow::Ok(reqwest::Certificate::from_der(identity.cert.der())?)
    };
    let wait_for_handshake = async |certificate: &reqwest::Certificate| {
        let builder = reqwest::Client::builder().no_proxy();
        let client = builder.tls_certs_only([certificate.clone()]).build()?;
        let url = format!("https://{}/livez", config.http_address);
        let send_request = async || Ok(client.get(&url).send().await.is_ok());
        wait_until("a TLS handshake", TIMEOUT, POLL_INTERVAL, send_request).await
    };
    let first_certificate = write_certificate()?;
    harness.get_node().kill_process();
    harness.get_node().start_process()?;
    wait_for_handshake(&first_certificate).await?;

    let second_certificate = write_certificate()?;
    harness.send_signal(Signal::HUP)?;
    wait_for_handshake(&second_certificate).await?;

    // A renewed Kubernetes secret sends no signal.
    let second_certificate = write_certificate()?;
    wait_for_handshake(&second_certificate).await?;

    fs::write(config.data_directory.join("key.pem"), "")?;
    harness.send_signal(Signal::HUP)?;
    harness
        .wait_for_log_text("keeping the previous certificate")
        .await?;
    wait_for_handshake(&second_certificate).await
}
