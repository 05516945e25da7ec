//! A copy-on-write B+ tree of (key, value) pairs that counts a key range in logarithmic time.
//!
//! A leaf stores each distinct key once and its values contiguously, so a posting list costs
//! 4 bytes per row and is read as slices. Nodes are removed when empty and never rebalanced:
//! leaves are allocated to size, so a sparse leaf wastes only its header.

mod bulk_insertion;
mod prefetch;

use std::{ops::Range, ops::RangeInclusive, sync::Arc};

use liveshard_rows::{estimate_selected_bytes, prefetch_reference_count, prefetch_slice};

use crate::field_values::Key;
pub(crate) use prefetch::prefetch_lookups;

const MAX_LEAF_LEN: usize = if cfg!(test) { 4 } else { 512 };
const MAX_BRANCH_LEN: usize = if cfg!(test) { 4 } else { 64 };

/// How many leaves ahead `visit_values` prefetches.
const PREFETCH_DISTANCE: usize = 3;

pub(crate) type KeyRange = RangeInclusive<Key>;

#[derive(Clone, Debug, Default)]
pub(crate) struct PairTree<V> {
    pair_count: usize,
    node: Arc<Node<V>>,
}

#[derive(Debug)]
enum Node<V> {
    Leaf(Leaf<V>),
    /// `separators[i]` is greater than every pair of `children[i]` and not greater than any pair
    /// of `children[i + 1]`.
    Branch {
        separators: Vec<(Key, V)>,
        children: Vec<PairTree<V>>,
    },
}

/// A node is cloned just before it changes, and is then rarely in the CPU cache.
impl<V: Copy> Clone for Node<V> {
    fn clone(&self) -> Self {
        match self {
            Self::Leaf(leaf) => {
                prefetch_slice(&leaf.values);
                prefetch_slice(&leaf.offsets);
                Self::Leaf(Leaf {
                    keys: copy_with_spare_capacity(&leaf.keys),
                    offsets: copy_with_spare_capacity(&leaf.offsets),
                    values: copy_with_spare_capacity(&leaf.values),
                })
            }
            Self::Branch {
                separators,
                children,
            } => {
                for child in children {
                    prefetch_reference_count(&child.node);
                }
                Self::Branch {
                    separators: separators.clone(),
                    children: children.clone(),
                }
            }
        }
    }
}

impl<V: Default> Default for Node<V> {
    fn default() -> Self {
        Self::Leaf(Leaf::default())
    }
}

impl<V: Copy + Default + Ord> PairTree<V> {
    pub fn get_pair_count(&self) -> usize {
        self.pair_count
    }

    /// The pair must be absent.
    pub fn insert_pair(&mut self, key: Key, value: V) {
        if let Some((separator, right)) = self.insert_and_split(key, value) {
            *self = Self {
                pair_count: self.pair_count + right.pair_count,
                node: Arc::new(Node::Branch {
                    separators: vec![separator],
                    children: vec![self.clone(), right],
                }),
            };
        }
    }

    /// Returns the upper half of the node and its separator if the node overflowed.
    fn insert_and_split(&mut self, key: Key, value: V) -> Option<((Key, V), Self)> {
        self.pair_count += 1;
        let (separator, pair_count, node) = match Arc::make_mut(&mut self.node) {
            Node::Leaf(leaf) => {
                leaf.insert_pair(key, value);
                if leaf.values.len() <= MAX_LEAF_LEN {
                    return None;
                }
                let right = leaf.copy_pairs(MAX_LEAF_LEN / 2..leaf.values.len());
                *leaf = leaf.copy_pairs(0..MAX_LEAF_LEN / 2);
                (
                    (right.keys[0], right.values[0]),
                    right.values.len(),
                    Node::Leaf(right),
                )
            }
            Node::Branch {
                separators,
                children,
            } => {
                let index = separators.partition_point(|separator| *separator <= (key, value));
                let (separator, child) = children[index].insert_and_split(key, value)?;
                separators.insert(index, separator);
                children.insert(index + 1, child);
                if children.len() <= MAX_BRANCH_LEN {
                    return None;
                }
                let children = children.split_off(MAX_BRANCH_LEN / 2);
                let mut separators = separators.split_off(MAX_BRANCH_LEN / 2 - 1);
                let pair_count = children.iter().map(|child| child.pair_count).sum();
                (
                    separators.remove(0),
                    pair_count,
                    Node::Branch {
                        separators,
                        children,
                    },
                )
            }
        };
        self.pair_count -= pair_count;
        Some((
            separator,
            Self {
                pair_count,
                node: Arc::new(node),
            },
        ))
    }

