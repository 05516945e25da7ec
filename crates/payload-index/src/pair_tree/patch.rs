//! Records the changes of a shared leaf without copying it. See `journal/decisions/leaf-patches.md`.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use super::{Key, KeyRange, Leaf, MAX_LEAF_LEN, Node};

/// Has the pairs of `base` that are not removed, and those of `added`.
#[derive(Clone, Debug)]
pub(super) struct Patch<V> {
    /// A `Node::Leaf` of at most `MAX_LEAF_LEN` pairs.
    base: Arc<Node<V>>,
    /// One bit per element of the values of `base`.
    removed_bits: [u64; MAX_LEAF_LEN.div_ceil(64)],
    added: Leaf<V>,
}

/// Consecutive pairs of a leaf, as indexes into its values.
pub(super) type Run<'a, V> = (&'a Leaf<V>, Range<usize>);

impl<V: Copy + Default + Ord> Patch<V> {
    pub fn new(base: Arc<Node<V>>) -> Self {
        Self {
            base,
            removed_bits: [0; _],
            added: Leaf::default(),
        }
    }

    pub fn downgrade_base(&self) -> Weak<Node<V>> {
        Arc::downgrade(&self.base)
    }

    pub fn get_leaves(&self) -> [&Leaf<V>; 2] {
        [self.get_base(), &self.added]
    }

    fn get_base(&self) -> &Leaf<V> {
        match &*self.base {
            Node::Leaf(leaf) => leaf,
            _ => unreachable!("`base` is a leaf"),
        }
    }

    fn is_removed(&self, index: usize) -> bool {
        self.removed_bits[index / 64] >> (index % 64) & 1 == 1
    }

    /// The pair must be absent.
    pub fn insert_pair(&mut self, key: Key, value: V) {
        self.added.insert_pair(key, value);
    }

    /// The pair must be present.
    pub fn remove_pair(&mut self, key: Key, value: V) {
        if self.added.search_pair(key, value).is_ok() {
            return self.added.remove_pair(key, value);
        }
        let index = (self.get_base().search_pair(key, value).ok())
            .filter(|&index| !self.is_removed(index))
            .expect("the removed pair is present");
        self.removed_bits[index / 64] |= 1 << (index % 64);
    }

    /// Returns the lowest value of `key`.
    pub fn find_value(&self, key: Key) -> Option<V> {
        let (base, range) = (self.get_base(), key..=key);
        let base_index = (base.select_indexes(&range)).find(|&index| !self.is_removed(index));
        let added_value = self.added.select_values(&range).first().copied();
        (base_index.map(|index| base.values[index]).into_iter())
            .chain(added_value)
            .min()
    }

    pub fn count_pairs(&self, range: &KeyRange) -> usize {
        let base_indexes = self.get_base().select_indexes(range);
        base_indexes
            .filter(|&index| !self.is_removed(index))
            .count()
            + self.added.select_indexes(range).len()
    }

    /// Returns the pairs whose keys are in `range`, in ascending order. No run is empty.
    pub fn list_runs(&self, range: &KeyRange) -> Vec<Run<'_, V>> {
        let (base, mut runs) = (self.get_base(), Vec::new());
        let (base_indexes, added_indexes) =
            (base.select_indexes(range), self.added.select_indexes(range));
        let mut start = base_indexes.start;
        for (key, indexes) in self.added.iterate_key_indexes(added_indexes) {
            for index in indexes {
                let (Ok(end) | Err(end)) = base.search_pair(key, self.added.values[index]);
                self.append_base_runs(start..end, &mut runs);
                runs.push((&self.added, index..index + 1));
                start = end;
            }
        }
        self.append_base_runs(start..base_indexes.end, &mut runs);
        runs
    }

    fn append_base_runs<'a>(&'a self, indexes: Range<usize>, runs: &mut Vec<Run<'a, V>>) {
        let mut start = indexes.start;
        let removed_indexes = indexes.clone().filter(|&index| self.is_removed(index));
        for end in removed_indexes.chain([indexes.end]) {
            if start < end {
                runs.push((self.get_base(), start..end));
            }
            start = end + 1;
        }
    }

    /// The result can exceed `MAX_LEAF_LEN`.
    pub fn to_leaf(&self, pair_count: usize) -> Leaf<V> {
        let key_count = pair_count.min(self.get_base().keys.len() + self.added.keys.len());
        let mut leaf = Leaf {
            keys: Vec::with_capacity(key_count),
            offsets: Vec::with_capacity(key_count),
            values: Vec::with_capacity(pair_count),
        };
        for (source, indexes) in self.list_runs(&(Key::MIN..=Key::MAX)) {
            leaf.append_run(source, indexes);
        }
        leaf.keys.shrink_to_fit();
        leaf.offsets.shrink_to_fit();
        leaf
    }
}

impl<V: Copy + Ord> Leaf<V> {
    /// The pairs at `indexes` of `source` must exceed all of this leaf.
    fn append_run(&mut self, source: &Self, indexes: Range<usize>) {
        let mut key_indexes = source.find_key_indexes(&indexes);
        if self.keys.last() == Some(&source.keys[key_indexes.start]) {
            key_indexes.start += 1;
        }
        let (source_start, start) = (indexes.start as u16, self.values.len() as u16);
        let offsets = source.offsets[key_indexes.clone()].iter();
        (self.offsets).extend(offsets.map(|offset| start + offset.saturating_sub(source_start)));
        self.keys.extend_from_slice(&source.keys[key_indexes]);
        self.values.extend_from_slice(&source.values[indexes]);
    }
}
