//! One direction of a simulated connection.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep},
};

use super::{Greeting, Link, Shared};

/// A writer blocks when this much data is unread.
const WINDOW_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Pipe {
    /// Unread segments with their arrival times. They are delivered in order.
    segments: VecDeque<(Instant, Bytes)>,
    unread_bytes: usize,
    is_writer_closed: bool,
    is_reader_closed: bool,
    is_reset: bool,
    reader_waker: Option<Waker>,
    writer_waker: Option<Waker>,
}

impl Pipe {
    pub fn wake_tasks(&mut self) {
        wake_task(&mut self.reader_waker);
        wake_task(&mut self.writer_waker);
    }

    pub fn discard_data(&mut self) {
        self.segments.clear();
        self.unread_bytes = 0;
    }

    pub fn close_writer(&mut self) {
        self.is_writer_closed = true;
        self.wake_tasks();
    }

    pub fn close_reader(&mut self) {
        self.is_reader_closed = true;
        self.wake_tasks();
    }

    pub fn reset_stream(&mut self) {
        self.is_reset = true;
        self.wake_tasks();
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

pub(super) fn create_pipe(
    network: &Arc<Shared>,
    link: Link,
    greeting: &Greeting,
) -> (PipeWriter, PipeReader) {
    let pipe = Arc::<Mutex<Pipe>>::default();
    network
        .state
        .lock()
        .pipes
        .push((link, Arc::downgrade(&pipe)));
    let writer = PipeWriter {
        network: network.clone(),
        link,
        greeting: greeting.clone(),
        pipe: pipe.clone(),
    };
    let arrival_timer = Box::pin(tokio::time::sleep_until(Instant::now()));
    (
        writer,
        PipeReader {
            network: network.clone(),
            link,
            greeting: greeting.clone(),
            pipe,
            arrival_timer,
        },
    )
}

pub(super) struct PipeReader {
    network: Arc<Shared>,
    link: Link,
    greeting: Greeting,
    pipe: Arc<Mutex<Pipe>>,
    arrival_timer: Pin<Box<Sleep>>,
}

impl AsyncRead for PipeReader {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let reader = self.get_mut();
        let is_link_open = {
            let state = reader.network.state.lock();
            state.is_link_open(reader.link) && !state.is_stalled(reader.link, &reader.greeting)
        };
        let pipe = &mut *reader.pipe.lock();
        if pipe.is_reset || pipe.is_reader_closed {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        pipe.reader_waker = Some(context.waker().clone());
        if !is_link_open || (pipe.segments.is_empty() && !pipe.is_writer_closed) {
            return Poll::Pending;
        }
        let now = Instant::now();
        if let Some(&(arrival_time, _)) = pipe.segments.front()
            && arrival_time > now
        {
            reader.arrival_timer.as_mut().reset(arrival_time);
            ready!(reader.arrival_timer.as_mut().poll(context));
            unreachable!("the timer expired before its deadline");
        }
        pipe.reader_waker = None;
        while let Some((arrival_time, data)) = pipe.segments.front_mut()
            && *arrival_time <= now
            && buffer.remaining() > 0
        {
            let byte_count = data.len().min(buffer.remaining());
            buffer.put_slice(&data[..byte_count]);
            data.advance(byte_count);
            pipe.unread_bytes -= byte_count;
            if data.is_empty() {
                pipe.segments.pop_front();
            }
        }
        wake_task(&mut pipe.writer_waker);
        Poll::Ready(Ok(()))
    }
}

impl Drop for PipeReader {
    fn drop(&mut self) {
        self.pipe.lock().close_reader();
    }
}

pub(super) struct PipeWriter {
    network: Arc<Shared>,
    link: Link,
    greeting: Greeting,
    pipe: Arc<Mutex<Pipe>>,
}

impl AsyncWrite for PipeWriter {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.network.state.lock();
        let mut pipe = self.pipe.lock();
        // The writer learns of a closed reader only through a round trip.
        let is_rejected = pipe.is_reader_closed
            && state.is_link_open(self.link)
            && state.is_link_open(self.link.to_reverse());
        if pipe.is_reset || pipe.is_writer_closed || is_rejected {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if data.is_empty() {
            return Poll::Ready(Ok(0));
        }
        let greeting = self.greeting.get_or_init(|| Bytes::copy_from_slice(data));
        let byte_count = data.len().min(WINDOW_BYTES - pipe.unread_bytes);
        if byte_count == 0 {
            pipe.writer_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let environment = &self.network.environment;
        environment.record_event((self.link, byte_count));
        state.sent_bytes += byte_count as u64;
        state.write_count += 1;
        if pipe.segments.is_empty() {
            wake_task(&mut pipe.reader_waker);
        }
        let arrival_time = state.reserve_bandwidth(self.link, byte_count)
            + (state.compute_write_delay)([self.link.source, self.link.target], greeting)
            + state.generate_latency(self.link, environment);
        pipe.segments
            .push_back((arrival_time, Bytes::copy_from_slice(&data[..byte_count])));
        pipe.unread_bytes += byte_count;
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.pipe.lock().close_writer();
        Poll::Ready(Ok(()))
    }
}

impl Drop for PipeWriter {
    fn drop(&mut self) {
        self.pipe.lock().close_writer();
    }
}
