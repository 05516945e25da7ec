//! Combines the misses of searches into a recall that easy filters cannot raise for the others.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_model::{Condition, Filter};

/// If this many searches on the same fields miss nothing, they presumably scan all their matches.
const MIN_EXACT_SEARCH_COUNT: usize = 12;
/// This many searches on the same fields have a recall of their own.
const MIN_SEPARATE_SEARCH_COUNT: usize = 48;

/// The numbers of searches and of their missed neighbors, by the fields of their filters.
#[derive(Default)]
pub(crate) struct MissCounts(BTreeMap<BTreeSet<String>, (usize, usize)>);

impl MissCounts {
    pub fn add_search(&mut self, filter: &Filter, missed_count: usize) {
        let mut keys = BTreeSet::new();
        collect_keys(filter, &mut keys);
        let counts = self.0.entry(keys).or_default();
        *counts = (counts.0 + 1, counts.1 + missed_count);
    }

    /// Returns the recall of all approximate searches, or that of a frequent set of fields if it is lower.
    pub fn compute_recall(&self, neighbor_count: usize) -> f32 {
        let total = (self.0.values())
            .filter(|counts| counts.0 < MIN_EXACT_SEARCH_COUNT || counts.1 > 0)
            .fold((0, 0), |sum, counts| (sum.0 + counts.0, sum.1 + counts.1));
        let frequent = (self.0.values()).filter(|counts| counts.0 >= MIN_SEPARATE_SEARCH_COUNT);
        (frequent.chain([&total]))
            .map(|&(search_count, missed_count)| {
                1.0 - missed_count as f32 / (search_count * neighbor_count).max(1) as f32
            })
            .fold(1.0, f32::min)
    }
}

fn collect_keys(filter: &Filter, keys: &mut BTreeSet<String>) {
    let conditions = [&filter.must, &filter.should, &filter.must_not];
    for condition in conditions.into_iter().flatten() {
        match condition {
            Condition::Field { key, .. } => drop(keys.insert(key.to_string())),
            Condition::Filter(filter) => collect_keys(filter, keys),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::Predicate;

    use super::*;

    /// Each element has a field, a number of searches, and how many of those miss one of 10 neighbors.
    fn compute_recall(searches: &[(&str, usize, usize)]) -> f32 {
        let mut counts = MissCounts::default();
        for &(key, search_count, missed_count) in searches {
            let filter = Filter::from(Condition::Field {
                key: key.parse().unwrap(),
                predicate: Predicate::MatchAny([].into()),
            });
            for index in 0..search_count {
                counts.add_search(&filter, usize::from(index < missed_count));
            }
        }
        counts.compute_recall(10)
    }

    #[test]
    fn easy_filters_do_not_hide_the_misses_of_a_hard_one() {
        assert_eq!(compute_recall(&[("price", 20, 10), ("brand", 80, 0)]), 0.95);
        assert_eq!(compute_recall(&[("price", 50, 25), ("brand", 80, 1)]), 0.95);
    }

    #[test]
    fn rare_filters_share_one_recall() {
        assert_eq!(compute_recall(&[("price", 5, 5), ("brand", 5, 0)]), 0.95);
        assert_eq!(compute_recall(&[]), 1.0);
    }
}
