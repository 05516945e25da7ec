//! A copy-on-write B+ tree of (key, value) pairs that counts a key range in logarithmic time.
//!
//! A leaf stores each distinct key once and its values contiguously, so a posting list costs
//! 4 bytes per row and is read as slices. Nodes are removed when empty and never rebalanced:
//! leaves are allocated to size, so a sparse leaf wastes only its header.
//!
//! A scattered write would copy most leaves, so it can patch them instead. `merge_patches` copies
//! them later, a few at a time.

mod bulk_insertion;
mod patch;
mod prefetch;

use std::{
    ops::Range,
    ops::RangeInclusive,
    sync::{Arc, Weak},
};

use liveshard_rows::{estimate_selected_bytes, prefetch_reference_count, prefetch_slice};

use crate::field_values::Key;
use patch::{Patch, Run};
pub(crate) use prefetch::prefetch_lookups;

const MAX_LEAF_LEN: usize = if cfg!(test) { 4 } else { 512 };
/// A longer patched leaf is merged at once. Each half of it then fits in a leaf.
const MAX_PATCHED_LEN: usize = 2 * MAX_LEAF_LEN - 1;
const MAX_BRANCH_LEN: usize = if cfg!(test) { 4 } else { 64 };

/// One call of `merge_patches` copies about this fraction of the leaves, and at most this many.
const MERGED_FRACTION_DIVISOR: usize = 32;
const MAX_MERGED_LEAF_COUNT: usize = 512;

/// How many leaves ahead `visit_values` prefetches.
const PREFETCH_DISTANCE: usize = 3;

pub(crate) type KeyRange = RangeInclusive<Key>;
/// A tree with its lowest pair.
type Subtree<V> = ((Key, V), PairTree<V>);

/// How a write changes a leaf that another state of its index shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LeafUpdate {
    #[default]
    Copy,
    /// Takes memory in proportion to the change. Reads of the leaf are slower until the patch is merged.
    Patch,
}

/// The leaves that merges of patches have replaced. Earlier states of their indexes can keep them.
#[derive(Default)]
pub struct ReplacedLeaves(Vec<Weak<dyn Send + Sync>>);

