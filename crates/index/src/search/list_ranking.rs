//! The order in which a query probes the grouped lists, and its encoding in a plan.
//! See `journal/decisions/compact-plans.md`.

use liveshard_model::ClusterVersion;

use super::ProbePlan;
use super::difficulty::Difficulty;
use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::encoding::NEAREST_LIST_COUNT;
use crate::ranking::ListRanker;
use crate::space::Query;

/// After its first batch, a ranking grows by at least this many lists, and then doubles.
const MIN_BATCH_LEN: usize = 28;

/// The first two batches are in the order of their ranks, and have no tiers.
pub const EXACT_PREFIX_LEN: usize = NEAREST_LIST_COUNT + MIN_BATCH_LEN;

/// The tiers of each later batch end at these eighths of it. The first has no bound, because it holds
/// the good lists that earlier batches have missed.
const TIER_ENDS: [usize; 5] = [1, 2, 4, 6, 8];

/// `ListRanker` is approximate, and its order depends on how many lists each call takes. Here those
/// counts are fixed. The lists of a tier are in the order of their ids, and share a bound on their ranks.
pub struct ListRanking<'a> {
    codebook: &'a Codebook,
    query: &'a Query,
    /// The tiers of the plan that are not in `lists`. Each is its bound, its length, and for each list the
    /// distance from the previous one modulo the list count.
    unread_tiers: &'a [u8],
    /// Exists once a search has needed more than the lists of the plan, which it ranks again.
    ranker: Option<ListRanker<'a>>,
    lists: Vec<ListId>,
    /// At least the `Query::to_centroid_rank` of each of `lists`. Can be infinite.
    rank_bounds: Vec<f32>,
    plan: &'a ProbePlan,
    /// Caches `compute_difficulty`.
    difficulty: Option<Difficulty>,
}

impl<'a> ListRanking<'a> {
    pub fn new(codebook: &'a Codebook, query: &'a Query, plan: &'a ProbePlan) -> Self {
        Self {
            codebook,
            query,
            unread_tiers: &plan.tiers,
            ranker: None,
            lists: Vec::new(),
            rank_bounds: Vec::new(),
            plan,
            difficulty: None,
        }
    }

