//! Makes a scan of more entries than the queue holds independent of their order, which differs between
//! replicas. See `journal/bugs/search/order-of-long-scans.md`.

use super::{MAX_QUEUE_LEN, Scanner};
use crate::selection::{find_nth_highest, to_sort_key};

/// A scan retains this many entries, and those with the same bound as the last.
const RETAINED_COUNT: usize = MAX_QUEUE_LEN / 2;

struct RetainedEntry<'a> {
    entry: &'a [u8],
    source_index: u32,
    sum: i32,
    /// The sort key of the score's upper bound.
    key: i32,
}

/// The entries with the best upper bounds among those that have left the queue, in their order there.
#[derive(Default)]
pub(super) struct RetainedEntries<'a> {
    entries: Vec<RetainedEntry<'a>>,
    /// Each entry with a lower key was dropped, and no other one.
    min_key: Option<i32>,
}

impl RetainedEntries<'_> {
    fn drop_surplus(&mut self) {
        if self.entries.len() > RETAINED_COUNT {
            let mut keys = Vec::from_iter(self.entries.iter().map(|entry| entry.key));
            let min_key = find_nth_highest(&mut keys, RETAINED_COUNT);
            self.entries.retain(|entry| entry.key >= min_key);
            self.min_key = Some(min_key);
        }
    }
}

impl<'a> Scanner<'a> {
    /// Empties the queue into `retained`, and leaves the pool unchanged.
    pub(super) fn retain_queued_entries(&mut self, retained: &mut RetainedEntries<'a>) {
        let (sums, keys) = self.compute_upper_bounds();
        let min_key = retained.min_key.unwrap_or(i32::MIN);
        let indexes = (0..keys.len()).filter(|&index| keys[index] >= min_key);
        retained.entries.extend(indexes.map(|index| RetainedEntry {
            entry: self.queued_entries.get_record(index),
            source_index: self.find_source_index(index),
            sum: sums[index],
            key: keys[index],
        }));
        self.clear_queue();
        if retained.entries.len() > RETAINED_COUNT + RETAINED_COUNT / 2 {
            retained.drop_surplus();
        }
    }

    /// Admits the queued and the retained entries as one batch. Returns false if a dropped entry can reach
    /// the pool's thresholds.
    pub(super) fn admit_retained_entries(&mut self, mut retained: RetainedEntries<'a>) -> bool {
        if retained.entries.is_empty() {
            self.scan_queued_entries();
            return true;
        }
        self.retain_queued_entries(&mut retained);
        retained.drop_surplus();
        for entry in &retained.entries {
            self.select_source(entry.source_index);
            self.queued_entries.push_record(entry.entry, 0);
        }
        let (sums, keys) = (retained.entries.iter())
            .map(|entry| (entry.sum, entry.key))
            .unzip();
        self.admit_best_entries(sums, keys);
        (retained.min_key).is_none_or(|key| key <= to_sort_key(self.pool.min_upper_bound))
    }
}
