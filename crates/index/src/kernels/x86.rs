//! The integer kernels for AVX-512 and AVX2.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::RecordBatch;
use super::keys::{bisect_by_count, select_by_masks};

/// Word `j` has bit `j` of each byte.
const BIT_MASKS: [u64; 8] = {
    const ONES: u64 = 0x0101_0101_0101_0101;
    [
        ONES,
        ONES << 1,
        ONES << 2,
        ONES << 3,
        ONES << 4,
        ONES << 5,
        ONES << 6,
        ONES << 7,
    ]
};

/// A 16-bit accumulator receives four levels per 64 dimensions, each times at most 8.
const MAX_NARROW_SUM_DIMENSION: usize = 512;

#[inline]
#[target_feature(enable = "avx512bw,avx512vl,avx512vnni")]
pub fn sum_selected_avx512(levels: &[i8], codes: &RecordBatch, start: usize, sums: &mut [i32]) {
    let add_block = |sums, block: &[i8; 64], bits: i64| {
        let weights = _mm512_and_si512(_mm512_set1_epi64(bits), cast(BIT_MASKS));
        _mm512_dpbusd_epi32(sums, weights, cast(*block))
    };
    // The sums in word `j` are `1 << j` times too large.
    let shifts = _mm512_setr_epi32(0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6, 7, 7);
    codes.sum_records(
        levels,
        start,
        sums,
        _mm512_setzero_si512(),
        add_block,
        |group| {
            reduce_pairs(
                _mm512_srav_epi32(add_within_words(group[0], group[1]), shifts),
                _mm512_srav_epi32(add_within_words(group[2], group[3]), shifts),
            )
        },
    );
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vl,avx512vnni")]
pub fn sum_products_avx512(levels: &[i16], vectors: &RecordBatch, sums: &mut [i32]) {
    // Each half has an accumulator, which hides the latency of the multiplication.
    let add_block = |sums: [__m512i; 2], block: &[i16; 64], values: [__m256i; 2]| {
        let halves: [__m512i; 2] = cast(*block);
        [
            _mm512_dpwssd_epi32(sums[0], _mm512_cvtepi8_epi16(values[0]), halves[0]),
            _mm512_dpwssd_epi32(sums[1], _mm512_cvtepi8_epi16(values[1]), halves[1]),
        ]
    };
    let add_halves = |sums: [__m512i; 2]| _mm512_add_epi32(sums[0], sums[1]);
    vectors.sum_records(
        levels,
        0,
        sums,
        [_mm512_setzero_si512(); 2],
        add_block,
        |group| {
            reduce_pairs(
                add_within_words(add_halves(group[0]), add_halves(group[1])),
                add_within_words(add_halves(group[2]), add_halves(group[3])),
            )
        },
    );
}

/// Calls `visit_block` with the first index of each 16 `keys`, and the mask of those that are at
/// least `min_key`.
#[inline]
#[target_feature(enable = "avx512f")]
fn compare_keys(keys: &[i32], min_key: i32, mut visit_block: impl FnMut(usize, u16)) {
    let (blocks, tail) = keys.as_chunks::<16>();
    let min_keys = _mm512_set1_epi32(min_key);
    for (block_index, &block) in blocks.iter().enumerate() {
        visit_block(
            16 * block_index,
            _mm512_cmpge_epi32_mask(cast(block), min_keys),
        );
    }
    let tail_mask = (1 << tail.len()) - 1;
    // SAFETY: the mask selects the elements of `tail`.
    let tail = unsafe { _mm512_maskz_loadu_epi32(tail_mask, tail.as_ptr()) };
    visit_block(
        16 * blocks.len(),
        _mm512_mask_cmpge_epi32_mask(tail_mask, tail, min_keys),
    );
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn count_keys_avx512(keys: &[i32], min_key: i32) -> usize {
    let mut count = 0;
    compare_keys(keys, min_key, |_, mask| count += mask.count_ones() as usize);
    count
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn bisect_keys_avx512(keys: &[i32], rank: usize) -> i32 {
    bisect_by_count(keys, rank, |min_key| count_keys_avx512(keys, min_key))
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn select_keys_avx512(keys: &[i32], min_key: i32, indexes: &mut Vec<u32>) {
    let offsets = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    indexes.reserve(keys.len() + 16);
    let (output, mut len) = (indexes.as_mut_ptr(), indexes.len());
    compare_keys(keys, min_key, |first_index, mask| {
        let block = _mm512_add_epi32(offsets, _mm512_set1_epi32(first_index as i32));
        // SAFETY: `len` has grown by at most `keys.len()`, so 16 more elements are reserved.
        unsafe {
            _mm512_storeu_si512(
                output.add(len).cast(),
                _mm512_maskz_compress_epi32(mask, block),
            );
        }
        len += mask.count_ones() as usize;
    });
    // SAFETY: the stores initialized the first `len` elements.
    unsafe { indexes.set_len(len) };
}

/// Each 64-bit word of the result holds the sum of that word in `left`, then that in `right`.
#[inline]
#[target_feature(enable = "avx512f")]
fn add_within_words(left: __m512i, right: __m512i) -> __m512i {
    _mm512_add_epi32(
        _mm512_mask_shuffle_epi32::<_MM_PERM_CDAB>(left, 0xaaaa, right),
        _mm512_mask_shuffle_epi32::<_MM_PERM_CDAB>(right, 0x5555, left),
    )
}

/// Completes the sums of two results of `add_within_words`.
#[inline]
#[target_feature(enable = "avx512f")]
fn reduce_pairs(first: __m512i, second: __m512i) -> [i32; 4] {
    let sums = _mm512_add_epi32(
        _mm512_unpacklo_epi64(first, second),
        _mm512_unpackhi_epi64(first, second),
    );
    add_lanes(_mm256_add_epi32(
        _mm512_castsi512_si256(sums),
        _mm512_extracti64x4_epi64::<1>(sums),
    ))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_selected_avx2(levels: &[i8], codes: &RecordBatch, start: usize, sums: &mut [i32]) {
    if levels.len() <= MAX_NARROW_SUM_DIMENSION {
        return sum_selected_narrowly(levels, codes, start, sums);
    }
    let bit_masks: [__m256i; 2] = cast(BIT_MASKS);
    let add_block = |sums, block: &[i8; 64], bits: i64| {
        let bits = _mm256_set1_epi64x(bits);
        let halves: [__m256i; 2] = cast(*block);
        let sum_pairs = |half: usize| {
            let masked = _mm256_and_si256(bits, bit_masks[half]);
            _mm256_maddubs_epi16(_mm256_min_epu8(masked, _mm256_set1_epi8(1)), halves[half])
        };
        let pairs = _mm256_add_epi16(sum_pairs(0), sum_pairs(1));
        _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)))
    };
    codes.sum_records(
        levels,
        start,
        sums,
        _mm256_setzero_si256(),
        add_block,
        |group| reduce_group(group),
    );
}

/// `sum_selected` with 16-bit accumulators, which takes 7 instructions per block instead of 9.
#[inline]
#[target_feature(enable = "avx2")]
fn sum_selected_narrowly(levels: &[i8], codes: &RecordBatch, start: usize, sums: &mut [i32]) {
    let [bit_masks, _]: [__m256i; 2] = cast(BIT_MASKS);
    let add_block = |sums, block: &[i8; 64], bits: i64| {
        let bits = _mm256_set1_epi64x(bits);
        let halves: [__m256i; 2] = cast(*block);
        let sum_pairs = |bits, half| _mm256_maddubs_epi16(_mm256_and_si256(bits, bit_masks), half);
        let high_pairs = sum_pairs(_mm256_srli_epi64::<4>(bits), halves[1]);
        _mm256_add_epi16(
            sums,
            _mm256_add_epi16(sum_pairs(bits, halves[0]), high_pairs),
        )
    };
    // The sums in word `j` are `1 << j` times too large. These factors make all 8 times too large.
    let factors: __m256i = cast([[8_i16; 4], [4; 4], [2; 4], [1; 4]]);
    codes.sum_records(
        levels,
        start,
        sums,
        _mm256_setzero_si256(),
        add_block,
        |[first, second, third, fourth]| {
            let widen_sums = |sums| _mm256_madd_epi16(sums, factors);
            let group = [
                widen_sums(first),
                widen_sums(second),
                widen_sums(third),
                widen_sums(fourth),
            ];
            cast(_mm_srai_epi32::<3>(cast(reduce_group(group))))
        },
    );
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_products_avx2(levels: &[i16], vectors: &RecordBatch, sums: &mut [i32]) {
    let add_block = |mut sums, block: &[i16; 64], values: [__m128i; 4]| {
        let quarters: [__m256i; 4] = cast(*block);
        for index in 0..4 {
            let products = _mm256_madd_epi16(_mm256_cvtepi8_epi16(values[index]), quarters[index]);
            sums = _mm256_add_epi32(sums, products);
        }
        sums
    };
    vectors.sum_records(
        levels,
        0,
        sums,
        _mm256_setzero_si256(),
        add_block,
        |group| reduce_group(group),
    );
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn reduce_group(group: [__m256i; 4]) -> [i32; 4] {
    let add_interleaved = |left, right| {
        _mm256_add_epi32(
            _mm256_unpacklo_epi32(left, right),
            _mm256_unpackhi_epi32(left, right),
        )
    };
    let (low, high) = (
        add_interleaved(group[0], group[1]),
        add_interleaved(group[2], group[3]),
    );
    add_lanes(_mm256_add_epi32(
        _mm256_unpacklo_epi64(low, high),
        _mm256_unpackhi_epi64(low, high),
    ))
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_lanes(sums: __m256i) -> [i32; 4] {
    cast(_mm_add_epi32(
        _mm256_castsi256_si128(sums),
        _mm256_extracti128_si256::<1>(sums),
    ))
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn select_keys_avx2(keys: &[i32], min_key: i32, indexes: &mut Vec<u32>) {
    let min_keys = _mm256_set1_epi32(min_key);
    select_by_masks(keys, min_key, indexes, |block| {
        let mut lower_bits = 0;
        for (index, &keys) in block.as_chunks::<8>().0.iter().enumerate() {
            let is_lower = _mm256_castsi256_ps(_mm256_cmpgt_epi32(min_keys, cast(keys)));
            lower_bits |= (_mm256_movemask_ps(is_lower) as u64) << (8 * index);
        }
        !lower_bits
    });
}
