//! The sending half of a connection.
//!
//! Waking a thread costs more than writing a small frame, so a sender writes to an idle socket
//! itself. Only the other frames pass through the connection's task. See `journal/decisions/wakeups.md`.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use liveshard_runtime::{Executor, MemoryAccount, MemoryCharge, MemoryConsumer, WriteHalf};
use tokio::{
    io::{AsyncWriteExt, BufWriter},
    sync::{Mutex, mpsc},
    time::sleep,
};

use crate::{
    TrafficClass,
    streams::{Backlog, CONGESTED_QUEUE_BYTES, FRAGMENT_BYTES, StreamId, StreamQueues},
};

/// A send queue that holds this much refuses further frames.
const MAX_QUEUED_BYTES: usize = 256 << 20;
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(5);
const CONSUMER: MemoryConsumer = MemoryConsumer::SendQueues;

/// A frame with its stream, or the error of a direct write. An empty frame requests only a flush.
type QueueItem = io::Result<(Option<StreamId>, QueuedFrame)>;

struct QueuedFrame {
    content: Vec<u8>,
    _memory: MemoryCharge,
}

impl AsRef<[u8]> for QueuedFrame {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

struct Shared {
    account: Arc<MemoryAccount>,
    class: TrafficClass,
    queued_byte_count: AtomicUsize,
    /// The number of unsent frames of each stream of messages that has any.
    message_counts: parking_lot::Mutex<BTreeMap<u64, usize>>,
    /// Owned by [`FrameWriter::write_frames`], so it closes when the connection's task ends.
    socket: OnceLock<Weak<Mutex<BufWriter<WriteHalf>>>>,
}

impl Shared {
    fn add_to_message_count(&self, stream_id: Option<StreamId>, difference: isize) {
        if let Some(StreamId::Messages(id)) = stream_id {
            let mut counts = self.message_counts.lock();
            let count = counts
                .remove(&id)
                .unwrap_or(0)
                .strict_add_signed(difference);
            counts.extend((count > 0).then_some((id, count)));
        }
    }
}

pub(crate) fn create_send_queue(
    account: &Arc<MemoryAccount>,
    class: TrafficClass,
) -> (FrameSender, FrameWriter) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let shared = Arc::new(Shared {
        account: account.clone(),
        class,
        queued_byte_count: AtomicUsize::new(0),
        message_counts: Default::default(),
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
        self.get_queued_bytes() >= MAX_QUEUED_BYTES
    }

    /// Whether all queues of the node exceed their memory, and this one has a part in that. Its
    /// producers must then wait. Heartbeats never do.
    pub(crate) fn is_congested(&self) -> bool {
        let account = &self.shared.account;
        self.get_queued_bytes() > CONGESTED_QUEUE_BYTES
            && self.shared.class != TrafficClass::Control
            && account.get_consumer_bytes(CONSUMER) > account.get_consumer_limit_bytes(CONSUMER)
    }

    /// Also returns once the connection has closed.
    pub(crate) async fn wait_for_capacity(&self) {
        while self.is_congested() && !self.sender.is_closed() {
            // Boxed, so that this rare path does not enlarge the future of every call.
            Box::pin(sleep(CONGESTION_POLL_INTERVAL)).await;
        }
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.shared.queued_byte_count.load(Relaxed)
    }

    pub(crate) fn get_backlog(&self) -> Backlog {
        Backlog {
            stream_ids: self.shared.message_counts.lock().keys().copied().collect(),
            byte_count: self.get_queued_bytes(),
        }
    }

    /// Accepts `frame` even if the queue is full: callers check `is_full` before they admit work.
    pub(crate) fn send_frame(&self, frame: Vec<u8>) {
        if !self.try_write_frame(&frame) {
            self.queue_frame(frame);
        }
    }

    /// Like `send_frame`, but leaves the system call to the connection's task.
    pub(crate) fn queue_frame(&self, frame: Vec<u8>) {
        self.queue_in_stream(None, frame);
    }

    pub(crate) fn queue_in_stream(&self, stream_id: Option<StreamId>, frame: Vec<u8>) {
        self.shared.add_to_message_count(stream_id, 1);
        (self.shared.queued_byte_count).fetch_add(frame.len(), Relaxed);
        let frame = QueuedFrame {
            _memory: (self.shared.account).charge_consumer(CONSUMER, frame.capacity() as u64),
            content: frame,
        };
        // The receiver is gone only if the connection has closed, which its owner handles.
        let _ = self.sender.send(Ok((stream_id, frame)));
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
            // Only the rest is copied to the buffer.
            let written_bytes = match socket.get_mut().write(frame).now_or_never() {
                Some(Ok(byte_count)) => byte_count,
                Some(Err(error)) => {
                    drop(self.sender.send(Err(error)));
                    return true;
                }
                None => 0,
            };
            let buffering = socket.write_all(&frame[written_bytes..]).now_or_never();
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
    pub(crate) async fn write_frames(mut self, write_half: WriteHalf) -> io::Result<()> {
        let shared = &self.shared;
        let socket = BufWriter::with_capacity(shared.class.get_buffer_bytes(), write_half);
        let socket = Arc::new(Mutex::new(socket));
        shared.socket.get_or_init(|| Arc::downgrade(&socket));
        // Fragments and other frames share a saturated link equally.
        let (mut streams, mut bytes_since_fragment) = (StreamQueues::default(), 0);
        loop {
            let (frame, queued_bytes, _memory) = if (self.receiver.is_empty()
                || bytes_since_fragment >= FRAGMENT_BYTES)
                && let Some(fragment) = streams.pop_fragment()
            {
                bytes_since_fragment = 0;
                shared.add_to_message_count(fragment.completed_stream_id, -1);
                (fragment.frame, fragment.queued_bytes, None)
            } else {
                match self.receiver.recv().await.transpose()? {
                    Some((None, QueuedFrame { content, _memory })) => {
                        let byte_count = content.len();
                        bytes_since_fragment += byte_count;
                        (content, byte_count, Some(_memory))
                    }
                    Some((Some(stream_id), frame)) => {
                        streams.push_frame(stream_id, Bytes::from_owner(frame));
                        continue;
                    }
                    None => return Ok(()),
                }
            };
            let mut socket = socket.lock().await;
            socket.write_all(&frame).await?;
            shared.queued_byte_count.fetch_sub(queued_bytes, Relaxed);
            if self.receiver.is_empty() && streams.is_empty() {
                socket.flush().await?;
            }
        }
    }
}
