//! Functions for loops that the compiler vectorizes.

use std::mem::MaybeUninit;

/// Compiles `function` for AVX2 and the bit manipulation instructions too, and calls that version
/// if the CPU has them. It affects only inlined code, so `function` needs `#[inline(always)]`.
#[inline(always)]
pub fn run_vectorized<T>(function: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::is_x86_feature_detected as has_feature;

        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
        fn run_avx2<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        if has_feature!("avx2")
            && has_feature!("bmi1")
            && has_feature!("bmi2")
            && has_feature!("popcnt")
        {
            // SAFETY: the CPU has all features that `run_avx2` enables.
            return unsafe { run_avx2(function) };
        }
    }
    function()
}

/// Appends `create_value(0..count)`, in ascending order, and may call it with up to 8 further indexes. Writing whole
/// blocks avoids a mispredicted loop exit for each short sequence.
#[inline(always)]
pub fn extend_in_blocks<T: Copy>(
    values: &mut Vec<T>,
    count: usize,
    create_value: impl Fn(usize) -> T,
) {
    const BLOCK_LEN: usize = 8;
    values.reserve(count + BLOCK_LEN);
    let (blocks, _) = values.spare_capacity_mut().as_chunks_mut::<BLOCK_LEN>();
    let mut start = 0;
    for block in &mut blocks[..count.div_ceil(BLOCK_LEN)] {
        for (offset, slot) in block.iter_mut().enumerate() {
            slot.write(create_value(start + offset));
        }
        // `black_box` keeps the compiler from unrolling this loop, which mostly has one iteration.
        start = std::hint::black_box(start + BLOCK_LEN);
    }
    // SAFETY: the loop initialized at least `count` slots of the spare capacity.
    unsafe { values.set_len(values.len() + count) };
}

/// Appends values to a vector without a branch on whether each is appended.
pub struct Appender<'a, T: Copy> {
    values: &'a mut Vec<T>,
    /// The spare capacity of `values`. Invariant: its first `count` slots are initialized.
    slots: *mut [MaybeUninit<T>],
    count: usize,
}

impl<'a, T: Copy> Appender<'a, T> {
    /// `push_if` may be called up to `max_count` times.
    #[inline(always)]
    pub fn new(values: &'a mut Vec<T>, max_count: usize) -> Self {
        values.reserve(max_count);
        Self {
            slots: &raw mut values.spare_capacity_mut()[..max_count],
            values,
            count: 0,
        }
    }

    #[inline(always)]
    pub fn push_if(&mut self, is_appended: bool, value: T) {
        // SAFETY: the buffer of `values` is borrowed exclusively, and is not reallocated.
        let slots = unsafe { &mut *self.slots };
        slots[self.count].write(value);
        self.count += usize::from(is_appended);
    }
}

impl<T: Copy> Drop for Appender<'_, T> {
    #[inline(always)]
    fn drop(&mut self) {
        // SAFETY: by the invariant of `slots`.
        unsafe { self.values.set_len(self.values.len() + self.count) };
    }
}

/// Appends each value of `items` whose flag is true, without a branch on that flag.
#[inline(always)]
pub fn extend_branchless<T: Copy>(
    values: &mut Vec<T>,
    items: impl ExactSizeIterator<Item = (T, bool)>,
) {
    let mut appender = Appender::new(values, items.len());
    for (value, is_appended) in items {
        appender.push_if(is_appended, value);
    }
}

/// Like `Vec::retain` without a branch on `is_retained`, so that its cache misses overlap.
#[inline(always)]
pub fn retain_branchless<T: Copy>(values: &mut Vec<T>, mut is_retained: impl FnMut(T) -> bool) {
    let (slots, mut len) = (&mut values[..], 0);
    for index in 0..slots.len() {
        let value = slots[index];
        slots[len] = value;
        len += usize::from(is_retained(value));
    }
    values.truncate(len);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn branchless_extension_appends_exactly_the_flagged_values() {
        let (mut values, mut expected) = (Vec::new(), Vec::new());
        for count in 0..40 {
            extend_branchless(&mut values, (0..count).map(|value| (value, value % 3 == 1)));
            expected.extend((1..count).step_by(3));
            assert_eq!(values, expected);
        }
    }

    #[test]
    fn extension_in_blocks_appends_exactly_the_requested_values() {
        let (mut values, mut expected) = (Vec::new(), Vec::new());
        for count in 0..40 {
            extend_in_blocks(&mut values, count, |index| 100 * count + index);
            expected.extend(100 * count..101 * count);
            assert_eq!(values, expected);
        }
    }
}
