//! The code scan for NEON.

use std::arch::aarch64::*;

pub fn sum_selected(levels: &[i8], codes: &[&[u8]], sums: &mut [i32]) {
    // SAFETY: NEON is part of the AArch64 baseline.
    unsafe { sum_selected_neon(levels, codes, sums) }
}

#[target_feature(enable = "neon")]
fn sum_selected_neon(levels: &[i8], codes: &[&[u8]], sums: &mut [i32]) {
    let bit_masks = vreinterpretq_u8_u64(vdupq_n_u64(0x8040_2010_0804_0201));
    let add_block = |sums, block: &[i8; 64], bits| {
        let bits = vreinterpretq_u8_u64(vdupq_n_u64(bits));
        // Byte i of a block is selected by bit i % 8 of code byte i / 8.
        let mut byte_indexes = vcombine_u8(vdup_n_u8(0), vdup_n_u8(1));
        let mut block_sums = vdupq_n_s16(0);
        for quarter in bytemuck::cast::<_, [int8x16_t; 4]>(*block) {
            let selection = vtstq_u8(vqtbl1q_u8(bits, byte_indexes), bit_masks);
            block_sums = vpadalq_s8(
                block_sums,
                vandq_s8(quarter, vreinterpretq_s8_u8(selection)),
            );
            byte_indexes = vaddq_u8(byte_indexes, vdupq_n_u8(2));
        }
        vpadalq_s16(sums, block_sums)
    };
    super::sum_code_groups(levels, codes, sums, vdupq_n_s32(0), add_block, |group| {
        bytemuck::cast(vpaddq_s32(
            vpaddq_s32(group[0], group[1]),
            vpaddq_s32(group[2], group[3]),
        ))
    });
}
