//! The code scan for NEON.

use std::arch::aarch64::*;

pub fn sum_selected(levels: &[i8], codes: &[&[u8]], sums: &mut [i32]) {
    super::sum_each_code(levels, codes, sums, |blocks, code| {
        // SAFETY: NEON is part of the AArch64 baseline, and each load reads one 16-byte array.
        unsafe {
            let bit_masks = vreinterpretq_u8_u64(vdupq_n_u64(0x8040_2010_0804_0201));
            let mut sums = vdupq_n_s32(0);
            for (block, bits) in blocks.iter().zip(code) {
                let bits = vreinterpretq_u8_u64(vdupq_n_u64(u64::from_le_bytes(*bits)));
                // Byte i of a block is selected by bit i % 8 of code byte i / 8.
                let mut byte_indexes = vcombine_u8(vdup_n_u8(0), vdup_n_u8(1));
                let mut block_sums = vdupq_n_s16(0);
                for quarter in block.as_chunks::<16>().0 {
                    let selection = vtstq_u8(vqtbl1q_u8(bits, byte_indexes), bit_masks);
                    let selected =
                        vandq_s8(vld1q_s8(quarter.as_ptr()), vreinterpretq_s8_u8(selection));
                    block_sums = vpadalq_s8(block_sums, selected);
                    byte_indexes = vaddq_u8(byte_indexes, vdupq_n_u8(2));
                }
                sums = vpadalq_s16(sums, block_sums);
            }
            vaddvq_s32(sums)
        }
    });
}
