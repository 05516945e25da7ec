//! Batches of scattered records, and the loop that the integer kernels run over them.

use std::array;
use std::marker::PhantomData;
use std::ops::Range;

use bytemuck::Pod;
use liveshard_rows::{
    CACHE_LINE_BYTES, PREFETCH_LINE_COUNT, extend_in_blocks, prefetch_address, prefetch_pages,
};

use super::BLOCK_DIMENSION;

/// How far ahead the kernels prefetch.
const PREFETCH_BYTES: usize = PREFETCH_LINE_COUNT * CACHE_LINE_BYTES;
/// How many addresses one call of `prefetch_pages` gets. Their lines and translations fit in the caches.
const PAGE_BATCH_LEN: usize = 512;
/// The host of a virtual machine may map its memory in such pages, whatever the guest uses.
const PAGE_BYTES: usize = 4096;
/// How many records are summed together.
const GROUP_LEN: usize = 4;

/// Borrowed records of one size, anywhere in memory.
pub struct RecordBatch<'a> {
    record_bytes: usize,
    /// Invariant: each address starts `record_bytes` bytes that are borrowed for `'a`.
    addresses: Vec<*const u8>,
    /// The number of sequences of nearby records.
    span_count: usize,
    records: PhantomData<&'a [u8]>,
}

impl<'a> RecordBatch<'a> {
    pub fn new(record_bytes: usize, capacity: usize) -> Self {
        Self {
            record_bytes,
            addresses: Vec::with_capacity(capacity),
            span_count: 0,
            records: PhantomData,
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.addresses.len()
    }

    pub fn clear(&mut self) {
        self.addresses.clear();
        self.span_count = 0;
    }

    /// Appends record `index` of `array`.
    #[inline(always)]
    pub fn push_record(&mut self, array: &'a [u8], index: usize) {
        let record = &array[index * self.record_bytes..][..self.record_bytes];
        self.addresses.push(record.as_ptr());
        self.span_count += 1;
    }

    /// Appends the records `indexes` of `array`.
    #[inline(always)]
    pub fn push_listed(&mut self, array: &'a [u8], indexes: impl Iterator<Item = u32>) {
        let record_bytes = self.record_bytes;
        let get_address = |index| array[index as usize * record_bytes..][..record_bytes].as_ptr();
        let len = self.len();
        self.addresses.extend(indexes.map(get_address));
        self.span_count += self.len() - len;
    }

    /// Appends consecutive records of `array`.
    #[inline(always)]
    pub fn push_records(&mut self, array: &'a [u8], indexes: Range<usize>) {
        let record_bytes = self.record_bytes;
        let records =
            &array[indexes.start * record_bytes..][..indexes.len().strict_mul(record_bytes)];
        self.span_count += usize::from(!indexes.is_empty());
        extend_in_blocks(&mut self.addresses, indexes.len(), |index| {
            records.as_ptr().wrapping_add(index * record_bytes)
        });
    }

    /// Appends record `first_index + i` of `array` for each bit `i` of `mask`. It decodes four bits
    /// at a time, so that few branches depend on `mask`.
    #[inline(always)]
    pub fn push_selected(&mut self, array: &'a [u8], first_index: usize, mut mask: u64) {
        let (record_bytes, span) = (self.record_bytes, 64 - mask.leading_zeros() as usize);
        let records = &array[first_index * record_bytes..][..span * record_bytes];
        let len = self.len() + mask.count_ones() as usize;
        self.span_count += usize::from(mask != 0);
        loop {
            self.addresses.extend_from_slice(&[(); 4].map(|()| {
                let offset = mask.trailing_zeros() as usize * record_bytes;
                mask &= mask.wrapping_sub(1);
                records.as_ptr().wrapping_add(offset)
            }));
            if mask == 0 {
                break;
            }
        }
        // This restores the invariant.
        self.addresses.truncate(len);
    }

    #[inline(always)]
    pub fn get_record(&self, index: usize) -> &'a [u8] {
        self.iterate_records(index..index + 1)
            .next()
            .expect("the range has one index")
    }

