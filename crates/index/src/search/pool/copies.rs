//! Recognizes the copies of a vector by their estimates, so that a search need not read them all.

use rustc_hash::FxHashMap;

use super::{Estimate, Pool};

/// Equal estimates indicate equal vectors only if their exact score is at least this many standard
/// deviations from zero. Otherwise the estimate is a difference of much larger terms, whose rounding
/// also makes the estimates of distinct vectors equal.
const MIN_DUPLICATE_DEVIATION_COUNT: f32 = 4.0;

impl Pool<'_> {
    /// Keeps `limit` rows of each repeated vector. The others could only tie with those.
    pub(super) fn limit_duplicates(&mut self) {
        self.indexes.clear();
        let mut has_surplus = false;
        for estimate in &mut self.estimates {
            let magnitude =
                (estimate.score - self.query.zero_score).abs() + self.query.negligible_score;
            let deviation = estimate.deviation + self.effort.min_deviation;
            if magnitude.min(f32::MAX) < MIN_DUPLICATE_DEVIATION_COUNT * deviation {
                continue;
            }
            let count = self.indexes.entry(estimate.get_copy_key()).or_default();
            *count += 1;
            estimate.is_duplicate = *count > 1;
            has_surplus |= *count > self.limit;
        }
        if has_surplus {
            self.remove_collision_counts();
            self.remove_surplus_copies();
        }
    }

    /// Removes the copy counts of the keys in `indexes` that differ from another key only in their
    /// lowest bits. Where estimates are that dense, those of distinct vectors are equal by chance.
    fn remove_collision_counts(&mut self) {
        let truncate_key = |key: &(u32, u32)| (key.0 >> 10, key.1 >> 10);
        let mut key_counts = FxHashMap::<_, usize>::default();
        for key in self.indexes.keys() {
            *key_counts.entry(truncate_key(key)).or_default() += 1;
        }
        self.indexes
            .retain(|key, _| key_counts[&truncate_key(key)] == 1);
    }

    /// Keeps the copies with the lowest ids. Requires the copy counts in `indexes`.
    fn remove_surplus_copies(&mut self) {
        let has_surplus = |estimate: &mut Estimate| {
            (self.indexes.get(&estimate.get_copy_key())).is_some_and(|&count| count > self.limit)
        };
        let mut copies =
            Vec::from_iter(self.estimates.extract_if(.., has_surplus).map(|estimate| {
                (
                    self.sources
                        .get_point_id(estimate.source_index, estimate.row),
                    estimate,
                )
            }));
        copies.sort_unstable_by_key(|(_, estimate)| estimate.get_copy_key());
        for copies in
            copies.chunk_by_mut(|left, right| left.1.get_copy_key() == right.1.get_copy_key())
        {
            copies.select_nth_unstable_by_key(self.limit, |&(id, _)| id);
            let (kept, surplus) = copies.split_at(self.limit);
            self.estimates
                .extend(
                    kept.iter()
                        .enumerate()
                        .map(|(index, &(_, estimate))| Estimate {
                            is_duplicate: index > 0,
                            ..estimate
                        }),
                );
            self.surplus_rows
                .extend(surplus.iter().map(|(_, estimate)| estimate.get_row_key()));
        }
    }
}