    /// The pair must be present.
    pub fn remove_pair(&mut self, key: Key, value: V) {
        self.pair_count -= 1;
        match Arc::make_mut(&mut self.node) {
            Node::Leaf(leaf) => leaf.remove_pair(key, value),
            Node::Branch {
                separators,
                children,
            } => {
                let index = separators.partition_point(|separator| *separator <= (key, value));
                children[index].remove_pair(key, value);
                if children[index].pair_count == 0 {
                    children.remove(index);
                    separators.remove(index.saturating_sub(1));
                }
                if children.len() == 1 {
                    *self = children.remove(0);
                }
            }
        }
    }

    /// Returns the lowest value of `key`.
    pub fn find_value(&self, key: Key) -> Option<V> {
        match &*self.node {
            Node::Leaf(leaf) => {
                let index = leaf.keys.binary_search(&key).ok()?;
                Some(leaf.values[leaf.get_offset(index)])
            }
            Node::Branch {
                separators,
                children,
            } => select_children(separators, children, &(key..=key))
                .iter()
                .find_map(|child| child.find_value(key)),
        }
    }

    /// Returns each key in ascending order, with its values. A key repeats if it spans leaves.
    pub fn iterate_keys(&self) -> impl Iterator<Item = (Key, &[V])> {
        let mut stack = vec![self];
        let leaves = std::iter::from_fn(move || {
            loop {
                match &*stack.pop()?.node {
                    Node::Leaf(leaf) => return Some(leaf),
                    Node::Branch { children, .. } => stack.extend(children.iter().rev()),
                }
            }
        });
        leaves.flat_map(|leaf| {
            (leaf.keys.iter().enumerate()).map(|(index, &key)| {
                (
                    key,
                    &leaf.values[leaf.get_offset(index)..leaf.get_offset(index + 1)],
                )
            })
        })
    }

    /// Returns the key of the pair that has `rank` lower pairs.
    pub fn find_key_at(&self, rank: usize) -> Option<Key> {
        Some(self.find_pair_at(rank)?.0)
    }

    /// Returns the pair that has `rank` lower pairs. The value is borrowed from its leaf.
    pub fn find_pair_at(&self, mut rank: usize) -> Option<(Key, &V)> {
        match &*self.node {
            Node::Leaf(leaf) => {
                let value = leaf.values.get(rank)?;
                let key_count =
                    (leaf.offsets).partition_point(|&offset| usize::from(offset) <= rank);
                Some((leaf.keys[key_count - 1], value))
            }
            Node::Branch { children, .. } => {
                for child in children {
                    if rank < child.pair_count {
                        return child.find_pair_at(rank);
                    }
                    rank -= child.pair_count;
                }
                None
            }
        }
    }

    /// Estimates the part of `total_bytes`, the size of this tree, whose leaves `other` does not share.
    pub fn estimate_unshared_bytes(&self, other: &Self, total_bytes: usize) -> usize {
        if Arc::ptr_eq(&self.node, &other.node) {
            return 0;
        }
        estimate_selected_bytes(total_bytes, self.pair_count, |rank| {
            let (key, value) = self
                .find_pair_at(rank)
                .expect("`rank` is below `pair_count`");
            let other_values = other.find_leaf(key, *value).values.as_ptr_range();
            !other_values.contains(&std::ptr::from_ref(value))
        })
    }

    /// Returns the leaf in which the pair belongs.
    fn find_leaf(&self, key: Key, value: V) -> &Leaf<V> {
        match &*self.node {
            Node::Leaf(leaf) => leaf,
            Node::Branch {
                separators,
                children,
            } => children[separators.partition_point(|separator| *separator <= (key, value))]
                .find_leaf(key, value),
        }
    }