    #[inline(always)]
    pub fn iterate_records(
        &self,
        indexes: Range<usize>,
    ) -> impl ExactSizeIterator<Item = &'a [u8]> {
        let record_bytes = self.record_bytes;
        // SAFETY: by the invariant of `addresses`.
        let to_record =
            move |&address| unsafe { std::slice::from_raw_parts(address, record_bytes) };
        self.addresses[indexes].iter().map(to_record)
    }

    #[inline(always)]
    fn prefetch_records(&self, addresses: &[*const u8]) {
        let mut offset = 0;
        while offset < self.record_bytes {
            for address in addresses {
                prefetch_address(address.wrapping_add(offset));
            }
            offset += CACHE_LINE_BYTES;
        }
        if offset != self.record_bytes {
            for address in addresses {
                prefetch_address(address.wrapping_add(self.record_bytes - 1));
            }
        }
    }

    /// Prefetches about two records of each span, and one of each page, in batches. A batch precedes the
    /// ordinary prefetches of its records, which start when a kernel sums those at `indexes`.
    #[inline(never)]
    fn prefetch_later_pages(&self, indexes: Range<usize>, prefetch_distance: usize) {
        let max_stride = PAGE_BYTES.div_ceil(self.record_bytes);
        let stride = (self.len() / (2 * self.span_count)).clamp(1, max_stride);
        // A power of two needs no division.
        let (addresses, shift) = (&self.addresses[prefetch_distance..], stride.ilog2());
        let batch_mask = (PAGE_BATCH_LEN << shift) - 1;
        let [start, end] = [indexes.start, indexes.end]
            .map(|index| ((index + batch_mask) & !batch_mask).min(addresses.len()));
        prefetch_pages(addresses[start..end].iter().copied().step_by(1 << shift));
    }

    /// Computes one sum for each record from index `start`. Records are summed in groups, which
    /// share each load of `levels` and the horizontal additions. `add_block` adds the terms of
    /// `BLOCK_DIMENSION` dimensions to an accumulator.
    #[inline(always)]
    pub(super) fn sum_records<Level, Block: Pod, Accumulator: Copy>(
        &self,
        levels: &[Level],
        start: usize,
        sums: &mut [i32],
        zero: Accumulator,
        add_block: impl Fn(Accumulator, &[Level; BLOCK_DIMENSION], Block) -> Accumulator,
        reduce_group: impl Fn([Accumulator; GROUP_LEN]) -> [i32; GROUP_LEN],
    ) {
        let (blocks, _) = levels.as_chunks();
        assert!(blocks.len() * size_of::<Block>() <= self.record_bytes);
        let prefetch_distance = (PREFETCH_BYTES / self.record_bytes).max(GROUP_LEN);
        let (first_addresses, later_addresses) = self
            .addresses
            .split_at((start + prefetch_distance).min(self.len()));
        if start == 0 {
            self.prefetch_records(first_addresses);
        }
        // Every batch starts at a multiple of `PAGE_BATCH_LEN`.
        if !later_addresses.is_empty() && start.wrapping_neg() % PAGE_BATCH_LEN < sums.len() {
            self.prefetch_later_pages(start..start + sums.len(), prefetch_distance);
        }
        let mut later_groups = later_addresses.as_chunks::<GROUP_LEN>().0.iter();
        let (groups, tail) = self.addresses[start..][..sums.len()].as_chunks::<GROUP_LEN>();
        let (group_sums, tail_sums) = sums.as_chunks_mut::<GROUP_LEN>();
        for (group, output) in groups.iter().zip(group_sums) {
            if let Some(later_group) = later_groups.next() {
                self.prefetch_records(later_group);
            }
            // SAFETY: by the invariant of `addresses`, and the assertion above.
            *output = reduce_group(unsafe {
                // With a constant count, the levels of 384 dimensions stay in registers.
                match blocks.as_array::<6>() {
                    Some(blocks) => accumulate_group(blocks, *group, zero, &add_block),
                    None => accumulate_group(blocks, *group, zero, &add_block),
                }
            });
        }
        if let Some(last) = tail.last() {
            let group = array::from_fn(|index| *tail.get(index).unwrap_or(last));
            // SAFETY: as above.
            let accumulators = unsafe { accumulate_group(blocks, group, zero, &add_block) };
            tail_sums.copy_from_slice(&reduce_group(accumulators)[..tail.len()]);
        }
    }
}

/// # Safety
///
/// Each of `addresses` starts `blocks.len()` readable values of type `Block`.
#[inline(always)]
unsafe fn accumulate_group<Levels, Block: Pod, Accumulator: Copy>(
    blocks: &[Levels],
    addresses: [*const u8; GROUP_LEN],
    zero: Accumulator,
    add_block: &impl Fn(Accumulator, &Levels, Block) -> Accumulator,
) -> [Accumulator; GROUP_LEN] {
    let mut accumulators = [zero; GROUP_LEN];
    for (block_index, levels) in blocks.iter().enumerate() {
        for index in 0..GROUP_LEN {
            // SAFETY: `block_index` is below `blocks.len()`.
            let block = unsafe {
                addresses[index]
                    .cast::<Block>()
                    .add(block_index)
                    .read_unaligned()
            };
            accumulators[index] = add_block(accumulators[index], levels, block);
        }
    }
    accumulators
}
