//! Tests 64 codes at a time for membership in an arbitrary set.

use std::ops::Range;

/// The codes of 64 consecutive entries.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub(super) struct CodeLine(pub [u8; 64]);

/// Bit `code / 16` of element `code % 16` is set for each member, which suits a byte shuffle.
#[derive(Clone, Copy, Default)]
pub(super) struct CodeSet([u16; 16]);

impl CodeSet {
    pub fn from_range(codes: Range<u8>) -> Self {
        let mut set = Self::default();
        set.insert_range(codes);
        set
    }

    pub fn insert_range(&mut self, codes: Range<u8>) {
        for (low_bits, element) in (0..).zip(&mut self.0) {
            let select_below = |bound: u8| (1_u32 << ((u32::from(bound) + 15 - low_bits) / 16)) - 1;
            *element |= (select_below(codes.end) & !select_below(codes.start)) as u16;
        }
    }

    fn match_line(&self, line: &CodeLine) -> u64 {
        line.0.iter().rfold(0, |mask, &code| {
            2 * mask + u64::from(self.0[usize::from(code % 16)] >> (code / 16) & 1)
        })
    }
}

/// A condition on a key, as far as the key's code decides it.
#[derive(Clone, Copy)]
pub(super) struct CodeTest {
    pub possible: CodeSet,
    /// A subset of `possible`.
    pub certain: CodeSet,
}

/// A `CodeTest` in the form that this CPU evaluates fastest.
#[derive(Clone, Copy)]
pub(super) enum LineMatcher {
    Portable(CodeTest),
    /// The low and the high bytes of both sets. Invariant: the CPU has AVX2.
    #[cfg(target_arch = "x86_64")]
    Avx2([[[u8; 16]; 2]; 2]),
}

impl LineMatcher {
    pub fn new(test: CodeTest) -> Self {
        #[cfg(target_arch = "x86_64")]
        if std::arch::is_x86_feature_detected!("avx2") {
            let split_bytes =
                |set: CodeSet| [0, 1].map(|half| set.0.map(|bits| bits.to_le_bytes()[half]));
            return Self::Avx2([test.possible, test.certain].map(split_bytes));
        }
        Self::Portable(test)
    }

    /// Returns the masks of the possible and of the certain codes. Call it in `run_vectorized`.
    #[inline(always)]
    pub fn match_line(&self, line: &CodeLine) -> [u64; 2] {
        match self {
            Self::Portable(test) => [test.possible, test.certain].map(|set| set.match_line(line)),
            #[cfg(target_arch = "x86_64")]
            // SAFETY: by the invariant of the variant.
            Self::Avx2(tables) => unsafe { match_line_avx2(tables, line) },
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
fn match_line_avx2(tables: &[[[u8; 16]; 2]; 2], line: &CodeLine) -> [u64; 2] {
    use std::arch::x86_64::*;

    let powers = _mm256_set1_epi64x(0x8040_2010_0804_0201_u64 as i64);
    let halves: [__m256i; 2] = bytemuck::cast(line.0);
    let mut masks = [0; 2];
    for (half_index, codes) in halves.into_iter().enumerate() {
        let high_bits = _mm256_and_si256(_mm256_srli_epi16::<4>(codes), _mm256_set1_epi8(15));
        let bits = _mm256_shuffle_epi8(powers, high_bits);
        // A shuffle yields zero for an index from 128, so each code reads one of the two tables.
        let flipped_codes = _mm256_xor_si256(codes, _mm256_set1_epi8(i8::MIN));
        for (mask, [low, high]) in masks.iter_mut().zip(tables) {
            let elements = _mm256_or_si256(
                _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(bytemuck::cast(*low)), codes),
                _mm256_shuffle_epi8(
                    _mm256_broadcastsi128_si256(bytemuck::cast(*high)),
                    flipped_codes,
                ),
            );
            let members = _mm256_cmpeq_epi8(_mm256_and_si256(elements, bits), bits);
            *mask |= u64::from(_mm256_movemask_epi8(members) as u32) << (32 * half_index);
        }
    }
    masks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_matchers_find_exactly_the_codes_of_each_range() {
        let lines =
            [0, 1, 2, 3].map(|line| CodeLine(std::array::from_fn(|i| (4 * i + line) as u8)));
        for (start, end) in (0..=255).flat_map(|start| (0..=255).map(move |end| (start, end))) {
            let ranges = [start..end, end / 2..start];
            let [possible, certain] = ranges.clone().map(CodeSet::from_range);
            let test = CodeTest { possible, certain };
            for line in &lines {
                let expected = ranges.each_ref().map(|range| {
                    (line.0.iter())
                        .rfold(0, |mask, code| 2 * mask + u64::from(range.contains(code)))
                });
                for matcher in [LineMatcher::new(test), LineMatcher::Portable(test)] {
                    assert_eq!(matcher.match_line(line), expected, "{ranges:?}");
                }
            }
        }
    }
}