    pub fn get_released_lists(&self) -> Option<&'a [ScoredList]> {
        self.plan.released_lists.as_deref()
    }

    /// Returns the first `count` lists or all of them, and the bounds on their ranks.
    pub fn get_prefix(&mut self, count: usize) -> (&[ListId], &[f32]) {
        let count = count.min(self.codebook.count_ranked_lists());
        self.plan.record_used_lists(count);
        self.extend_lists(count);
        (&self.lists[..count], &self.rank_bounds[..count])
    }

    fn extend_lists(&mut self, count: usize) {
        let missing_count = count.saturating_sub(self.lists.len());
        self.lists.reserve(missing_count + count / 4);
        self.rank_bounds.reserve(missing_count + count / 4);
        while self.lists.len() < count {
            if self.ranker.is_some() || self.read_tier().is_none() {
                self.rank_batch();
            }
        }
    }

    /// See `Codebook::compute_difficulty`. Returns `None` unless `Codebook::has_difficulty`.
    pub fn compute_difficulty(&mut self, cluster_version: ClusterVersion) -> Option<Difficulty> {
        let (codebook, query) = (self.codebook, self.query);
        if self.difficulty.is_none() && codebook.has_difficulty(query, cluster_version) {
            // Each budgeted plan has these lists, so they do not count as used.
            self.extend_lists(EXACT_PREFIX_LEN);
            let prefix = &self.lists[..EXACT_PREFIX_LEN];
            self.difficulty = Some(codebook.compute_difficulty(query, prefix));
        }
        self.difficulty
    }

    /// Returns those of the first `count` lists that are in the tier of the last one, or none if their
    /// order is exact.
    pub fn get_last_tier(&mut self, count: usize) -> &[ListId] {
        let (lists, bounds) = self.get_prefix(count);
        let tier = bounds.chunk_by(|left, right| left == right).next_back();
        let start = lists.len() - tier.map_or(0, <[f32]>::len);
        &lists[start.max(EXACT_PREFIX_LEN).min(lists.len())..]
    }

    pub fn encode_prefix(mut self, count: usize) -> Vec<u8> {
        const MESSAGE: &str = "a vector can be extended";
        let modulus = self.codebook.get_list_count() as ListId;
        let (lists, bounds) = self.get_prefix(count);
        let (mut bytes, mut lists, mut previous_list) =
            (Vec::with_capacity(2 * lists.len()), lists.iter(), 0);
        for tier in bounds.chunk_by(|left, right| left == right) {
            bytes = postcard::to_extend(&(tier[0], tier.len()), bytes).expect(MESSAGE);
            for &list in lists.by_ref().take(tier.len()) {
                let gap = (list + modulus - previous_list) % modulus;
                bytes = postcard::to_extend(&gap, bytes).expect(MESSAGE);
                previous_list = list;
            }
        }
        bytes
    }

    /// Returns `None` unless the plan has another valid tier.
    fn read_tier(&mut self) -> Option<()> {
        let modulus = self.codebook.get_list_count() as ListId;
        let ((bound, len), mut bytes): ((f32, usize), _) =
            postcard::take_from_bytes(self.unread_tiers).ok()?;
        let mut list = self.lists.last().copied().unwrap_or(0);
        let start = self.lists.len();
        (self.lists).resize(start + (len <= bytes.len()).then_some(len)?, 0);
        for slot in &mut self.lists[start..] {
            let gap;
            (gap, bytes) = take_gap(bytes)?;
            list += (gap < modulus).then_some(gap)?;
            list -= modulus * ListId::from(list >= modulus);
            *slot = list;
        }
        self.rank_bounds.resize(self.lists.len(), bound);
        self.unread_tiers = bytes;
        Some(())
    }

    fn rank_batch(&mut self) {
        let (table, query) = (&self.codebook.table, self.query);
        let ranker = self.ranker.get_or_insert_with(|| {
            self.lists.clear();
            self.rank_bounds.clear();
            ListRanker::new(table, query)
        });
        let start = self.lists.len();
        let batch = ranker.take_lists(match start {
            // As in encoding, so that the first list of a stored vector is its own.
            0 => NEAREST_LIST_COUNT,
            _ => start.max(MIN_BATCH_LEN),
        });
        self.lists.extend(batch.iter().map(|scored| scored.list));
        self.rank_bounds.resize(self.lists.len(), f32::INFINITY);
        if start <= NEAREST_LIST_COUNT {
            return;
        }
        let mut tier_start = 0;
        for tier_end in TIER_ENDS.map(|eighth_count| batch.len() * eighth_count / 8) {
            let indexes = start + tier_start..start + tier_end;
            self.lists[indexes.clone()].sort_unstable();
            if tier_start > 0 && tier_start < tier_end {
                let ScoredList { list, score } = batch[tier_start];
                let rank = query.to_centroid_rank(score, table.lists.lengths[list as usize]);
                // `min` replaces the NaN of an overflow.
                self.rank_bounds[indexes].fill(rank.min(f32::INFINITY));
            }
            tier_start = tier_end;
        }
    }
}

/// Decodes a varint. Most gaps have one or two bytes, and no branch depends on which.
#[inline(always)]
fn take_gap(bytes: &[u8]) -> Option<(ListId, &[u8])> {
    match *bytes {
        [low, high, ..] if low & high < 0x80 => {
            let has_high = low >> 7;
            let gap = ListId::from(low & 0x7f) | ListId::from(high * has_high) << 7;
            Some((gap, &bytes[1 + usize::from(has_high)..]))
        }
        _ => postcard::take_from_bytes(bytes).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_decode_like_postcard() {
        for suffix in [&[][..], &[0], &[1], &[0x80], &[0xff, 0x7f]] {
            for prefix in (0..=u16::MAX).map(u16::to_le_bytes) {
                let bytes = [&prefix, suffix].concat();
                for bytes in [&bytes[..], &bytes[..1]] {
                    assert_eq!(take_gap(bytes), postcard::take_from_bytes(bytes).ok());
                }
            }
        }
    }
}
