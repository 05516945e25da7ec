//! Selection and sorting of integer keys by counting, which needs almost no unpredictable branch.

use std::{cell::Cell, hint::select_unpredictable};

use liveshard_rows::extend_in_blocks;

/// How many keys `rank_keys` compares with each other key at once.
const RANK_BLOCK_LEN: usize = 32;

#[inline(always)]
pub fn count_keys(keys: &[i32], min_key: i32) -> usize {
    assert!(u32::try_from(keys.len()).is_ok());
    (keys.iter()).fold(0_u32, |count, &key| {
        count.wrapping_add(u32::from(key >= min_key))
    }) as usize
}

#[inline(always)]
pub fn select_keys(keys: &[i32], min_key: i32, indexes: &mut Vec<u32>) {
    select_by_masks(keys, min_key, indexes, |block| compare_keys(block, min_key));
}

/// Returns the mask of those of up to 64 `keys` that are at least `min_key`.
#[inline(always)]
fn compare_keys(keys: &[i32], min_key: i32) -> u64 {
    let bits = keys.iter().enumerate();
    bits.fold(0, |mask, (offset, &key)| {
        mask | u64::from(key >= min_key) << offset
    })
}

/// `compare_block` is equivalent to `compare_keys`.
#[inline(always)]
pub fn select_by_masks(
    keys: &[i32],
    min_key: i32,
    indexes: &mut Vec<u32>,
    compare_block: impl Fn(&[i32; 64]) -> u64,
) {
    let (blocks, tail) = keys.as_chunks();
    let mut append_indexes = |mask: u64, first_index: usize| {
        let remaining_bits = Cell::new(mask);
        extend_in_blocks(indexes, mask.count_ones() as usize, |_| {
            let bits = remaining_bits.get();
            remaining_bits.set(bits & bits.wrapping_sub(1));
            (first_index as u32).wrapping_add(bits.trailing_zeros())
        });
    };
    for (block_index, block) in blocks.iter().enumerate() {
        append_indexes(compare_block(block), 64 * block_index);
    }
    append_indexes(compare_keys(tail, min_key), 64 * blocks.len());
}

#[inline(always)]
pub fn bisect_keys(keys: &[i32], rank: usize) -> i32 {
    bisect_by_count(
        keys,
        rank,
        #[inline(always)]
        |min_key| count_keys(keys, min_key),
    )
}

/// `count_keys` returns how many `keys` are at least its argument.
#[inline(always)]
pub fn bisect_by_count(keys: &[i32], rank: usize, count_keys: impl Fn(i32) -> usize) -> i32 {
    assert!((1..=keys.len()).contains(&rank));
    // The result is in `low..=high`.
    let (mut low, mut high) = (i32::MAX, i32::MIN);
    for &key in keys {
        (low, high) = (low.min(key), high.max(key));
    }
    while low < high {
        let middle = ((i64::from(low) + i64::from(high) + 1) >> 1) as i32;
        let count = count_keys(middle);
        if count == rank {
            // The offset of a key below `middle` wraps around.
            let offsets = keys.iter().map(|key| key.wrapping_sub(middle) as u32);
            return middle.wrapping_add_unsigned(offsets.fold(u32::MAX, u32::min));
        }
        (low, high) = select_unpredictable(count > rank, (middle, high), (low, middle - 1));
    }
    low
}

#[inline(always)]
pub fn rank_keys(keys: &[i32], ranks: &mut [u32]) {
    assert_eq!(keys.len(), ranks.len());
    for (block_index, ranks) in ranks.chunks_mut(RANK_BLOCK_LEN).enumerate() {
        let (earlier_keys, later_keys) = keys.split_at(block_index * RANK_BLOCK_LEN);
        let (block_keys, later_keys) = later_keys.split_at(ranks.len());
        let (mut block, mut counts) = ([0; RANK_BLOCK_LEN], [0_u32; RANK_BLOCK_LEN]);
        block[..ranks.len()].copy_from_slice(block_keys);
        // `black_box` keeps the compiler from vectorizing across the other keys instead of the lanes.
        for &other in earlier_keys {
            std::hint::black_box(());
            for lane in 0..RANK_BLOCK_LEN {
                counts[lane] = counts[lane].wrapping_add(u32::from(other <= block[lane]));
            }
        }
        for (&other, other_lane) in block_keys.iter().zip(0_u32..) {
            std::hint::black_box(());
            for lane in 0..RANK_BLOCK_LEN {
                let is_earlier_tie = (other == block[lane]) & (other_lane < lane as u32);
                counts[lane] =
                    counts[lane].wrapping_add(u32::from((other < block[lane]) | is_earlier_tie));
            }
        }
        for &other in later_keys {
            std::hint::black_box(());
            for lane in 0..RANK_BLOCK_LEN {
                counts[lane] = counts[lane].wrapping_add(u32::from(other < block[lane]));
            }
        }
        ranks.copy_from_slice(&counts[..ranks.len()]);
    }
}