    /// `range` must not be empty.
    pub fn count_pairs(&self, range: &KeyRange) -> usize {
        match &*self.node {
            Node::Leaf(leaf) => leaf.select_values(range).len(),
            Node::Branch { .. } if *range == (Key::MIN..=Key::MAX) => self.pair_count,
            Node::Branch {
                separators,
                children,
            } => match select_children(separators, children, range) {
                [first, inner @ .., last] => {
                    first.count_pairs(&(*range.start()..=Key::MAX))
                        + inner.iter().map(|child| child.pair_count).sum::<usize>()
                        + last.count_pairs(&(Key::MIN..=*range.end()))
                }
                selected => selected[0].count_pairs(range),
            },
        }
    }

    /// Passes the values of the keys in `range`, which must not be empty, in pair order.
    pub fn visit_values(&self, range: &KeyRange, visit_slice: &mut impl FnMut(&[V])) {
        match &*self.node {
            Node::Leaf(leaf) => visit_slice(leaf.select_values(range)),
            Node::Branch {
                separators,
                children,
            } => {
                let children = select_children(separators, children, range);
                for child in children {
                    prefetch_slice(std::slice::from_ref(&*child.node));
                }
                for (index, child) in children.iter().enumerate() {
                    if index + PREFETCH_DISTANCE + 1 < children.len()
                        && let Node::Leaf(later) = &*children[index + PREFETCH_DISTANCE].node
                    {
                        prefetch_slice(&later.values);
                    }
                    // The keys of an inner child need no test.
                    let start = if index == 0 { *range.start() } else { Key::MIN };
                    let end = if index + 1 == children.len() {
                        *range.end()
                    } else {
                        Key::MAX
                    };
                    child.visit_values(&(start..=end), visit_slice);
                }
            }
        }
    }
}

/// Returns the children, at least one, that may hold a key in `range`.
fn select_children<'a, V>(
    separators: &[(Key, V)],
    children: &'a [PairTree<V>],
    range: &KeyRange,
) -> &'a [PairTree<V>] {
    let first = separators.partition_point(|(key, _)| key < range.start());
    let last = separators.partition_point(|(key, _)| key <= range.end());
    &children[first..=last]
}

#[derive(Clone, Debug, Default)]
struct Leaf<V> {
    /// Sorted and distinct. Each has at least one value.
    keys: Vec<Key>,
    /// The index in `values` of the first value of each key.
    offsets: Vec<u16>,
    values: Vec<V>,
}

impl<V: Copy + Ord> Leaf<V> {
    fn get_offset(&self, key_index: usize) -> usize {
        self.offsets
            .get(key_index)
            .map_or(self.values.len(), |&offset| offset.into())
    }

    fn select_values(&self, range: &KeyRange) -> &[V] {
        // Most leaves of a wide range lie inside it, and their keys need no search.
        if *range == (Key::MIN..=Key::MAX) {
            return &self.values;
        }
        let start = self.keys.partition_point(|key| key < range.start());
        let end = self.keys.partition_point(|key| key <= range.end());
        &self.values[self.get_offset(start)..self.get_offset(end)]
    }

    /// Like `binary_search` among the values of one key, with indexes into `values`.
    fn search_value(&self, key_index: usize, value: V) -> Result<usize, usize> {
        let start = self.get_offset(key_index);
        self.values[start..self.get_offset(key_index + 1)]
            .binary_search(&value)
            .map(|index| start + index)
            .map_err(|index| start + index)
    }

    fn insert_pair(&mut self, key: Key, value: V) {
        let key_index = self.keys.binary_search(&key).unwrap_or_else(|key_index| {
            let offset = self.get_offset(key_index) as u16;
            insert_element(&mut self.keys, key_index, key);
            insert_element(&mut self.offsets, key_index, offset);
            key_index
        });
        let index = self
            .search_value(key_index, value)
            .expect_err("the inserted pair is absent");
        insert_element(&mut self.values, index, value);
        self.offsets[key_index + 1..]
            .iter_mut()
            .for_each(|offset| *offset += 1);
    }

