//! Join calls between simulated nodes with equal, different and missing secrets.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use liveshard_peer_tls::TlsNetwork;
use liveshard_runtime::{Executor, Runtime};
use liveshard_simulator::{Simulation, run_simulation};
use liveshard_transport::{Rpc, RpcError, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

const SECRET: Option<&str> = Some("0123456789abcdef0123456789abcdef");
const OTHER_SECRET: Option<&str> = Some("0123456789abcdef0123456789abcdeg");

#[derive(Serialize, Deserialize)]
struct Echo(String);

impl Rpc for Echo {
    const NAME: &'static str = "test.echo";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = String;
}

async fn start_transport(simulation: &Simulation, name: &str, secret: Option<&str>) -> Transport {
    let mut runtime = simulation.add_node(name).get_runtime();
    if let Some(secret) = secret {
        let network = TlsNetwork::new(runtime.get_network().clone(), secret).unwrap();
        runtime = runtime.with_network(Arc::new(network));
    }
    let address = format!("{name}:1");
    let transport = Transport::start(runtime, &address).await.unwrap();
    transport.register_join_handler(async |Echo(text)| text);
    transport
}

#[test]
fn equal_secrets_connect_and_hide_the_content() {
    run_simulation(1, async |simulation| {
        let caller = start_transport(&simulation, "a", SECRET).await;
        let _callee = start_transport(&simulation, "b", SECRET).await;
        let relay = simulation.add_node("relay").get_runtime();
        let network = relay.get_network();
        let _silent_client = network.connect("b:1").await.unwrap();
        let mut listener = network.listen("relay:1").await.unwrap();
        let mut recorded = Vec::new();
        let run_relay = async {
            let (mut from_caller, mut to_caller) = listener.accept().await?.into_halves()?;
            let (mut from_callee, mut to_callee) = network.connect("b:1").await?.into_halves()?;
            let record_requests = async {
                while let byte_count @ 1.. = from_caller.read_buf(&mut recorded).await? {
                    let chunk = &recorded[recorded.len() - byte_count..];
                    to_callee.write_all(chunk).await?;
                }
                Ok(())
            };
            let copy_responses = tokio::io::copy(&mut from_callee, &mut to_caller);
            tokio::try_join!(record_requests, copy_responses)
        };
        // The text exceeds every buffer, so a missing flush would stall the call.
        let request = Echo("confidential".repeat(500_000));
        let (response, _) = tokio::join!(caller.call_address("relay:1", &request), run_relay);
        assert!(response.unwrap() == request.0);
        assert!(recorded.len() > request.0.len());
        assert!(!String::from_utf8_lossy(&recorded).contains("confidential"));
    });
}

#[test]
fn mismatched_secrets_are_named() {
    for (caller_secret, callee_secret, expected) in [
        (SECRET, OTHER_SECRET, "a different cluster secret"),
        (SECRET, None, "the other side has none"),
        (None, SECRET, "this node has none"),
    ] {
        run_simulation(1, async |simulation| {
            let caller = start_transport(&simulation, "a", caller_secret).await;
            let _callee = start_transport(&simulation, "b", callee_secret).await;
            let result = caller.call_address("b:1", &Echo(String::new())).await;
            assert!(
                matches!(&result, Err(RpcError::Protocol(message)) if message.contains(expected)),
                "expected {expected:?}, got {result:?}"
            );
        });
    }
}

#[test]
fn short_secret_is_refused_and_not_printed() {
    run_simulation(1, async |simulation| {
        let network = simulation.add_node("a").get_runtime().get_network().clone();
        let error = TlsNetwork::new(network, "hunter2").err().unwrap();
        let message = error.to_string();
        assert!(message.contains("minimum is 32") && !message.contains("hunter2"));
    });
}

#[test]
fn oldest_unfinished_handshakes_are_closed_before_their_timeout() {
    run_simulation(1, async |simulation| {
        let caller = start_transport(&simulation, "a", SECRET).await;
        let _callee = start_transport(&simulation, "b", SECRET).await;
        let runtime = simulation.add_node("silent").get_runtime();
        let connect = || runtime.get_network().connect("b:1");
        let mut oldest_connection = connect().await.unwrap();
        let _connections = try_join_all((0..1_100).map(|_| connect())).await.unwrap();
        let result = timeout(Duration::from_millis(500), oldest_connection.read_u8()).await;
        assert!(matches!(result, Ok(Err(_))), "{result:?}");
        assert!(
            caller
                .call_address("b:1", &Echo(String::new()))
                .await
                .is_ok()
        );
    });
}

#[tokio::test]
async fn tls_handshake_does_not_use_the_thread_of_heartbeats() {
    let directory = tempfile::tempdir().unwrap();
    let runtime = Runtime::from_host(directory.path()).unwrap();
    let network = TlsNetwork::new(runtime.get_network().clone(), SECRET.unwrap()).unwrap();
    let runtime = runtime.with_network(Arc::new(network));
    let (_release_sender, release) = std::sync::mpsc::channel::<()>();
    let _blocking_task = runtime.spawn_task_on(Executor::Control, async move { release.recv() });
    let handshake = async {
        let transport = Transport::start(runtime.clone(), "127.0.0.1:0").await?;
        runtime
            .get_network()
            .connect(transport.get_local_address())
            .await
    };
    timeout(Duration::from_secs(30), handshake)
        .await
        .unwrap()
        .unwrap();
}
