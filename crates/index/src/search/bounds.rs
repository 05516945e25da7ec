//! The upper bounds of the scores of scanned entries. This runs for every one of them.

use liveshard_rows::{prefetch_address, run_vectorized};

use super::Effort;
use super::probe_table::{Probe, ProbeTable};
use crate::codes::{EntryTrailer, read_trailer};
use crate::kernels::RecordBatch;
use crate::selection::to_sort_key;
use crate::space::Query;

/// Bounds are computed after this many codes, while the next codes arrive from memory.
pub const CHUNK_LEN: usize = 32;

pub struct Bounder<'a> {
    query: &'a Query,
    probe_table: &'a ProbeTable<'a>,
    effort: Effort,
    /// Contiguous copies for the current chunk, so that the arithmetic is vectorized.
    trailers: [EntryTrailer; CHUNK_LEN],
    probes: [Probe; CHUNK_LEN],
}

impl<'a> Bounder<'a> {
    pub fn new(query: &'a Query, probe_table: &'a ProbeTable<'a>, effort: Effort) -> Self {
        Self {
            query,
            probe_table,
            effort,
            trailers: bytemuck::Zeroable::zeroed(),
            probes: [Probe::default(); CHUNK_LEN],
        }
    }

    /// Stores, for at most `CHUNK_LEN` entries from index `start`, the sort key of at least the upper
    /// bound of the score's estimate. `sums` are their results of `sum_selected`.
    #[inline(never)]
    pub fn compute_keys(
        &mut self,
        entries: &RecordBatch,
        start: usize,
        sums: &[i32],
        keys: &mut [i32],
    ) {
        let (table, indexes) = (self.probe_table, start..start + sums.len());
        let (probe_indexes, layout) = (&table.probe_indexes, table.layout);
        let slots = self.trailers.iter_mut().zip(&mut self.probes);
        let mut slots = slots.zip(entries.iterate_records(indexes.clone()));
        let mut copy_terms = || {
            let ((trailer, probe), entry) = slots.next()?;
            *trailer = read_trailer(entry);
            *probe = table.probes[probe_indexes.get_index(trailer.get_list(layout)) as usize];
            Some(())
        };
        // If only the kernel prefetched, the memory would be idle during this loop.
        for addresses in entries.get_next_prefetches(indexes).as_chunks::<2>().0 {
            prefetch_address(addresses[1]);
            copy_terms();
            copy_terms();
        }
        while copy_terms().is_some() {}
        run_vectorized(
            #[inline(always)]
            || match (table.is_estimating(), self.query.tail_length > 0.0) {
                (false, false) => self.convert_terms::<false, false>(sums, keys),
                (false, true) => self.convert_terms::<false, true>(sums, keys),
                (true, false) => self.convert_terms::<true, false>(sums, keys),
                (true, true) => self.convert_terms::<true, true>(sums, keys),
            },
        );
    }

    #[inline(always)]
    fn convert_terms<const IS_ESTIMATING: bool, const HAS_TAIL: bool>(
        &self,
        sums: &[i32],
        keys: &mut [i32],
    ) {
        let (query, effort, tail_weights) = (self.query, self.effort, self.query.tail_weights);
        let (offset, factor) = (query.to_sign_dot(0), query.get_sum_factor());
        // Local arrays of a constant length are known not to overlap.
        let (mut all_sums, mut all_keys) = ([0; CHUNK_LEN], [0; CHUNK_LEN]);
        match sums.as_array() {
            Some(sums) => all_sums = *sums,
            None => all_sums[..sums.len()].copy_from_slice(sums),
        }
        for index in 0..CHUNK_LEN {
            let (trailer, probe) = (self.trailers[index], self.probes[index]);
            let sign_dot = factor * all_sums[index] as f32
                + (offset + effort.confidence * probe.unit_deviation);
            let mut bound = trailer.scale * sign_dot + (probe.centroid_score + trailer.bias);
            if IS_ESTIMATING {
                // The centroid's margin is too narrow by itself, so a precise code doubles it.
                let code_margin = trailer.scale * effort.confidence * probe.unit_deviation;
                bound += (probe.centroid_margin - code_margin).max(0.0);
            }
            if HAS_TAIL {
                bound +=
                    effort.confidence * tail_weights.compute_deviation(trailer.get_tail_length());
            }
            all_keys[index] = to_sort_key(bound + effort.compute_margin(bound, 0.0));
        }
        match keys.as_mut_array() {
            Some(keys) => *keys = all_keys,
            None => keys.copy_from_slice(&all_keys[..sums.len()]),
        }
    }
}