    fn remove_pair(&mut self, key: Key, value: V) {
        let key_index = self
            .keys
            .binary_search(&key)
            .expect("the removed key is present");
        let index = self
            .search_value(key_index, value)
            .expect("the removed pair is present");
        remove_element(&mut self.values, index);
        self.offsets[key_index + 1..]
            .iter_mut()
            .for_each(|offset| *offset -= 1);
        if self.get_offset(key_index) == self.get_offset(key_index + 1) {
            remove_element(&mut self.keys, key_index);
            remove_element(&mut self.offsets, key_index);
        }
    }

    fn copy_pairs(&self, indexes: Range<usize>) -> Self {
        let (start, end) = (indexes.start as u16, indexes.end as u16);
        let key_indexes = self.offsets.partition_point(|&offset| offset <= start) - 1
            ..self.offsets.partition_point(|&offset| offset < end);
        Self {
            keys: self.keys[key_indexes.clone()].to_vec(),
            offsets: self.offsets[key_indexes]
                .iter()
                .map(|offset| offset.saturating_sub(start))
                .collect(),
            values: self.values[indexes].to_vec(),
        }
    }
}

/// Leaf arrays grow and shrink by this many elements, since doubling would waste a third of them.
const CAPACITY_INCREMENT: usize = 16;

/// The next insertion does not reallocate the result.
fn copy_with_spare_capacity<T: Copy>(elements: &[T]) -> Vec<T> {
    let mut copy = Vec::with_capacity(elements.len() + 1);
    copy.extend_from_slice(elements);
    copy
}

fn insert_element<T>(elements: &mut Vec<T>, index: usize, element: T) {
    if elements.len() == elements.capacity() {
        elements.reserve_exact(CAPACITY_INCREMENT.min(elements.len() + 1));
    }
    elements.insert(index, element);
}

fn remove_element<T>(elements: &mut Vec<T>, index: usize) {
    elements.remove(index);
    if elements.capacity() > elements.len() + 2 * CAPACITY_INCREMENT {
        elements.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sorted_insertions_match_reference_set(
            batches in prop::collection::vec(prop::collection::btree_set((0..24u64, 0..12u32), 0..60), 0..5),
        ) {
            let (mut tree, mut expected) = (PairTree::default(), BTreeSet::new());
            for batch in batches {
                let pairs = Vec::from_iter(&batch - &expected);
                tree.insert_sorted_pairs(&pairs);
                expected.extend(pairs);
            }
            while let Some(&(key, value)) = expected.last() {
                let mut values = Vec::new();
                tree.visit_values(&(0..=Key::MAX), &mut |slice| values.extend_from_slice(slice));
                prop_assert_eq!(values, Vec::from_iter(expected.iter().map(|pair| pair.1)));
                let key_count = expected.range((key / 2, 0)..(key / 2 + 1, 0)).count();
                prop_assert_eq!(tree.count_pairs(&(key / 2..=key / 2)), key_count);
                tree.remove_pair(key, value);
                expected.pop_last();
            }
        }

        #[test]
        fn snapshots_match_reference_set(
            toggled_pairs in prop::collection::vec((0..24u64, 0..12u32), 0..400),
            (start, length) in (0..26u64, 0..26u64),
        ) {
            let mut tree = PairTree::default();
            let mut expected = BTreeSet::new();
            let mut snapshots = Vec::new();
            // The second pass toggles every pair back, which empties the tree.
            for &(key, value) in toggled_pairs.iter().chain(&toggled_pairs) {
                if expected.remove(&(key, value)) {
                    tree.remove_pair(key, value);
                } else {
                    expected.insert((key, value));
                    tree.insert_pair(key, value);
                }
                snapshots.push((tree.clone(), expected.clone()));
            }
            for (tree, expected) in snapshots {
                for range in [start..=start + length, start..=start, 0..=start, 0..=Key::MAX] {
                    let pairs = expected.iter().filter(|pair| range.contains(&pair.0));
                    let expected_values: Vec<_> = pairs.map(|pair| pair.1).collect();
                    let mut values = Vec::new();
                    tree.visit_values(&range, &mut |slice| values.extend_from_slice(slice));
                    prop_assert_eq!(tree.count_pairs(&range), expected_values.len());
                    prop_assert_eq!(values, expected_values);
                }
                let first_pair = expected.iter().find(|pair| pair.0 == start);
                prop_assert_eq!(tree.find_value(start), first_pair.map(|pair| pair.1));
            }
        }
    }
}
