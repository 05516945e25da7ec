//! The code scan for NEON.

use std::arch::aarch64::*;

use super::RecordBatch;

pub fn sum_selected(levels: &[i8], codes: &RecordBatch, start: usize, sums: &mut [i32]) {
    // SAFETY: NEON is part of the AArch64 baseline.
    unsafe { sum_selected_neon(levels, codes, start, sums) }
}

#[target_feature(enable = "neon")]
fn sum_selected_neon(levels: &[i8], codes: &RecordBatch, start: usize, sums: &mut [i32]) {
    let add_block = |sums, block: &[i8; 64], bits: u64| {
        let bits = vreinterpretq_u8_u64(vdupq_n_u64(bits));
        let mut bit_masks = vcombine_u8(vdup_n_u8(1), vdup_n_u8(2));
        let mut block_sums = vdupq_n_s16(0);
        for quarter in bytemuck::cast::<_, [int8x16_t; 4]>(*block) {
            let selection = vtstq_u8(bits, bit_masks);
            block_sums = vpadalq_s8(
                block_sums,
                vandq_s8(quarter, vreinterpretq_s8_u8(selection)),
            );
            bit_masks = vshlq_n_u8::<2>(bit_masks);
        }
        vpadalq_s16(sums, block_sums)
    };
    codes.sum_records(levels, start, sums, vdupq_n_s32(0), add_block, |group| {
        bytemuck::cast(vpaddq_s32(
            vpaddq_s32(group[0], group[1]),
            vpaddq_s32(group[2], group[3]),
        ))
    });
}
