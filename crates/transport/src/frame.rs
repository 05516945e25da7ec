//! The wire format.
//!
//! A frame is a big-endian `u32` length, then a [`Header`] and a body, both in postcard.

use std::{io, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
use futures::StreamExt;
use liveshard_runtime::ReadHalf;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio_util::codec::{Decoder, FramedRead};

use crate::{
    MAX_FRAME_BYTES, Message, RpcError, TrafficClass,
    protocol::compute_method_id,
    request_memory::RequestMemory,
    streams::{IncompleteFrames, StreamId},
};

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
    /// The body is a part of the content of another frame.
    Fragment {
        stream_id: StreamId,
        is_last: bool,
    },
    /// The body is a sequence of [`BatchedRequest`]s. Each gets its own `Response`, which may wait
    /// for the others up to `max_response_delay`. Requires `ClusterVersion::V4`.
    Batch {
        max_response_delay: Duration,
    },
}

/// The receiver borrows the body from the frame, as `&[u8]`.
#[derive(Serialize, Deserialize)]
pub(crate) struct BatchedRequest<Body = Bytes> {
    pub method_id: u32,
    pub call_id: u64,
    pub body: Body,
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

pub(crate) fn encode_message<M: Message>(message: &M) -> Result<Vec<u8>, RpcError> {
    let method_id = compute_method_id(M::NAME);
    encode_frame(&(Header::Message { method_id }, message))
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
            // Returns to the start of the allocation if no frame refers to it. That part is still cached.
            let _ = buffer.try_reclaim(buffer.capacity() + 1);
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

pub(crate) struct FrameReader(
    FramedRead<ReadHalf, FrameDecoder>,
    IncompleteFrames,
    Option<RequestMemory>,
);

impl FrameReader {
    pub(crate) fn new(read_half: ReadHalf, class: TrafficClass) -> Self {
        Self(
            FramedRead::with_capacity(read_half, FrameDecoder, class.get_buffer_bytes()),
            IncompleteFrames::default(),
            None,
        )
    }

    pub(crate) fn with_request_memory(self, memory: RequestMemory) -> Self {
        Self(self.0, self.1, Some(memory))
    }

    pub(crate) async fn read_frame(&mut self) -> io::Result<(Header, Bytes)> {
        loop {
            let content = self.0.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
            if let Some(frame) = self
                .assemble_frame(content.freeze())
                .map_err(io::Error::other)?
            {
                return Ok(frame);
            }
        }
    }

    fn assemble_frame(&mut self, content: Bytes) -> Result<Option<(Header, Bytes)>, RpcError> {
        match split_frame(&content)? {
            (Header::Fragment { stream_id, is_last }, body) => {
                let fragment = postcard::from_bytes(&body)?;
                if let Some(memory) = &mut self.2
                    && !memory.admit_fragment(stream_id, fragment, is_last)?
                {
                    return Ok(None);
                }
                let content = self.1.add_fragment(stream_id, fragment, is_last)?;
                content.as_ref().map(split_frame).transpose()
            }
            frame => Ok(Some(frame)),
        }
    }
}
