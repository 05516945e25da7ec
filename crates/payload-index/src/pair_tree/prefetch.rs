//! Descends the trees of many shards together, so that their cache misses overlap.

use liveshard_rows::prefetch_slice;

use super::{Key, KeyRange, Node, PairTree, select_children};

/// A binary search reads only a few lines of a leaf with more keys.
const MAX_PREFETCHED_KEY_COUNT: usize = 128;

/// Prefetches the nodes that hold the ends of each range, and the values of the range in them.
pub(crate) fn prefetch_lookups<V: Copy + Ord>(mut lookups: Vec<(&PairTree<V>, KeyRange)>) {
    while !lookups.is_empty() {
        for (tree, _) in &lookups {
            prefetch_slice(std::slice::from_ref(&*tree.node));
        }
        for (tree, _) in &lookups {
            match &*tree.node {
                Node::Leaf(leaf) if leaf.keys.len() > MAX_PREFETCHED_KEY_COUNT => {}
                Node::Leaf(leaf) => {
                    prefetch_slice(&leaf.keys);
                    prefetch_slice(&leaf.offsets);
                }
                Node::Patch(_) => {}
                Node::Branch {
                    separators,
                    children,
                    ..
                } => {
                    prefetch_slice(separators);
                    prefetch_slice(children);
                }
            }
        }
        let mut child_lookups = Vec::new();
        for (tree, range) in lookups {
            match &*tree.node {
                Node::Leaf(leaf) if leaf.keys.len() > MAX_PREFETCHED_KEY_COUNT => {}
                Node::Leaf(leaf) => prefetch_slice(leaf.select_values(&range)),
                Node::Patch(_) => {}
                Node::Branch {
                    separators,
                    children,
                    ..
                } => match select_children(separators, children, &range) {
                    [first, .., last] => child_lookups.extend([
                        (first, *range.start()..=Key::MAX),
                        (last, Key::MIN..=*range.end()),
                    ]),
                    selected => child_lookups.push((&selected[0], range)),
                },
            }
        }
        // An inner subtree is counted without a descent.
        child_lookups.retain(|(tree, range)| {
            *range != (Key::MIN..=Key::MAX) || tree.pair_count <= super::MAX_LEAF_LEN
        });
        lookups = child_lookups;
    }
}
