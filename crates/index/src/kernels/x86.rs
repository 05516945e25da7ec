//! The code scan for AVX-512 and AVX2.

use std::arch::x86_64::*;

use super::sum_each_code;

#[inline]
#[target_feature(enable = "avx512bw,avx512vl,avx512vnni")]
pub fn sum_selected_avx512(levels: &[i8], codes: &[&[u8]], sums: &mut [i32]) {
    sum_each_code(levels, codes, sums, |blocks, code| {
        let mut sums = _mm512_setzero_si512();
        for (block, bits) in blocks.iter().zip(code) {
            let selection = _mm512_maskz_set1_epi8(u64::from_le_bytes(*bits), 1);
            // SAFETY: `block` has 64 bytes.
            let block = unsafe { _mm512_loadu_epi8(block.as_ptr()) };
            sums = _mm512_dpbusd_epi32(sums, selection, block);
        }
        _mm512_reduce_add_epi32(sums)
    });
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_selected_avx2(levels: &[i8], codes: &[&[u8]], sums: &mut [i32]) {
    const BYTE_ONES: i64 = 0x0101_0101_0101_0101;
    // Byte i of a block is selected by bit i % 8 of code byte i / 8.
    let byte_indexes: [__m256i; 2] =
        bytemuck::cast([0, 1, 2, 3, 4, 5, 6, 7].map(|index| index * BYTE_ONES));
    let bit_masks = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
    let ones = _mm256_set1_epi8(1);
    sum_each_code(levels, codes, sums, |blocks, code| {
        let mut sums = _mm256_setzero_si256();
        for (block, bits) in blocks.iter().zip(code) {
            let bits = _mm256_set1_epi64x(i64::from_le_bytes(*bits));
            let halves: [__m256i; 2] = bytemuck::cast(*block);
            let sum_pairs = |half: usize| {
                let masked =
                    _mm256_and_si256(_mm256_shuffle_epi8(bits, byte_indexes[half]), bit_masks);
                _mm256_maddubs_epi16(_mm256_min_epu8(masked, ones), halves[half])
            };
            let pairs = _mm256_add_epi16(sum_pairs(0), sum_pairs(1));
            sums = _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
        }
        bytemuck::cast::<_, [i32; 8]>(sums)
            .into_iter()
            .fold(0, i32::wrapping_add)
    });
}
