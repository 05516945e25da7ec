//! Lists one chain, within the node's memory account.

use std::{ops::Deref, time::Duration};

use futures::TryStreamExt;
use liveshard_model::{ArchiveId, Result, SegmentId};
use liveshard_runtime::MemoryCharge;
use tokio::{sync::OwnedSemaphorePermit, time::Instant};

use super::{Chain, ChainLink, chain::SegmentSet};
use crate::Repository;

/// Memory is charged in steps of this many segments, except for the first step.
const CHARGED_SEGMENT_COUNT: usize = 4096;
/// Exceeds the time between two segments.
const TAIL_DURATION: Duration = Duration::from_secs(15);
const MAX_TAIL_LISTING_COUNT: u32 = 4;

#[derive(Default)]
struct ListingMemory {
    charges: Vec<MemoryCharge>,
    /// One listing of a node continues although its memory is short. The others wait for it.
    permit: Option<OwnedSemaphorePermit>,
}

pub(super) struct ListedChain {
    chain: Chain,
    _memory: ListingMemory,
}

impl Deref for ListedChain {
    type Target = Chain;

    fn deref(&self) -> &Chain {
        &self.chain
    }
}

impl Repository {
    /// Lists the segments that follow the backup of `link`. Drop the result before listing another chain.
    ///
    /// The listing of a directory can miss the segments that are written or replaced while it runs, so
    /// it is repeated for the last seconds until it shows the chain's end or has twice shown nothing new.
    pub(super) async fn list_chain(
        &self,
        archive_id: ArchiveId,
        link: ChainLink,
        committed_id: Option<SegmentId>,
    ) -> Result<ListedChain> {
        let store = self.require_store()?;
        let (mut set, mut memory) = (SegmentSet::default(), ListingMemory::default());
        let (mut start_time, mut unchanged_count) = (link.start_time, 0);
        for _ in 0..=MAX_TAIL_LISTING_COUNT {
            let (start_instant, previous_count) = (Instant::now(), set.get_segment_count());
            let mut objects = store.stream_segments(archive_id, link.chain_id, start_time);
            while let Some(object) = objects.try_next().await? {
                match object.is_marker {
                    true => set.mark_as_corrupt(object.key),
                    false => set.insert_segment(object.key, object.size_bytes),
                }
                if set.get_segment_count() > (memory.charges.len() + 1) * CHARGED_SEGMENT_COUNT {
                    self.charge_segments(&mut memory).await;
                }
            }
            set.sort_by_id();
            let (end_time, is_complete) = set.find_last_segment(link.start_id).unwrap_or_default();
            unchanged_count += u32::from(set.get_segment_count() == previous_count);
            if is_complete || unchanged_count == 2 {
                break;
            }
            start_time =
                (end_time.saturating_sub(TAIL_DURATION + start_instant.elapsed())).max(start_time);
        }
        Ok(ListedChain {
            chain: Chain::new(archive_id, link.chain_id, set, committed_id),
            _memory: memory,
        })
    }

    async fn charge_segments(&self, memory: &mut ListingMemory) {
        let account = self.runtime.get_memory_account();
        let byte_count = CHARGED_SEGMENT_COUNT as u64 * SegmentSet::SEGMENT_BYTES;
        let charge = account.try_borrow_bytes(byte_count);
        if charge.is_none() && memory.permit.is_none() {
            memory.permit = self.listing_permit.clone().acquire_owned().await.ok();
        }
        (memory.charges)
            .push(charge.unwrap_or_else(|| account.borrow_bytes(byte_count, byte_count)));
    }
}
