//! The sending half of a connection.
//!
//! Waking a thread costs more than writing a small frame, so a sender writes to an idle socket
//! itself. Only the other frames pass through the connection's task. See `journal/wakeups.md`.

use std::{
    io,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::FutureExt;
use liveshard_runtime::{BulkIo, Executor, WriteHalf};
use tokio::{
    io::{AsyncWriteExt, BufWriter},
    sync::{Mutex, mpsc},
};

use crate::TrafficClass;

/// A send queue that holds this much refuses further frames.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// A frame, or the error of a direct write. An empty frame requests only a flush.
type QueueItem = io::Result<Vec<u8>>;

struct Shared {
    class: TrafficClass,
    queued_byte_count: AtomicUsize,
    /// Owned by [`FrameWriter::write_frames`], so it closes when the connection's task ends.
    socket: OnceLock<Weak<Mutex<BufWriter<WriteHalf>>>>,
}

pub(crate) fn create_send_queue(class: TrafficClass) -> (FrameSender, FrameWriter) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let shared = Arc::new(Shared {
        class,
        queued_byte_count: AtomicUsize::new(0),
        socket: OnceLock::new(),
    });
    let writer = FrameWriter {
        receiver,
        shared: shared.clone(),
    };
    (FrameSender { sender, shared }, writer)
}

#[derive(Clone)]
pub(crate) struct FrameSender {
    sender: mpsc::UnboundedSender<QueueItem>,
    shared: Arc<Shared>,
}

impl FrameSender {
    pub(crate) fn is_full(&self) -> bool {
        self.shared.queued_byte_count.load(Relaxed) >= MAX_QUEUED_BYTES
    }

    /// Accepts `frame` even if the queue is full: callers check `is_full` before they admit work.
    pub(crate) fn send_frame(&self, frame: Vec<u8>) {
        if !self.try_write_frame(&frame) {
            self.queue_frame(frame);
        }
    }

    /// Like `send_frame`, but leaves the system call to the connection's task.
    pub(crate) fn queue_frame(&self, frame: Vec<u8>) {
        (self.shared.queued_byte_count).fetch_add(frame.len(), Relaxed);
        // The receiver is gone only if the connection has closed, which its owner handles.
        let _ = self.sender.send(Ok(frame));
    }

    /// Returns whether the socket or its buffer has taken `frame`. Never blocks.
    fn try_write_frame(&self, frame: &[u8]) -> bool {
        let class = self.shared.class;
        // The sockets of the other executors must be written at those executors' priorities.
        if class.get_executor() == Executor::Foreground
            && frame.len() < class.get_buffer_bytes()
            && let Some(socket) = self.shared.socket.get().and_then(Weak::upgrade)
            && let Ok(mut socket) = socket.try_lock()
            && socket.buffer().is_empty()
            && self.shared.queued_byte_count.load(Relaxed) == 0
        {
            let buffering = socket.write_all(frame).now_or_never();
            assert!(
                matches!(buffering, Some(Ok(()))),
                "the frame fits in the buffer"
            );
            match socket.flush().now_or_never() {
                Some(Ok(())) => {}
                Some(Err(error)) => drop(self.sender.send(Err(error))),
                None => self.queue_frame(Vec::new()),
            }
            return true;
        }
        false
    }
}

pub(crate) struct FrameWriter {
    receiver: mpsc::UnboundedReceiver<QueueItem>,
    shared: Arc<Shared>,
}

impl FrameWriter {
    /// Writes frames until the socket fails. Frames that are queued together share a system call.
    /// With a `pacer`, frames are written in pieces under its transfer limit.
    pub(crate) async fn write_frames(
        mut self,
        write_half: WriteHalf,
        pacer: Option<&BulkIo>,
    ) -> io::Result<()> {
        let shared = &self.shared;
        let socket = BufWriter::with_capacity(shared.class.get_buffer_bytes(), write_half);
        let socket = Arc::new(Mutex::new(socket));
        shared.socket.get_or_init(|| Arc::downgrade(&socket));
        while let Some(frame) = self.receiver.recv().await {
            let (frame, mut socket) = (frame?, socket.lock().await);
            if let Some(pacer) = pacer {
                for piece in frame.chunks(shared.class.get_buffer_bytes()) {
                    pacer.pace_socket_write(piece.len()).await;
                    socket.write_all(piece).await?;
                }
            } else {
                socket.write_all(&frame).await?;
            }
            shared.queued_byte_count.fetch_sub(frame.len(), Relaxed);
            if self.receiver.is_empty() {
                socket.flush().await?;
            }
        }
        Ok(())
    }
}
