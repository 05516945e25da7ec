//! The wire format and the send queue of a connection.
//!
//! A frame is a big-endian `u32` length, then a [`Header`] and a body, both in postcard.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use liveshard_runtime::{ReadHalf, WriteHalf};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncWriteExt, BufWriter},
    sync::mpsc,
};
use tokio_util::codec::{Decoder, FramedRead};

use crate::{MAX_FRAME_BYTES, RpcError, TrafficClass};

/// A send queue that holds this much refuses further frames.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// A length prefix alone allocates at most this much; the rest follows as the frame arrives.
const MAX_RESERVED_BYTES: usize = 16 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Header {
    Message {
        method_id: u32,
    },
    Request {
        method_id: u32,
        call_id: u64,
    },
    Response {
        call_id: u64,
        status: Result<(), RpcError>,
    },
    /// The caller no longer waits for the response.
    Cancel {
        call_id: u64,
    },
}

/// Serializes `content` behind its length.
pub(crate) fn encode_frame(content: &impl Serialize) -> Result<Vec<u8>, RpcError> {
    let byte_count = postcard::serialize_with_flavor(content, Size::default())?;
    if byte_count > MAX_FRAME_BYTES {
        return Err(RpcError::TooLarge { byte_count });
    }
    let mut frame = Vec::with_capacity(size_of::<u32>() + byte_count);
    frame.extend((byte_count as u32).to_be_bytes());
    Ok(postcard::to_io(content, frame)?)
}

pub(crate) fn encode_response(call_id: u64, response: &impl Serialize) -> Vec<u8> {
    encode_frame(&(
        Header::Response {
            call_id,
            status: Ok(()),
        },
        response,
    ))
    .unwrap_or_else(|error| encode_error_response(call_id, error))
}

pub(crate) fn encode_error_response(call_id: u64, error: RpcError) -> Vec<u8> {
    encode_frame(&Header::Response {
        call_id,
        status: Err(error),
    })
    .expect("a header is serializable")
}

/// Splits the content of a frame into its header and its body.
pub(crate) fn split_frame(content: &Bytes) -> Result<(Header, Bytes), RpcError> {
    let (header, body) = postcard::take_from_bytes(content)?;
    Ok((header, content.slice_ref(body)))
}

pub(crate) fn decode_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, RpcError> {
    Ok(postcard::from_bytes(body)?)
}

pub(crate) fn decode_response<T: DeserializeOwned>(
    (header, body): (Header, Bytes),
) -> Result<T, RpcError> {
    match header {
        Header::Response { status, .. } => status.and_then(|()| decode_body(&body)),
        _ => Err(RpcError::Protocol(format!(
            "expected a response, received {header:?}"
        ))),
    }
}

impl From<postcard::Error> for RpcError {
    fn from(error: postcard::Error) -> Self {
        Self::Protocol(format!("invalid peer message: {error}"))
    }
}

struct FrameDecoder;

impl Decoder for FrameDecoder {
    type Item = BytesMut;
    type Error = io::Error;

    fn decode(&mut self, buffer: &mut BytesMut) -> io::Result<Option<BytesMut>> {
        let Some((prefix, content)) = buffer.split_first_chunk() else {
            return Ok(None);
        };
        let byte_count = u32::from_be_bytes(*prefix) as usize;
        if byte_count > MAX_FRAME_BYTES {
            return Err(io::Error::other(RpcError::TooLarge { byte_count }));
        }
        if content.len() < byte_count {
            buffer.reserve((byte_count - content.len()).min(MAX_RESERVED_BYTES));
            return Ok(None);
        }
        buffer.advance(size_of::<u32>());
        Ok(Some(buffer.split_to(byte_count)))
    }
}

pub(crate) struct FrameReader(FramedRead<ReadHalf, FrameDecoder>);

impl FrameReader {
    pub(crate) fn new(read_half: ReadHalf, class: TrafficClass) -> Self {
        Self(FramedRead::with_capacity(
            read_half,
            FrameDecoder,
            class.get_buffer_bytes(),
        ))
    }

    pub(crate) async fn read_frame(&mut self) -> io::Result<(Header, Bytes)> {
        let content = self.0.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        split_frame(&content.freeze()).map_err(io::Error::other)
    }
}

pub(crate) fn create_send_queue() -> (FrameSender, FrameWriter) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let queued_byte_count = Arc::<AtomicUsize>::default();
    (
        FrameSender {
            sender,
            queued_byte_count: queued_byte_count.clone(),
        },
        FrameWriter {
            receiver,
            queued_byte_count,
        },
    )
}

#[derive(Clone)]
pub(crate) struct FrameSender {
    sender: mpsc::UnboundedSender<Vec<u8>>,
    queued_byte_count: Arc<AtomicUsize>,
}

impl FrameSender {
    pub(crate) fn is_full(&self) -> bool {
        self.queued_byte_count.load(Relaxed) >= MAX_QUEUED_BYTES
    }

    /// Queues `frame` even if the queue is full: callers check `is_full` before they admit work.
    pub(crate) fn queue_frame(&self, frame: Vec<u8>) {
        self.queued_byte_count.fetch_add(frame.len(), Relaxed);
        // The receiver is gone only if the connection has closed, which its owner handles.
        let _ = self.sender.send(frame);
    }
}

pub(crate) struct FrameWriter {
    receiver: mpsc::UnboundedReceiver<Vec<u8>>,
    queued_byte_count: Arc<AtomicUsize>,
}

impl FrameWriter {
    /// Writes frames until the socket fails. Frames that are queued together share a system call.
    pub(crate) async fn write_frames(
        mut self,
        write_half: WriteHalf,
        class: TrafficClass,
    ) -> io::Result<()> {
        let mut socket = BufWriter::with_capacity(class.get_buffer_bytes(), write_half);
        while let Some(frame) = self.receiver.recv().await {
            socket.write_all(&frame).await?;
            self.queued_byte_count.fetch_sub(frame.len(), Relaxed);
            if self.receiver.is_empty() {
                socket.flush().await?;
            }
        }
        Ok(())
    }
}
