//! Narrows the rows that a scan left in the pool, with their multi-bit codes.

use liveshard_rows::{prefetch_address, prefetch_slice};

use super::pool::{Estimate, combine_deviations};
use super::scanner::Scanner;
use super::sources::{SourcePostings, Sources};
use super::{Candidate, ScoreEstimate};
use crate::codes::{EntryTrailer, RefinementTrailer, read_trailer};
use crate::kernels::{RecordBatch, sum_selected};

impl Scanner<'_> {
    pub fn select_candidates(mut self) -> Vec<(Candidate, Option<ScoreEstimate>)> {
        let mut estimates = self.pool.take_best_estimates();
        if self.codebook.get_layout().get_refinement_plane_count() > 0 && !self.pool.is_refined {
            self.refine_estimates(&mut estimates);
            self.pool.add_estimates(estimates);
            estimates = self.pool.take_best_estimates();
        }
        let to_candidate = |estimate: &Estimate| {
            let candidate = Candidate {
                shard_index: self.sources.segments[estimate.source_index as usize].shard_index,
                row: estimate.row,
            };
            let estimate = ScoreEstimate {
                score: estimate.score - self.query.zero_score,
                deviation: estimate.deviation + self.pool.effort.min_deviation,
                margin: (self.pool.effort).compute_margin(estimate.score, estimate.deviation),
                is_late: (self.pool.late_probes).contains(&(estimate.probe_index as usize)),
                is_distant: self.pool.is_distant,
            };
            (candidate, Some(estimate))
        };
        let mut candidates: Vec<_> = estimates.iter().map(to_candidate).collect();
        candidates.sort_unstable_by_key(|&(candidate, _)| candidate);
        candidates
    }

    /// Returns the primary entry and the refinement of each row. Each dependent load has a loop of
    /// its own, so that the cache misses of different rows overlap.
    pub fn locate_codes<'a>(
        sources: &Sources<'a>,
        estimates: &[Estimate],
    ) -> Vec<(&'a [u8], &'a [u8])> {
        let get_sections = |estimate: &Estimate| match &sources.segments
            [estimate.source_index as usize]
            .postings
        {
            SourcePostings::Segment(sections) => Some(sections),
            SourcePostings::Partitioned(_) => None,
        };
        for estimate in estimates {
            get_sections(estimate).inspect(|sections| sections.prefetch_row_words(estimate.row));
        }
        let find_ordinal = |estimate| {
            let sections = get_sections(estimate)?;
            let ordinal = sections.find_ordinal(estimate.row);
            prefetch_address(&sections.primary_entries[ordinal]);
            prefetch_slice(sections.get_refinement(ordinal));
            Some((sections, ordinal))
        };
        let ordinals: Vec<_> = estimates.iter().map(find_ordinal).collect();
        let mut codes = Vec::from_iter(ordinals.into_iter().map(|location| {
            location.map_or(Default::default(), |(sections, ordinal)| {
                (
                    sections.get_primary_entry(ordinal),
                    sections.get_refinement(ordinal),
                )
            })
        }));
        for (source, source_index) in sources.segments.iter().zip(0..) {
            let SourcePostings::Partitioned(postings) = source.postings else {
                continue;
            };
            let indexes = Vec::from_iter(
                (0..estimates.len()).filter(|&index| estimates[index].source_index == source_index),
            );
            let records = postings.list_records(indexes.iter().map(|&index| estimates[index].row));
            (records.iter()).for_each(|(_, record)| prefetch_slice(record.refinement));
            let entries = postings.locate_entries(&records, 0);
            for ((index, entry), (_, record)) in indexes.into_iter().zip(entries).zip(records) {
                codes[index] = (entry, record.refinement);
            }
        }
        codes
    }

    pub fn refine_estimates(&self, estimates: &mut [Estimate]) {
        let (layout, query) = (self.codebook.get_layout(), self.query);
        let plane_count = 1 + layout.get_refinement_plane_count();
        let codes = Self::locate_codes(self.sources, estimates);
        let mut planes = RecordBatch::new(layout.get_plane_bytes(), plane_count * codes.len());
        for &(entry, refinement) in &codes {
            planes.push_record(entry, 0);
            (0..plane_count - 1).for_each(|index| planes.push_record(refinement, index));
        }
        let mut sums = vec![0; planes.len()];
        sum_selected(&query.levels, &planes, 0, &mut sums);
        let entries = Vec::from_iter(
            codes
                .iter()
                .map(|(entry, _)| read_trailer::<EntryTrailer>(entry)),
        );
        let probes = self.probe_table.list_entry_probes(&entries);

        let rows = codes
            .into_iter()
            .zip(sums.chunks(plane_count))
            .zip(entries.into_iter().zip(probes));
        for (estimate, (((_, refinement), sums), (entry, probe))) in estimates.iter_mut().zip(rows)
        {
            let RefinementTrailer {
                scale,
                bias,
                variance,
            } = read_trailer(refinement);
            let code_dot = sums
                .iter()
                .fold(0.0, |dot, &sum| 2.0 * dot + query.to_sign_dot(sum));
            let code_deviation = variance.sqrt() * probe.anchor_squared_distance.sqrt();
            let rounding_deviation = (self.probe_table)
                .compute_rounding_variance(probe.anchor_squared_distance)
                .sqrt();
            estimate.score = probe.centroid_score + scale * code_dot + bias;
            estimate.deviation = combine_deviations(
                combine_deviations(code_deviation, entry.scale * rounding_deviation),
                query
                    .tail_weights
                    .compute_deviation(entry.get_tail_length()),
            );
        }
    }
}
