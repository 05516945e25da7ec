//! Keeps a bulk connection from filling the network's queues, which requests share with it.
//!
//! TCP's congestion control fills the queue of the slowest link. The send buffer bounds the
//! unacknowledged bytes, so a buffer of a few milliseconds of throughput bounds that queue.

use std::{
    io,
    os::fd::AsRawFd,
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use rustix::net::sockopt::{set_socket_send_buffer_size, socket_send_buffer_size};
use tokio::{
    io::AsyncWrite,
    net::{TcpStream, tcp::OwnedWriteHalf},
};

const RESIZE_INTERVAL: Duration = Duration::from_millis(100);
/// The kernel doubles the requested size, which also lets the throughput grow.
const QUEUE_DELAY: Duration = Duration::from_millis(2);
/// Doubled, it holds three segments of 64 KiB. With fewer, delayed acknowledgements stall the sender.
const MIN_BUFFER_BYTES: usize = 96 << 10;
/// Since Linux 5.15. The value 0 restores the kernel's own sizing of buffers.
const SO_BUF_LOCK: libc::c_int = 72;
/// The position of `tcpi_min_rtt` in the kernel's `tcp_info`, which `libc` declares only in part.
const MIN_RTT_WORD_INDEX: usize = 37;

pub(super) struct ShortQueueWriter {
    socket: OwnedWriteHalf,
    resize_time: Instant,
    /// Since `resize_time`.
    written_bytes: usize,
}

impl ShortQueueWriter {
    pub fn new(socket: OwnedWriteHalf) -> io::Result<Self> {
        resize_send_buffer(socket.as_ref(), 0.0)?;
        Ok(Self {
            socket,
            resize_time: Instant::now(),
            written_bytes: 0,
        })
    }
}

impl AsyncWrite for ShortQueueWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let elapsed = self.resize_time.elapsed();
        if elapsed >= RESIZE_INTERVAL {
            resize_send_buffer(
                self.socket.as_ref(),
                self.written_bytes as f64 / elapsed.as_secs_f64(),
            )?;
            self.resize_time += elapsed;
            self.written_bytes = 0;
        }
        let byte_count = ready!(Pin::new(&mut self.socket).poll_write(context, bytes))?;
        self.written_bytes += byte_count;
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

fn resize_send_buffer(socket: &TcpStream, bytes_per_second: f64) -> io::Result<()> {
    let round_trip_time = read_min_round_trip_time(socket)?;
    let to_bytes = |duration: Duration| (bytes_per_second * duration.as_secs_f64()) as usize;
    set_socket_send_buffer_size(
        socket,
        MIN_BUFFER_BYTES.max(to_bytes(round_trip_time + QUEUE_DELAY)),
    )?;
    // On a long path, the cap of `net.core.wmem_max` would limit the throughput.
    if socket_send_buffer_size(socket)? < 2 * to_bytes(round_trip_time) {
        let flags: libc::c_int = 0;
        // SAFETY: the kernel reads one integer. An older kernel refuses the option and keeps the cap.
        unsafe {
            libc::setsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                SO_BUF_LOCK,
                (&raw const flags).cast(),
                size_of_val(&flags) as libc::socklen_t,
            )
        };
    }
    Ok(())
}

fn read_min_round_trip_time(socket: &TcpStream) -> io::Result<Duration> {
    let mut words = [0u32; MIN_RTT_WORD_INDEX + 1];
    let mut length = size_of_val(&words) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `words`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            words.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    match (result, words[MIN_RTT_WORD_INDEX]) {
        // No round trip has been measured yet.
        (0, u32::MAX) => Ok(Duration::ZERO),
        (0, microseconds) => Ok(Duration::from_micros(microseconds.into())),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[tokio::test]
    async fn buffer_follows_the_throughput_and_all_bytes_arrive() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut receiver = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (_, socket) = listener.accept().await.unwrap().0.into_split();
        let mut writer = ShortQueueWriter::new(socket).unwrap();
        let get_buffer_bytes =
            |writer: &ShortQueueWriter| socket_send_buffer_size(writer.socket.as_ref()).unwrap();
        resize_send_buffer(writer.socket.as_ref(), 100e6).unwrap();
        assert!(get_buffer_bytes(&writer) >= 400_000);

        writer.resize_time -= RESIZE_INTERVAL;
        writer.write_all(&[7]).await.unwrap();
        assert_eq!(get_buffer_bytes(&writer), 2 * MIN_BUFFER_BYTES);

        let (sent, mut received) = (vec![7; 4 << 20], Vec::new());
        let send_rest = async move { writer.write_all(&sent[1..]).await };
        tokio::try_join!(send_rest, receiver.read_to_end(&mut received)).unwrap();
        assert!(received == vec![7; 4 << 20]);
    }
}
