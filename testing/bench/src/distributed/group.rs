//! The exchange of results between the clients of one benchmark, and their common time base.
//!
//! All clients run the same steps. Client 0 relays their values, and its clock is the reference.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use liveshard_load_generator::admin::POLL_INTERVAL;
use liveshard_load_generator::partition::Partition;
use liveshard_testkit::wait_until;
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const CLOCK_SAMPLE_COUNT: usize = 32;

pub struct ClientGroup {
    partition: Partition,
    /// For client 0, one per other client in index order. For the others, one to client 0.
    streams: Vec<TcpStream>,
    /// The local time of client 0's epoch.
    pub epoch: Instant,
    /// A bound on the error of `epoch` at every `measure_clock_error` so far.
    clock_error: Duration,
}

impl ClientGroup {
    pub async fn connect_clients(partition: Partition, address: &str) -> Result<Self> {
        let mut streams = Vec::new();
        if partition.index == 0 {
            let listener = TcpListener::bind(address)
                .await
                .with_context(|| format!("cannot listen on --group-address {address}"))?;
            for _ in 1..partition.count {
                let mut stream = listener.accept().await?.0;
                streams.push((stream.read_u64().await?, stream));
            }
            streams.sort_by_key(|(index, _)| *index);
            ensure!(
                streams.iter().map(|entry| entry.0).eq(1..partition.count),
                "each client needs a distinct --client-index below {}",
                partition.count
            );
        } else {
            wait_until("client 0", CONNECT_TIMEOUT, POLL_INTERVAL, async || {
                let Ok(mut stream) = TcpStream::connect(address).await else {
                    return Ok(false);
                };
                stream.write_u64(partition.index).await?;
                streams.push((0, stream));
                Ok(true)
            })
            .await?;
        }
        let mut group = Self {
            partition,
            streams: streams.into_iter().map(|(_, stream)| stream).collect(),
            epoch: Instant::now(),
            clock_error: Duration::ZERO,
        };
        for stream in &group.streams {
            stream.set_nodelay(true)?;
        }
        (group.epoch, group.clock_error) = group.estimate_epoch().await?;
        Ok(group)
    }

    /// Returns a bound on the difference between any two clients' times since they connected,
    /// provided that their clocks drift at constant rates.
    pub async fn measure_clock_error(&mut self) -> Result<Duration> {
        let (epoch, error) = self.estimate_epoch().await?;
        let drift = epoch.max(self.epoch) - epoch.min(self.epoch);
        self.clock_error = self.clock_error.max(drift + error);
        let errors = self.exchange_values(self.clock_error).await?;
        Ok(2 * errors.into_iter().max().unwrap_or_default())
    }

    /// Returns the estimate from the shortest round trip to client 0, and half of that round trip.
    async fn estimate_epoch(&mut self) -> Result<(Instant, Duration)> {
        let mut estimates = Vec::new();
        for stream in &mut self.streams {
            for _ in 0..CLOCK_SAMPLE_COUNT {
                if self.partition.index == 0 {
                    stream.read_u8().await?;
                    let elapsed_ns = self.epoch.elapsed().as_nanos() as u64;
                    stream.write_u64(elapsed_ns).await?;
                } else {
                    let sent_at = Instant::now();
                    stream.write_u8(0).await?;
                    let elapsed = Duration::from_nanos(stream.read_u64().await?);
                    let error = sent_at.elapsed() / 2;
                    estimates.push((sent_at + error - elapsed, error));
                }
            }
        }
        let best = estimates.into_iter().min_by_key(|(_, error)| *error);
        Ok(best.unwrap_or((self.epoch, Duration::ZERO)))
    }

    /// Returns every client's `value` in index order on client 0, and nothing on the others.
    pub async fn gather_values<T: Serialize + DeserializeOwned>(
        &mut self,
        value: T,
    ) -> Result<Vec<T>> {
        if self.partition.index > 0 {
            write_frame(&mut self.streams[0], &postcard::to_stdvec(&value)?).await?;
            return Ok(Vec::new());
        }
        let others = futures::future::try_join_all(self.streams.iter_mut().map(read_value)).await?;
        Ok(std::iter::once(value).chain(others).collect())
    }

    /// Waits for all clients, and returns their values in index order.
    pub async fn exchange_values<T: Serialize + DeserializeOwned>(
        &mut self,
        value: T,
    ) -> Result<Vec<T>> {
        let values = self.gather_values(value).await?;
        if self.partition.index > 0 {
            return read_value(&mut self.streams[0]).await;
        }
        let frame = postcard::to_stdvec(&values)?;
        let writes = self
            .streams
            .iter_mut()
            .map(|stream| write_frame(stream, &frame));
        futures::future::try_join_all(writes).await?;
        Ok(values)
    }
}

async fn write_frame(stream: &mut TcpStream, frame: &[u8]) -> Result<()> {
    stream.write_u64(frame.len() as u64).await?;
    Ok(stream.write_all(frame).await?)
}

async fn read_value<T: DeserializeOwned>(stream: &mut TcpStream) -> Result<T> {
    let byte_count = stream
        .read_u64()
        .await
        .context("another client has stopped")?;
    let mut frame = Vec::new();
    stream.take(byte_count).read_to_end(&mut frame).await?;
    Ok(postcard::from_bytes(&frame)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn clients_exchange_values_and_agree_on_the_epoch_within_the_stated_error() {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let clients = (0..3).map(async |index| {
            let partition = Partition { index, count: 3 };
            let mut group = ClientGroup::connect_clients(partition, &address)
                .await
                .unwrap();
            assert_eq!(group.exchange_values(index).await.unwrap(), [0, 1, 2]);
            (group.epoch, group.measure_clock_error().await.unwrap())
        });
        let mut results = futures::future::join_all(clients).await;
        results.sort();
        assert!(results[2].0 - results[0].0 <= results[0].1);
    }
}
