//! Measures the cost of TLS per frame on loopback TCP. One thread sends and receives, so each
//! figure is the sum of both sides. The fastest round is reported.
#![allow(clippy::disallowed_methods)]

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use liveshard_peer_tls::TlsNetwork;
use liveshard_runtime::{Network, Runtime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const ROUND_COUNT: usize = 100;

async fn measure_frame_time(network: &dyn Network, frame_bytes: usize) -> io::Result<Duration> {
    let mut listener = network.listen("127.0.0.1:0").await?;
    let address = listener.get_local_address();
    let accept = async {
        let mut connection = listener.accept().await?;
        connection.flush().await?;
        Ok(connection)
    };
    let (client, server) = tokio::try_join!(network.connect(&address), accept)?;
    let (mut client, mut server) = (client.into_halves()?, server.into_halves()?);
    let (frame, mut buffer) = (vec![1; frame_bytes], vec![0; frame_bytes]);
    let frame_count = ((4 << 20) / frame_bytes).min(200) as u32;
    let mut fastest = Duration::MAX;
    for _ in 0..ROUND_COUNT {
        let start_time = Instant::now();
        for _ in 0..frame_count {
            let send = async {
                client.1.write_all(&frame).await?;
                client.1.flush().await
            };
            tokio::try_join!(send, server.0.read_exact(&mut buffer))?;
        }
        fastest = fastest.min(start_time.elapsed() / frame_count);
    }
    Ok(fastest)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let tcp = Arc::clone(Runtime::from_host(directory.path())?.get_network());
    let tls = TlsNetwork::new(tcp.clone(), &"s".repeat(32))?;
    for frame_bytes in [128, 6 << 10, 1 << 20] {
        let tcp_time = measure_frame_time(&*tcp, frame_bytes).await?;
        let tls_time = measure_frame_time(&tls, frame_bytes).await?;
        println!("{frame_bytes} bytes: TCP {tcp_time:?}, TLS {tls_time:?}");
    }
    Ok(())
}
