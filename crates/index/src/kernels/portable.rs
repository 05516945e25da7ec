//! Kernels that the compiler vectorizes for each instruction set.

use std::array;
use std::hint::black_box;

use super::RecordBatch;

const LANE_COUNT: usize = 16;

/// Aligned, because a store across cache lines is not forwarded to the loads that follow it.
#[repr(align(64))]
struct Lanes([f32; LANE_COUNT]);

/// Sums `compute_term` over all pairs, in an order that does not depend on the register width.
#[inline(always)]
fn sum_terms(left: &[f32], right: &[f32], compute_term: impl Fn(f32, f32) -> f32) -> f32 {
    assert_eq!(left.len(), right.len(), "vector dimensions differ");
    let (left_blocks, left_tail) = left.as_chunks::<{ 4 * LANE_COUNT }>();
    let (right_blocks, right_tail) = right.as_chunks::<{ 4 * LANE_COUNT }>();
    // With a nested loop over the quarters, the compiler emits gathers and scatters for AVX-512.
    let mut sums = [0.0; 4 * LANE_COUNT];
    for (left, right) in left_blocks.iter().zip(right_blocks) {
        for lane in 0..4 * LANE_COUNT {
            sums[lane] += compute_term(left[lane], right[lane]);
        }
    }
    let [first, second, third, fourth]: [[f32; LANE_COUNT]; 4] = bytemuck::cast(sums);
    let mut sums = Lanes([0.0; LANE_COUNT]);
    for lane in 0..LANE_COUNT {
        sums.0[lane] = (first[lane] + second[lane]) + (third[lane] + fourth[lane]);
    }
    // Without `black_box`, the compiler narrows the loops above to the width of the last additions.
    let sums: [f32; 4] = fold_quarters(&black_box(&sums).0);
    let [mut sum] = fold_quarters(&sums);
    for (&left, &right) in left_tail.iter().zip(right_tail) {
        sum += compute_term(left, right);
    }
    sum
}

#[inline(always)]
fn fold_quarters<const M: usize, const N: usize>(sums: &[f32; M]) -> [f32; N] {
    array::from_fn(|lane| (sums[lane] + sums[lane + N]) + (sums[lane + 2 * N] + sums[lane + 3 * N]))
}

#[inline(always)]
pub fn compute_dot(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |left, right| left * right)
}

#[inline(always)]
pub fn compute_squared_distance(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |left, right| (left - right) * (left - right))
}

#[inline(always)]
pub fn compute_manhattan_distance(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |left, right| (left - right).abs())
}

#[inline(always)]
pub fn quantize_vector(vector: &[f32], levels: &mut [i8]) -> f32 {
    round_to_levels(vector, levels, 127.0, |bits| bits as i8)
}

#[inline(always)]
pub fn quantize_finely(vector: &[f32], levels: &mut [i16]) -> f32 {
    let max_level = ((1 << 24) / vector.len()).min(i16::MAX as usize);
    round_to_levels(vector, levels, max_level as f32, |bits| bits as i16)
}

#[inline(always)]
fn round_to_levels<T>(
    vector: &[f32],
    levels: &mut [T],
    max_level: f32,
    truncate_bits: impl Fn(u32) -> T,
) -> f32 {
    /// Adding 1.5 * 2^23 leaves the rounded integer in the low mantissa bits.
    const ROUNDING_OFFSET: f32 = 12_582_912.0;
    assert_eq!(vector.len(), levels.len());
    // Non-negative floats are ordered like their bits, and an integer maximum vectorizes.
    let max_bits = vector
        .iter()
        .fold(0, |max, value| value.abs().to_bits().max(max));
    let step = (f32::from_bits(max_bits) / max_level).max(f32::MIN_POSITIVE);
    let factor = step.recip();
    for (level, value) in levels.iter_mut().zip(vector) {
        *level = truncate_bits((value * factor + ROUNDING_OFFSET).to_bits());
    }
    step
}

#[inline(always)]
pub fn rotate_vector(vector: &mut [f32], signs: &[f32]) {
    let dimension = vector.len();
    let window_len = 1 << dimension.ilog2();
    for (round, signs) in signs.chunks_exact(dimension).enumerate() {
        for (value, sign) in vector.iter_mut().zip(signs) {
            *value *= sign;
        }
        let start = round % 2 * (dimension - window_len);
        apply_hadamard(&mut vector[start..start + window_len]);
        if window_len < dimension {
            // The two windows may barely overlap, so this mixes the halves.
            apply_butterflies(vector, std::f32::consts::FRAC_1_SQRT_2);
        }
    }
}

#[inline(always)]
fn apply_hadamard(values: &mut [f32]) {
    let factor = (values.len() as f32).sqrt().recip();
    for lanes in values.as_chunks_mut().0 {
        let mixed = mix_lanes::<8>(mix_lanes::<4>(mix_lanes::<2>(mix_lanes::<1>(*lanes))));
        // `black_box` keeps the compiler from vectorizing across iterations with gathers.
        *black_box(lanes) = array::from_fn(|lane| mixed[lane] * factor);
    }
    let mut block_len = 2 * LANE_COUNT;
    while block_len <= values.len() {
        for block in values.chunks_exact_mut(block_len) {
            apply_butterflies(block, 1.0);
        }
        block_len *= 2;
    }
}

#[inline(always)]
fn mix_lanes<const STRIDE: usize>(lanes: [f32; LANE_COUNT]) -> [f32; LANE_COUNT] {
    array::from_fn(|lane| {
        let sign = if lane & STRIDE == 0 { 1.0 } else { -1.0 };
        lanes[lane ^ STRIDE] + sign * lanes[lane]
    })
}

#[inline(always)]
fn apply_butterflies(block: &mut [f32], factor: f32) {
    let (low, high) = block.split_at_mut(block.len() / 2);
    for (low, high) in low.iter_mut().zip(high) {
        (*low, *high) = ((*low + *high) * factor, (*low - *high) * factor);
    }
}

#[cfg(not(target_arch = "aarch64"))]
pub fn sum_selected(levels: &[i8], codes: &RecordBatch, start: usize, sums: &mut [i32]) {
    let add_block = |sum: i32, block: &[i8; 64], bytes: [u8; 8]| {
        (0..64).fold(sum, |sum, index| {
            sum + i32::from(block[index]) * i32::from(bytes[index % 8] >> (index / 8) & 1)
        })
    };
    codes.sum_records(levels, start, sums, 0, add_block, |sums| sums);
}

pub fn sum_products(levels: &[i16], vectors: &RecordBatch, sums: &mut [i32]) {
    let add_block = |sum: i32, block: &[i16; 64], values: [i8; 64]| {
        (0..64).fold(sum, |sum, index| {
            sum.wrapping_add(i32::from(block[index]) * i32::from(values[index]))
        })
    };
    vectors.sum_records(levels, 0, sums, 0, add_block, |sums| sums);
}
