//! Selection of the highest few of many scores.

use liveshard_rows::run_vectorized;

/// Marks the keys that `take_best_indexes` has returned.
const TAKEN_KEY: i32 = i32::MIN;
const BLOCK_LEN: usize = 32;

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
/// keys, in no particular order. Keys equal to the lowest of them are included, so their order does
/// not matter. Later calls with the same `keys` omit them.
pub fn take_best_indexes(keys: &mut [i32], count: usize, min_key: i32) -> Vec<usize> {
    if count == 0 {
        return Vec::new();
    }
    let mut best = run_vectorized(
        #[inline(always)]
        || {
            let min_key = min_key
                .max(find_lower_bound(keys, count))
                .max(TAKEN_KEY + 1);
            // Each element has a key in its upper half and an index in its lower half.
            let mut best: Vec<i64> = Vec::with_capacity(keys.len().min(count.saturating_mul(2)));
            let (blocks, tail) = keys.as_chunks::<BLOCK_LEN>();
            let mut last_block = [TAKEN_KEY; BLOCK_LEN];
            last_block[..tail.len()].copy_from_slice(tail);
            for block_index in 0..blocks.len() + 1 {
                let block = blocks.get(block_index).unwrap_or(&last_block);
                let mut mask = 0;
                for (offset, &key) in block.iter().enumerate() {
                    mask |= u32::from(key >= min_key) << offset;
                }
                while mask != 0 {
                    let offset = mask.trailing_zeros() as usize;
                    best.push(
                        i64::from(block[offset]) << 32 | (block_index * BLOCK_LEN + offset) as i64,
                    );
                    mask &= mask - 1;
                }
            }
            best
        },
    );
    let mut start = best.len().saturating_sub(count);
    if start > 0 {
        let lowest_key = *best.select_nth_unstable(start).1 >> 32;
        for index in (0..start).rev() {
            if best[index] >> 32 == lowest_key {
                start -= 1;
                best.swap(index, start);
            }
        }
    }
    let indexes = best[start..].iter().map(|&element| element as u32 as usize);
    indexes.inspect(|&index| keys[index] = TAKEN_KEY).collect()
}

/// A lower bound of the `count`-th highest key: the `count`-th highest maximum of disjoint subsets.
#[inline(always)]
fn find_lower_bound(keys: &[i32], count: usize) -> i32 {
    if keys.len() / 4 < count {
        return TAKEN_KEY;
    }
    let subset_count = (2 * count).next_multiple_of(BLOCK_LEN);
    let mut maxima = vec![TAKEN_KEY; subset_count];
    for chunk in keys.chunks(subset_count) {
        for (maximum, &key) in maxima.iter_mut().zip(chunk) {
            *maximum = key.max(*maximum);
        }
    }
    *maxima.select_nth_unstable(subset_count - count).1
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
