//! Selection of the highest few of many scores.

use liveshard_rows::{retain_branchless, run_vectorized};

use crate::kernels::{bisect_keys, count_keys, rank_keys, select_keys};

/// Marks the keys that `take_best_indexes` has returned.
const TAKEN_KEY: i32 = i32::MIN;
const BLOCK_LEN: usize = 32;
/// Bisection reads all keys about ten times, but mispredicts almost no branch.
const MAX_BISECTED_LEN: usize = 4096;
/// Up to this length, comparing all pairs is faster than sorting.
const MAX_RANKED_LEN: usize = 256;

/// An integer above `TAKEN_KEY` that is ordered like the score. NaN is the highest.
#[inline(always)]
pub fn to_sort_key(score: f32) -> i32 {
    // The addition maps -0.0 to 0.0.
    let bits = (score + 0.0).to_bits() as i32;
    if score.is_nan() {
        i32::MAX
    } else {
        bits ^ (bits >> 31 & i32::MAX)
    }
}

pub fn from_sort_key(key: i32) -> f32 {
    f32::from_bits((key ^ (key >> 31 & i32::MAX)) as u32)
}

/// Returns the indexes of the `count` highest keys that are at least `min_key`, or of all such
/// keys, in ascending order. Keys equal to the lowest of them are included, so their order does
/// not matter. Later calls with the same `keys` omit them.
pub fn take_best_indexes(keys: &mut [i32], count: usize, min_key: i32) -> Vec<usize> {
    if count == 0 {
        return Vec::new();
    }
    let mut min_key = min_key.max(TAKEN_KEY + 1);
    if count_keys(keys, min_key) / 4 > count {
        min_key = min_key.max(find_lower_bound(keys, count));
    }
    let mut indexes = Vec::with_capacity(keys.len().min(count.saturating_mul(4)));
    select_keys(keys, min_key, &mut indexes);
    if indexes.len() > count {
        let mut selected_keys = Vec::from_iter(indexes.iter().map(|&index| keys[index as usize]));
        let lowest_key = find_nth_highest(&mut selected_keys, count);
        retain_branchless(&mut indexes, |index| keys[index as usize] >= lowest_key);
    }
    let take_key = |&index: &u32| {
        keys[index as usize] = TAKEN_KEY;
        index as usize
    };
    indexes.iter().map(take_key).collect()
}

/// A lower bound of the `count`-th highest key: the `count`-th highest maximum of disjoint subsets.
fn find_lower_bound(keys: &[i32], count: usize) -> i32 {
    let mut maxima = vec![TAKEN_KEY; (2 * count).next_multiple_of(BLOCK_LEN)];
    let slots = &mut maxima[..];
    run_vectorized(
        #[inline(always)]
        move || {
            for chunk in keys.chunks(slots.len()) {
                for (maximum, &key) in slots.iter_mut().zip(chunk) {
                    *maximum = key.max(*maximum);
                }
            }
        },
    );
    find_nth_highest(&mut maxima, count)
}

/// Returns the `rank`-th highest of `keys`, which it may reorder. `rank` is in `1..=keys.len()`.
pub fn find_nth_highest(keys: &mut [i32], rank: usize) -> i32 {
    if keys.len() > MAX_BISECTED_LEN {
        return *keys.select_nth_unstable(keys.len() - rank).1;
    }
    bisect_keys(keys, rank)
}

/// Returns `values` in the stable ascending order of their `keys`.
pub fn sort_by_keys<T: Copy>(values: &[T], keys: &[i32]) -> Vec<T> {
    if keys.len() > MAX_RANKED_LEN {
        // Sorting integers is several times faster than sorting by a key.
        let pack_key = |(&key, index): (&i32, i64)| i64::from(key) << 32 | index;
        let mut keys = Vec::from_iter(keys.iter().zip(0..).map(pack_key));
        keys.sort_unstable();
        return Vec::from_iter(keys.iter().map(|&key| values[key as u32 as usize]));
    }
    let ranks = &mut [0; MAX_RANKED_LEN][..keys.len()];
    rank_keys(keys, ranks);
    let mut sorted_values = values.to_vec();
    for (&rank, &value) in ranks.iter().zip(values) {
        sorted_values[rank as usize] = value;
    }
    sorted_values
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn successive_calls_return_the_keys_in_descending_batches() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for (len, count, max_key) in [(0, 3, 1), (31, 50, 9), (1000, 7, 3), (3001, 100, 1 << 30)] {
            let original: Vec<i32> = (0..len)
                .map(|_| random.random_range(-max_key..=max_key))
                .collect();
            let mut expected: Vec<_> = original.iter().copied().filter(|&key| key >= -1).collect();
            expected.sort_unstable();
            let mut keys = original.clone();
            for _ in 0..=expected.len().div_ceil(count) {
                let lowest_key = expected.get(expected.len().saturating_sub(count));
                let start = expected.partition_point(|key| Some(key) < lowest_key);
                let expected = expected.split_off(start);
                let indexes = take_best_indexes(&mut keys, count, -1);
                let mut actual: Vec<_> = indexes.iter().map(|&index| original[index]).collect();
                actual.sort_unstable();
                assert_eq!(actual, expected);
            }
        }
    }
}
