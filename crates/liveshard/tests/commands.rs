//! Runs `liveshard dev` and small versions of the demo and the benchmark with real processes.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use clap::Parser;
use liveshard_bench::{RebuildOptions, RebuildReport, Report, measure_rebuild};
use liveshard_load_generator::demo::{DemoOptions, measure_node_kill};
use liveshard_testkit::{ChildProcess, LiveshardLauncher, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_liveshard");
const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns a ready `dev` process with two nodes, and the REST address of its second node.
/// `dev` exits if one of its ports is in use; the next base port is then tried.
fn start_dev_cluster(
    data_directory: &Path,
    first_base_port: u16,
    variables: &[(&str, &str)],
) -> (ChildProcess, String) {
    for base_port in (first_base_port..).step_by(20).take(20) {
        let (reader, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(BINARY_PATH);
        command.args([
            "dev",
            "--nodes=2",
            &format!("--base-port={base_port}"),
            "--data-dir",
        ]);
        command.envs(variables.iter().copied());
        command.arg(data_directory).stdout(writer);
        let process = ChildProcess::spawn_command(command, &[]).unwrap();
        let mut lines = BufReader::new(reader).lines();
        if lines.any(|line| line.unwrap().starts_with("The cluster is ready")) {
            return (process, format!("127.0.0.1:{}", base_port + 10));
        }
    }
    panic!("dev did not start on any of 20 base ports from {first_base_port}");
}

/// Returns whether `dev` exited successfully, once its nodes have released their ports.
async fn stop_dev_cluster(signal: Signal, first_base_port: u16) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let (mut process, address) = start_dev_cluster(directory.path(), first_base_port, &[]);
    assert!(
        TcpListener::bind(&address).is_err(),
        "no node listens on {address}"
    );
    kill_process(Pid::from_raw(process.get_pid() as i32).unwrap(), signal).unwrap();
    wait_until(
        "dev and its nodes to exit",
        TIMEOUT,
        POLL_INTERVAL,
        async || Ok(process.poll_exit_status()?.is_some() && TcpListener::bind(&address).is_ok()),
    )
    .await
    .unwrap();
    process.poll_exit_status().unwrap().unwrap().success()
}

#[tokio::test]
async fn dev_stops_its_nodes_on_sigterm() {
    assert!(stop_dev_cluster(Signal::TERM, 10_000).await);
}

#[tokio::test]
async fn nodes_do_not_outlive_a_killed_dev_process() {
    assert!(!stop_dev_cluster(Signal::KILL, 11_000).await);
}

#[test]
fn dev_ignores_the_membership_variables_of_another_node() {
    let directory = tempfile::tempdir().unwrap();
    let other_node = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = other_node.local_addr().unwrap().to_string();
    let config_path = directory.path().join("missing.toml");
    let variables = [
        ("LIVESHARD_ADVERTISE_ADDR", address.as_str()),
        ("LIVESHARD_CONFIG", config_path.to_str().unwrap()),
        ("LIVESHARD_JOIN", address.as_str()),
    ];
    let _process = start_dev_cluster(directory.path(), 10_500, &variables);
    other_node.set_nonblocking(true).unwrap();
    other_node.accept().unwrap_err();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn demo_scenario_has_no_failed_request_or_violation() {
    let arguments = "demo --nodes=4 --shards=4 --points=3000 --dimension=32 --queries=50 \
        --search-rate=40 --warmup=0s --steady-duration=1s --request-timeout=2m";
    let launcher = LiveshardLauncher {
        binary_path: BINARY_PATH.into(),
        extra_arguments: vec!["--rebuild-delay=2s".into()],
    };
    let options = DemoOptions::parse_from(arguments.split(' '));
    let report = measure_node_kill(launcher, &options).await.unwrap();
    assert!(report.check_success().is_ok(), "{report}");
}

async fn check_rebuild_scenario(fault_arguments: &[&str]) -> RebuildReport {
    let arguments = "rebuild --nodes=4 --shards=4 --points=3000 --dimension=32 --queries=50 \
        --search-rate=40 --warmup=0s --steady-duration=1s \
        --rebuild-timeout=3m --request-timeout=2m --binary";
    let arguments = arguments.split(' ').chain([BINARY_PATH]);
    let options = RebuildOptions::parse_from(arguments.chain(fault_arguments.iter().copied()));
    let report = measure_rebuild(&options).await.unwrap();
    assert!(report.check_success().is_ok(), "{report}");
    assert_eq!(report.get_failed_request_count(), 0, "{report}");
    report
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rebuild_scenario_has_no_failed_request_or_violation() {
    let report = check_rebuild_scenario(&["--rebuild-delay=2s", "--unmoved-points=500"]).await;
    let report = serde_json::to_value(report).unwrap();
    let request_count = &report["unmoved_collection"]["rebuild"]["searches"]["request_count"];
    assert!(request_count.as_u64() > Some(0), "{request_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restart_has_no_failed_request_or_violation() {
    check_rebuild_scenario(&["--fault=rolling-restart", "--rebuild-delay=1m"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "requires root, nft and the memory cgroup controller"]
async fn dropped_packets_under_a_memory_limit_cause_no_failed_request_or_violation() {
    check_rebuild_scenario(&[
        "--fault=drop-packets",
        "--rebuild-delay=2s",
        "--disk-mib-per-second=50",
        "--page-cache-mib=200",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn probed_and_alternating_drain_has_no_failed_request_or_violation() {
    check_rebuild_scenario(&["--fault=drain", "--probe-writes", "--alternate-transfers"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_is_compared_with_the_lowest_p99_of_three_windows() {
    let report =
        check_rebuild_scenario(&["--fault=restore-backup", "--recovered-duration=1s"]).await;
    let report = serde_json::to_value(report).unwrap();
    let get_number = |pointer: &str| {
        report
            .pointer(pointer)
            .and_then(Value::as_f64)
            .expect(pointer)
    };
    let get_p99_ms = |window: &str| get_number(&format!("{window}/searches/p99_ms"));
    let windows = ["/phases/before_backup", "/steady", "/phases/recovered"];
    let lowest_p99_ms = windows
        .map(get_p99_ms)
        .into_iter()
        .fold(f64::INFINITY, f64::min);
    assert_eq!(get_number("/baseline/search_p99_ms"), lowest_p99_ms);
    assert_eq!(
        get_number("/search_p99_ratio"),
        get_p99_ms("/rebuild") / lowest_p99_ms
    );
}

#[tokio::test]
async fn serve_refuses_an_advertised_address_that_no_peer_can_connect_to() {
    for address in [
        "127.0.0.1",
        "127.0.0.1:0",
        "0.0.0.0:6335",
        ":6335",
        "http://localhost:6335",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let (reader, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(BINARY_PATH);
        command.args(["serve", "--advertise-addr", address]);
        command.args(["http", "grpc", "peer"].map(|name| format!("--{name}-addr=127.0.0.1:0")));
        command
            .arg("--data-dir")
            .arg(directory.path())
            .stderr(writer);
        let mut process = ChildProcess::spawn_command(command, &[]).unwrap();
        let has_exited = async || Ok(process.poll_exit_status()?.is_some());
        wait_until("serve to exit", TIMEOUT, POLL_INTERVAL, has_exited)
            .await
            .unwrap();
        let message = std::io::read_to_string(reader).unwrap();
        assert!(
            message.contains("expected HOST:PORT"),
            "{address}: {message}"
        );
    }
}

#[test]
fn dev_and_operator_commands_need_no_system_certificates() {
    let directory = tempfile::tempdir().unwrap();
    let store = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", store.local_addr().unwrap());
    let variables = [
        ("SSL_CERT_FILE", "/dev/null"),
        ("SSL_CERT_DIR", ""),
        ("LIVESHARD_BACKUP_STORE", "s3://bucket"),
        ("AWS_ENDPOINT", &endpoint),
        ("AWS_ACCESS_KEY_ID", "dummy"),
        ("AWS_SECRET_ACCESS_KEY", "dummy"),
    ];
    let (_process, address) = start_dev_cluster(directory.path(), 12_500, &variables);
    let mut command = Command::new(BINARY_PATH);
    command.args(["nodes", &format!("--url=http://{address}")]);
    let output = command.envs(variables).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn only_the_rack_variable_can_contain_a_comment() {
    // The address is validated after the rack name.
    let read_error = |command: &mut Command| {
        let directory = tempfile::tempdir().unwrap();
        command.arg("--data-dir").arg(directory.path());
        let output = command.arg("--advertise-addr=:1").output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    let message = read_error(Command::new(BINARY_PATH).args(["serve", "--rack=Rack #1"]));
    assert!(message.contains("expected HOST:PORT"), "{message}");
    let message = read_error(
        Command::new(BINARY_PATH)
            .arg("serve")
            .env("LIVESHARD_RACK", "a # b"),
    );
    assert!(message.contains("contains a comment"), "{message}");
}
