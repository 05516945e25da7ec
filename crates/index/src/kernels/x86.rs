//! The code scan for AVX-512 and AVX2.

use std::arch::x86_64::*;

use super::sum_code_groups;

#[inline]
#[target_feature(enable = "avx512bw,avx512vl,avx512vnni")]
pub fn sum_selected_avx512(levels: &[i8], codes: &[&[u8]], sums: &mut [i32]) {
    let add_block = |sums, block: &[i8; 64], bits| {
        _mm512_dpbusd_epi32(
            sums,
            _mm512_maskz_set1_epi8(bits, 1),
            bytemuck::cast(*block),
        )
    };
    let add_halves = |sums| {
        _mm256_add_epi32(
            _mm512_castsi512_si256(sums),
            _mm512_extracti64x4_epi64::<1>(sums),
        )
    };
    sum_code_groups(
        levels,
        codes,
        sums,
        _mm512_setzero_si512(),
        add_block,
        |group| {
            reduce_group([
                add_halves(group[0]),
                add_halves(group[1]),
                add_halves(group[2]),
                add_halves(group[3]),
            ])
        },
    );
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn sum_selected_avx2(levels: &[i8], codes: &[&[u8]], sums: &mut [i32]) {
    const BYTE_ONES: i64 = 0x0101_0101_0101_0101;
    // Byte i of a block is selected by bit i % 8 of code byte i / 8.
    let byte_indexes: [__m256i; 2] =
        bytemuck::cast([0, 1, 2, 3, 4, 5, 6, 7].map(|index| index * BYTE_ONES));
    let bit_masks = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
    let add_block = |sums, block: &[i8; 64], bits: u64| {
        let bits = _mm256_set1_epi64x(bits as i64);
        let halves: [__m256i; 2] = bytemuck::cast(*block);
        let sum_pairs = |half: usize| {
            let masked = _mm256_and_si256(_mm256_shuffle_epi8(bits, byte_indexes[half]), bit_masks);
            _mm256_maddubs_epi16(_mm256_min_epu8(masked, _mm256_set1_epi8(1)), halves[half])
        };
        let pairs = _mm256_add_epi16(sum_pairs(0), sum_pairs(1));
        _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)))
    };
    sum_code_groups(
        levels,
        codes,
        sums,
        _mm256_setzero_si256(),
        add_block,
        |group| reduce_group(group),
    );
}

#[inline]
#[target_feature(enable = "avx2")]
fn reduce_group(group: [__m256i; 4]) -> [i32; 4] {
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
    let sums = _mm256_add_epi32(
        _mm256_unpacklo_epi64(low, high),
        _mm256_unpackhi_epi64(low, high),
    );
    bytemuck::cast(_mm_add_epi32(
        _mm256_castsi256_si128(sums),
        _mm256_extracti128_si256::<1>(sums),
    ))
}
