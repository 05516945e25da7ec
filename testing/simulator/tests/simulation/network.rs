use std::{io::ErrorKind, time::Duration};

use liveshard_runtime::Connection;
use liveshard_simulator::{SimulatedNode, Simulation, run_simulation};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

const TIMEOUT: Duration = Duration::from_secs(10);

pub async fn start_echo_server(node: &SimulatedNode) {
    let runtime = node.get_runtime();
    let mut listener = runtime.get_network().listen("server:1").await.unwrap();
    let accept_connections = async move {
        loop {
            let (mut reader, mut writer) = listener.accept().await.unwrap().into_halves().unwrap();
            runtime
                .spawn_task(async move { tokio::io::copy(&mut reader, &mut writer).await })
                .detach();
        }
    };
    node.get_runtime().spawn_task(accept_connections).detach();
}

async fn connect_client(client: &SimulatedNode) -> Result<Box<dyn Connection>, ErrorKind> {
    client
        .get_runtime()
        .get_network()
        .connect("server:1")
        .await
        .map_err(|error| error.kind())
}

async fn create_pair(
    simulation: &Simulation,
) -> (SimulatedNode, SimulatedNode, Box<dyn Connection>) {
    let (client, server) = (simulation.add_node("client"), simulation.add_node("server"));
    start_echo_server(&server).await;
    let connection = connect_client(&client).await.unwrap();
    (client, server, connection)
}

#[test]
fn stream_larger_than_the_window_arrives_in_order() {
    run_simulation(0, async |simulation| {
        let (_, _, connection) = create_pair(&simulation).await;
        let (mut reader, mut writer) = connection.into_halves().unwrap();
        let expected: Vec<u8> = (0..500_000u32).flat_map(u32::to_le_bytes).collect();
        let send_chunks = async {
            for chunk in expected.chunks(7001) {
                writer.write_all(chunk).await?;
            }
            writer.shutdown().await
        };
        let mut actual = Vec::new();
        tokio::try_join!(send_chunks, reader.read_to_end(&mut actual)).unwrap();
        assert!(actual == expected);
    });
}

#[test]
fn one_way_partition_is_silent_until_healed() {
    run_simulation(0, async |simulation| {
        let (client, server, mut connection) = create_pair(&simulation).await;
        let network = simulation.get_network();
        network.block_link(&server, &client);
        connection.write_u8(7).await.unwrap();
        assert!(timeout(TIMEOUT, connection.read_u8()).await.is_err());
        assert_eq!(
            network.get_sent_bytes(),
            2,
            "the server received the byte and echoed it"
        );
        assert!(timeout(TIMEOUT, connect_client(&client)).await.is_err());
        network.heal_partitions();
        assert_eq!(connection.read_u8().await.unwrap(), 7);
    });
}

#[test]
fn killed_process_closes_and_refuses_connections() {
    run_simulation(0, async |simulation| {
        let (client, server, mut connection) = create_pair(&simulation).await;
        server.kill_process();
        assert_eq!(
            connection.read_u8().await.unwrap_err().kind(),
            ErrorKind::UnexpectedEof
        );
        assert_eq!(
            connect_client(&client).await.err(),
            Some(ErrorKind::ConnectionRefused)
        );
    });
}

#[test]
fn unpowered_host_is_silent_until_restarted() {
    run_simulation(0, async |simulation| {
        let (client, server, mut connection) = create_pair(&simulation).await;
        server.cut_power();
        connection.write_u8(7).await.unwrap();
        assert!(timeout(TIMEOUT, connection.read_u8()).await.is_err());
        assert!(timeout(TIMEOUT, connect_client(&client)).await.is_err());
        server.restart_process();
        start_echo_server(&server).await;
        assert!(connection.read_u8().await.is_err());
        assert!(connect_client(&client).await.is_ok());
    });
}

#[test]
fn reset_discards_data_in_flight() {
    run_simulation(0, async |simulation| {
        let (client, server, mut connection) = create_pair(&simulation).await;
        connection.write_u8(7).await.unwrap();
        simulation.get_network().reset_connections(&client, &server);
        assert_eq!(
            connection.read_u8().await.unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
    });
}
