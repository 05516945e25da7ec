//! Interleaves large frames with the other frames of a connection.
//!
//! A frame of a stream is sent in fragments. It follows the earlier frames of its stream, and the
//! earlier frames outside of streams. Any other frame may overtake it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    MAX_FRAME_BYTES, RpcError,
    frame::{Header, encode_frame},
};

pub(crate) const FRAGMENT_BYTES: usize = 64 << 10;
/// With more queued bytes, smaller frames use streams too.
pub(crate) const CONGESTED_QUEUE_BYTES: usize = 1 << 20;
const MIN_STREAMED_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum StreamId {
    Messages(u64),
    /// Requests of similar size share a stream, which bounds the incomplete ones at the receiver.
    Requests {
        size_class: u32,
    },
}

pub(crate) fn is_large_frame(byte_count: usize, queued_bytes: usize) -> bool {
    byte_count > FRAGMENT_BYTES
        || (byte_count > MIN_STREAMED_BYTES && queued_bytes > CONGESTED_QUEUE_BYTES)
}

/// What a connection has not sent yet.
#[derive(Default)]
pub struct Backlog {
    /// The streams that have unsent messages.
    pub stream_ids: BTreeSet<u64>,
    pub(crate) byte_count: usize,
}

impl Backlog {
    /// Counts a message of `byte_count` bytes. Returns whether it must be sent in its stream, because
    /// it would otherwise delay other frames, or overtake an earlier message of that stream.
    pub fn add_message(&mut self, stream_id: u64, byte_count: usize) -> bool {
        if is_large_frame(byte_count, self.byte_count) {
            self.stream_ids.insert(stream_id);
        }
        self.byte_count += byte_count;
        self.stream_ids.contains(&stream_id)
    }
}

pub(crate) struct Fragment {
    pub frame: Vec<u8>,
    /// Its share of the size of the original frame.
    pub queued_bytes: usize,
    /// Set for the last fragment of a frame.
    pub completed_stream_id: Option<StreamId>,
}

#[derive(Default)]
pub(crate) struct StreamQueues {
    /// The unsent content of the frames. No queue is empty.
    queues: BTreeMap<StreamId, VecDeque<Bytes>>,
    /// The keys of `queues`, in the order of their next fragments.
    schedule: VecDeque<StreamId>,
}

impl StreamQueues {
    pub(crate) fn push_frame(&mut self, stream_id: StreamId, frame: Bytes) {
        let queue = self.queues.entry(stream_id).or_default();
        if queue.is_empty() {
            self.schedule.push_back(stream_id);
        }
        queue.push_back(frame.slice(size_of::<u32>()..));
    }

    pub(crate) fn pop_fragment(&mut self) -> Option<Fragment> {
        let stream_id = self.schedule.pop_front()?;
        let queue = self.queues.get_mut(&stream_id)?;
        let content = queue.front_mut()?;
        let fragment = content.split_to(content.len().min(FRAGMENT_BYTES));
        let is_last = queue.pop_front_if(|content| content.is_empty()).is_some();
        match queue.is_empty() {
            true => drop(self.queues.remove(&stream_id)),
            false => self.schedule.push_back(stream_id),
        }
        let frame = encode_frame(&(Header::Fragment { stream_id, is_last }, &fragment));
        Some(Fragment {
            frame: frame.expect("a fragment is small"),
            queued_bytes: fragment.len() + usize::from(is_last) * size_of::<u32>(),
            completed_stream_id: is_last.then_some(stream_id),
        })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.schedule.is_empty()
    }
}

/// The received part of the current frame of each stream.
#[derive(Default)]
pub(crate) struct IncompleteFrames(BTreeMap<StreamId, Vec<u8>>);

impl IncompleteFrames {
    /// Returns the content of the frame that `fragment` completes.
    pub(crate) fn add_fragment(
        &mut self,
        stream_id: StreamId,
        fragment: &[u8],
        is_last: bool,
    ) -> Result<Option<Bytes>, RpcError> {
        let content = self.0.entry(stream_id).or_default();
        let byte_count = content.len() + fragment.len();
        if byte_count > MAX_FRAME_BYTES {
            return Err(RpcError::TooLarge { byte_count });
        }
        content.extend_from_slice(fragment);
        Ok(is_last.then(|| self.0.remove(&stream_id).unwrap_or_default().into()))
    }
}