impl ReplacedLeaves {
    /// Returns how many have not been freed.
    pub fn count_retained(&mut self) -> usize {
        self.0.retain(|leaf| leaf.strong_count() > 0);
        self.0.len()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PairTree<V> {
    pair_count: usize,
    node: Arc<Node<V>>,
}

#[derive(Debug)]
enum Node<V> {
    Leaf(Leaf<V>),
    Patch(Box<Patch<V>>),
    /// `separators[i]` is greater than every pair of `children[i]` and not greater than any pair
    /// of `children[i + 1]`.
    Branch {
        separators: Vec<(Key, V)>,
        children: Vec<PairTree<V>>,
        /// False only if no descendant is a patch.
        may_have_patches: bool,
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
            Self::Patch(patch) => Self::Patch(patch.clone()),
            Self::Branch {
                separators,
                children,
                may_have_patches,
            } => {
                for child in children {
                    prefetch_reference_count(&child.node);
                }
                Self::Branch {
                    separators: separators.clone(),
                    children: children.clone(),
                    may_have_patches: *may_have_patches,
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

impl<V: Copy + Default + Ord + Send + Sync + 'static> PairTree<V> {
    pub fn get_pair_count(&self) -> usize {
        self.pair_count
    }

    pub fn estimate_leaf_count(&self) -> usize {
        self.pair_count / MAX_LEAF_LEN
    }

    pub fn may_have_patches(&self) -> bool {
        match *self.node {
            Node::Leaf(_) => false,
            Node::Patch(_) => true,
            Node::Branch {
                may_have_patches, ..
            } => may_have_patches,
        }
    }

    fn get_node_mut(&mut self, update: LeafUpdate) -> &mut Node<V> {
        if update == LeafUpdate::Patch
            && matches!(*self.node, Node::Leaf(_))
            && Arc::strong_count(&self.node) > 1
        {
            self.node = Arc::new(Node::Patch(Box::new(Patch::new(self.node.clone()))));
        }
        Arc::make_mut(&mut self.node)
    }

    /// The pair must be absent.
    pub fn insert_pair(&mut self, key: Key, value: V, update: LeafUpdate) {
        let upper_half = self.insert_and_split(key, value, update);
        self.join_halves(upper_half);
    }

    /// Adds a level above a root that has been split.
    fn join_halves(&mut self, upper_half: Option<Subtree<V>>) {
        if let Some((separator, right)) = upper_half {
            *self = Self {
                pair_count: self.pair_count + right.pair_count,
                node: Arc::new(Node::Branch {
                    may_have_patches: self.may_have_patches() || right.may_have_patches(),
                    separators: vec![separator],
                    children: vec![self.clone(), right],
                }),
            };
        }
    }

    /// Returns the upper half of the node if it overflowed.
    fn insert_and_split(&mut self, key: Key, value: V, update: LeafUpdate) -> Option<Subtree<V>> {
        self.pair_count += 1;
        let pair_count = self.pair_count;
        match self.get_node_mut(update) {
            Node::Leaf(leaf) => leaf.insert_pair(key, value),
            Node::Patch(patch) => {
                patch.insert_pair(key, value);
                if pair_count > MAX_PATCHED_LEN {
                    self.node = Arc::new(Node::Leaf(patch.to_leaf(pair_count)));
                }
            }
            Node::Branch {
                separators,
                children,
                may_have_patches,
            } => {
                *may_have_patches |= update == LeafUpdate::Patch;
                let index = separators.partition_point(|separator| *separator <= (key, value));
                let (separator, child) = children[index].insert_and_split(key, value, update)?;
                separators.insert(index, separator);
                children.insert(index + 1, child);
            }
        }
        self.split_overflow()
    }

    /// Returns the upper half of the node if it is too long. The node must not be shared.
    fn split_overflow(&mut self) -> Option<Subtree<V>> {
        match &*self.node {
            Node::Leaf(leaf) if leaf.values.len() > MAX_LEAF_LEN => {}
            Node::Branch { children, .. } if children.len() > MAX_BRANCH_LEN => {}
            _ => return None,
        }
        let (separator, pair_count, node) = match Arc::make_mut(&mut self.node) {
            Node::Leaf(leaf) => {
                let middle = leaf.values.len() / 2;
                let right = leaf.copy_pairs(middle..leaf.values.len());
                *leaf = leaf.copy_pairs(0..middle);
                (
                    (right.keys[0], right.values[0]),
                    right.values.len(),
                    Node::Leaf(right),
                )
            }
            Node::Patch(_) => unreachable!("a patch is merged before its split"),
            Node::Branch {
                separators,
                children,
                may_have_patches,
            } => {
                let middle = children.len() / 2;
                let children = children.split_off(middle);
                let mut separators = separators.split_off(middle - 1);
                let pair_count = children.iter().map(|child| child.pair_count).sum();
                (
                    separators.remove(0),
                    pair_count,
                    Node::Branch {
                        separators,
                        children,
                        may_have_patches: *may_have_patches,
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
    pub fn remove_pair(&mut self, key: Key, value: V, update: LeafUpdate) {
        self.pair_count -= 1;
        match self.get_node_mut(update) {
            Node::Leaf(leaf) => leaf.remove_pair(key, value),
            Node::Patch(patch) => patch.remove_pair(key, value),
            Node::Branch {
                separators,
                children,
                may_have_patches,
            } => {
                *may_have_patches |= update == LeafUpdate::Patch;
                let index = separators.partition_point(|separator| *separator <= (key, value));
                children[index].remove_pair(key, value, update);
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

    /// Replaces patches with leaves, until it has copied a small part of the tree. A random `seed` selects
    /// that part, so that concurrent writes starve none.
    pub fn merge_patches(&mut self, seed: u64, replaced: &mut ReplacedLeaves) {
        let leaf_count = self.estimate_leaf_count() / MERGED_FRACTION_DIVISOR;
        let max_count = replaced.0.len() + leaf_count.clamp(1, MAX_MERGED_LEAF_COUNT);
        let upper_half = self.merge_and_split(seed, replaced, max_count);
        self.join_halves(upper_half);
    }

    /// Stops once `replaced` has `max_count` leaves. Returns the upper half of the node if it overflowed.
    fn merge_and_split(
        &mut self,
        seed: u64,
        replaced: &mut ReplacedLeaves,
        max_count: usize,
    ) -> Option<Subtree<V>> {
        if replaced.0.len() >= max_count || !self.may_have_patches() {
            return None;
        }
        if let Node::Patch(patch) = &*self.node {
            replaced.0.push(patch.downgrade_base());
            self.node = Arc::new(Node::Leaf(patch.to_leaf(self.pair_count)));
        } else if let Node::Branch {
            separators,
            children,
            may_have_patches,
        } = Arc::make_mut(&mut self.node)
        {
            let child_count = children.len();
            let (start, seed) = (
                (seed % child_count as u64) as usize,
                seed / child_count as u64,
            );
            // In this order, a split moves only the children that have been visited.
            for index in (start..child_count).rev().chain((0..start).rev()) {
                if let Some((separator, child)) =
                    children[index].merge_and_split(seed, replaced, max_count)
                {
                    separators.insert(index, separator);
                    children.insert(index + 1, child);
                }
            }
            *may_have_patches = children.iter().any(Self::may_have_patches);
        }
        self.split_overflow()
    }

    /// Returns the lowest value of `key`.
    pub fn find_value(&self, key: Key) -> Option<V> {
        match &*self.node {
            Node::Leaf(leaf) => {
                let index = leaf.keys.binary_search(&key).ok()?;
                Some(leaf.values[leaf.get_offset(index)])
            }
            Node::Patch(patch) => patch.find_value(key),
            Node::Branch {
                separators,
                children,
                ..
            } => select_children(separators, children, &(key..=key))
                .iter()
                .find_map(|child| child.find_value(key)),
        }
    }

    /// Returns each key in ascending order, with its values. A key repeats if it spans leaves or is patched.
    pub fn iterate_keys(&self) -> impl Iterator<Item = (Key, &[V])> {
        let (mut stack, mut patch_runs) = (vec![self], Vec::new().into_iter());
        let runs = std::iter::from_fn(move || -> Option<Run<'_, V>> {
            loop {
                if let Some(run) = patch_runs.next() {
                    return Some(run);
                }
                match &*stack.pop()?.node {
                    Node::Leaf(leaf) => return Some((leaf, 0..leaf.values.len())),
                    Node::Patch(patch) => {
                        patch_runs = patch.list_runs(&(Key::MIN..=Key::MAX)).into_iter();
                    }
                    Node::Branch { children, .. } => stack.extend(children.iter().rev()),
                }
            }
        });
        runs.flat_map(|(leaf, indexes)| {
            (leaf.iterate_key_indexes(indexes)).map(|(key, indexes)| (key, &leaf.values[indexes]))
        })
    }

    /// Returns the key of the pair that has `rank` lower pairs.
    pub fn find_key_at(&self, rank: usize) -> Option<Key> {
        Some(self.find_pair_at(rank)?.0)
    }

    /// Returns the pair that has `rank` lower pairs. The value is borrowed from its leaf.
    pub fn find_pair_at(&self, mut rank: usize) -> Option<(Key, &V)> {
        match &*self.node {
            Node::Leaf(leaf) => leaf.find_pair_at(rank),
            Node::Patch(patch) => {
                for (leaf, indexes) in patch.list_runs(&(Key::MIN..=Key::MAX)) {
                    if rank < indexes.len() {
                        return leaf.find_pair_at(indexes.start + rank);
                    }
                    rank -= indexes.len();
                }
                None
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
            !other.shares_pair(key, value)
        })
    }

    /// Whether `value`, which is borrowed from a leaf of any tree, is in the memory of this one.
    fn shares_pair(&self, key: Key, value: &V) -> bool {
        let has_address =
            |leaf: &Leaf<V>| (leaf.values.as_ptr_range()).contains(&std::ptr::from_ref(value));
        match &*self.node {
            Node::Leaf(leaf) => has_address(leaf),
            Node::Patch(patch) => patch.get_leaves().into_iter().any(has_address),
            Node::Branch {
                separators,
                children,
                ..
            } => children[separators.partition_point(|separator| *separator <= (key, *value))]
                .shares_pair(key, value),
        }
    }

    /// `range` must not be empty.
    pub fn count_pairs(&self, range: &KeyRange) -> usize {
        match &*self.node {
            Node::Leaf(leaf) => leaf.select_values(range).len(),
            _ if *range == (Key::MIN..=Key::MAX) => self.pair_count,
            Node::Patch(patch) => patch.count_pairs(range),
            Node::Branch {
                separators,
                children,
                ..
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
            Node::Patch(patch) => {
                for (leaf, indexes) in patch.list_runs(range) {
                    visit_slice(&leaf.values[indexes]);
                }
            }
            Node::Branch {
                separators,
                children,
                ..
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
        &self.values[self.select_indexes(range)]
    }

    /// Returns the indexes in `values` of the keys in `range`.
    fn select_indexes(&self, range: &KeyRange) -> Range<usize> {
        // Most leaves of a wide range lie inside it, and their keys need no search.
        if *range == (Key::MIN..=Key::MAX) {
            return 0..self.values.len();
        }
        let start = self.keys.partition_point(|key| key < range.start());
        let end = self.keys.partition_point(|key| key <= range.end());
        self.get_offset(start)..self.get_offset(end)
    }

    /// Returns the indexes in `keys` of the values at `indexes`.
    fn find_key_indexes(&self, indexes: &Range<usize>) -> Range<usize> {
        if indexes.is_empty() {
            return 0..0;
        }
        let (start, end) = (indexes.start as u16, indexes.end as u16);
        self.offsets.partition_point(|&offset| offset <= start) - 1
            ..self.offsets.partition_point(|&offset| offset < end)
    }

    /// Returns each key of the values at `indexes`, with its part of them.
    fn iterate_key_indexes(
        &self,
        indexes: Range<usize>,
    ) -> impl Iterator<Item = (Key, Range<usize>)> {
        self.find_key_indexes(&indexes).map(move |key_index| {
            let start = self.get_offset(key_index).max(indexes.start);
            let end = self.get_offset(key_index + 1).min(indexes.end);
            (self.keys[key_index], start..end)
        })
    }

    fn find_pair_at(&self, index: usize) -> Option<(Key, &V)> {
        let value = self.values.get(index)?;
        let key_count = (self.offsets).partition_point(|&offset| usize::from(offset) <= index);
        Some((self.keys[key_count - 1], value))
    }

    /// Like `binary_search` among all pairs, with indexes into `values`.
    fn search_pair(&self, key: Key, value: V) -> Result<usize, usize> {
        let key_index =
            (self.keys.binary_search(&key)).map_err(|key_index| self.get_offset(key_index))?;
        self.search_value(key_index, value)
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
        let (start, key_indexes) = (indexes.start as u16, self.find_key_indexes(&indexes));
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

    /// Returns whether `tree` has a patch.
    fn check_structure(tree: &PairTree<u32>) -> bool {
        let has_patches = match &*tree.node {
            Node::Leaf(leaf) => {
                assert!(leaf.values.len() == tree.pair_count && tree.pair_count <= MAX_LEAF_LEN);
                assert!(leaf.keys.is_sorted_by(|left, right| left < right));
                false
            }
            Node::Patch(_) => {
                assert!(tree.pair_count <= MAX_PATCHED_LEN);
                true
            }
            Node::Branch { children, .. } => {
                assert!((2..=MAX_BRANCH_LEN).contains(&children.len()));
                let patched_children = children.iter().filter(|child| check_structure(child));
                patched_children.count() > 0
            }
        };
        assert!(tree.may_have_patches() || !has_patches);
        has_patches
    }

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
                tree.remove_pair(key, value, LeafUpdate::Copy);
                expected.pop_last();
            }
        }

        #[test]
        fn patched_snapshots_match_reference_set(
            operations in prop::collection::vec((0..24u64, 0..12u32, 0..16u8, any::<u64>()), 0..400),
            (start, length) in (0..26u64, 0..26u64),
        ) {
            let (mut tree, mut expected) = (PairTree::default(), BTreeSet::new());
            let mut snapshots = Vec::new();
            for &(key, value, action, seed) in operations.iter().chain(&operations) {
                let update = if action == 0 { LeafUpdate::Copy } else { LeafUpdate::Patch };
                if expected.remove(&(key, value)) {
                    tree.remove_pair(key, value, update);
                } else {
                    expected.insert((key, value));
                    tree.insert_pair(key, value, update);
                }
                match action {
                    1 | 2 => tree.merge_patches(seed, &mut ReplacedLeaves::default()),
                    // This can split all children of a branch at once.
                    3 if seed % 8 == 0 => {
                        let upper_half = tree.merge_and_split(seed, &mut ReplacedLeaves::default(), usize::MAX);
                        tree.join_halves(upper_half);
                        prop_assert!(!tree.may_have_patches());
                    }
                    _ => {}
                }
                check_structure(&tree);
                if seed % 3 != 0 {
                    snapshots.push((tree.clone(), expected.clone()));
                }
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
                prop_assert!(tree.iterate_keys().all(|(_, values)| !values.is_empty()));
                let pairs = (tree.iterate_keys())
                    .flat_map(|(key, values)| values.iter().map(move |&value| (key, value)));
                prop_assert!(pairs.eq(expected.iter().copied()));
                let pairs = (0..).map_while(|rank| tree.find_pair_at(rank));
                prop_assert!(pairs.map(|(key, &value)| (key, value)).eq(expected));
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
                    tree.remove_pair(key, value, LeafUpdate::Copy);
                } else {
                    expected.insert((key, value));
                    tree.insert_pair(key, value, LeafUpdate::Copy);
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
