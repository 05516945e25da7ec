//! The map from a list to its probe, which a scan reads for every entry.

use std::cell::Cell;

use liveshard_rows::{prefetch_address, prefetch_ahead};

use crate::centroids::ListId;

/// The index of a list without a probe.
pub const NO_PROBE: u32 = u32::MAX;

thread_local! {
    /// Every element is `NO_PROBE`.
    static SPARE_ARRAY: Cell<Vec<u32>> = const { Cell::new(Vec::new()) };
}

/// Numbers lists in the order of their insertion. The searches of a thread reuse one array with an
/// element per list, so each takes time only for the lists that it inserts.
pub struct ProbeIndexes {
    indexes: Vec<u32>,
    inserted_lists: Vec<ListId>,
}

impl ProbeIndexes {
    pub fn new(list_count: usize) -> Self {
        let mut indexes = SPARE_ARRAY.take();
        indexes.resize(indexes.len().max(list_count), NO_PROBE);
        Self {
            indexes,
            inserted_lists: Vec::with_capacity(256),
        }
    }

    #[inline(always)]
    pub fn get_index(&self, list: ListId) -> u32 {
        self.indexes[list as usize]
    }

    /// The list of each index.
    pub fn get_lists(&self) -> &[ListId] {
        &self.inserted_lists
    }

    #[inline(always)]
    pub fn prefetch_index(&self, list: ListId) {
        prefetch_address(&self.indexes[list as usize]);
    }

    /// Returns false if `list` already has an index.
    #[inline(always)]
    pub fn insert_list(&mut self, list: ListId) -> bool {
        let index = &mut self.indexes[list as usize];
        let is_new = *index == NO_PROBE;
        if is_new {
            *index = self.inserted_lists.len() as u32;
            self.inserted_lists.push(list);
        }
        is_new
    }

    /// Like `insert_list` for each of `lists`, without a branch on whether it is new. Returns the new ones.
    pub fn insert_lists(&mut self, lists: &[ListId]) -> &[ListId] {
        let start = self.inserted_lists.len();
        self.inserted_lists.resize(start + lists.len(), 0);
        let (indexes, slots, mut len) =
            (&mut self.indexes[..], &mut self.inserted_lists[..], start);
        for (position, &list) in lists.iter().enumerate() {
            prefetch_ahead(lists, position, |&list| {
                indexes.as_ptr().wrapping_add(list as usize)
            });
            let index = &mut indexes[list as usize];
            slots[len] = list;
            // An existing index is below `len`.
            *index = (*index).min(len as u32);
            len += usize::from(*index == len as u32);
        }
        self.inserted_lists.truncate(len);
        &self.inserted_lists[start..]
    }

    /// Inserts the lists below `list_count`. Requires that none was inserted.
    pub fn insert_first_lists(&mut self, list_count: usize) {
        self.inserted_lists.extend(0..list_count as ListId);
        self.indexes[..list_count].copy_from_slice(&self.inserted_lists);
    }
}

impl Drop for ProbeIndexes {
    fn drop(&mut self) {
        for &list in &self.inserted_lists {
            self.indexes[list as usize] = NO_PROBE;
        }
        SPARE_ARRAY.set(std::mem::take(&mut self.indexes));
    }
}
