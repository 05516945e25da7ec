//! Inserts many pairs by building a new tree from left to right.

use std::{mem, sync::Arc};

use super::{Key, Leaf, MAX_BRANCH_LEN, MAX_LEAF_LEN, Node, PairTree, Subtree};

/// The next insertions split no node.
const LEAF_LEN: usize = MAX_LEAF_LEN * 3 / 4;
const BRANCH_LEN: usize = MAX_BRANCH_LEN * 3 / 4;

impl<V: Copy + Default + Ord> PairTree<V> {
    /// `pairs` must be ascending and absent, and the tree must have no patches. The cost is linear in the size of the result.
    pub fn insert_sorted_pairs(&mut self, pairs: &[(Key, V)]) {
        let (mut builder, mut new_pairs) =
            (TreeBuilder::default(), pairs.iter().copied().peekable());
        mem::take(self).consume_pairs(&mut |pair| {
            while let Some(new_pair) = new_pairs.next_if(|new_pair| *new_pair < pair) {
                builder.append_pair(new_pair);
            }
            builder.append_pair(pair);
        });
        new_pairs.for_each(|pair| builder.append_pair(pair));
        *self = builder.into_tree();
    }

    /// Frees each leaf after its pairs, so that two complete trees never coexist.
    fn consume_pairs(self, visit_pair: &mut impl FnMut((Key, V))) {
        match Arc::unwrap_or_clone(self.node) {
            Node::Leaf(leaf) => {
                for (key_index, &key) in leaf.keys.iter().enumerate() {
                    let indexes = leaf.get_offset(key_index)..leaf.get_offset(key_index + 1);
                    (leaf.values[indexes].iter()).for_each(|&value| visit_pair((key, value)));
                }
            }
            Node::Patch(_) => unreachable!("a tree that is being built has no patches"),
            Node::Branch { children, .. } => {
                (children.into_iter()).for_each(|child| child.consume_pairs(visit_pair));
            }
        }
    }
}

#[derive(Default)]
struct TreeBuilder<V> {
    leaves: Vec<Subtree<V>>,
    current_leaf: Leaf<V>,
}

impl<V: Copy + Default + Ord> TreeBuilder<V> {
    #[inline]
    fn append_pair(&mut self, (key, value): (Key, V)) {
        let leaf = &mut self.current_leaf;
        if leaf.keys.last() != Some(&key) {
            leaf.keys.push(key);
            leaf.offsets.push(leaf.values.len() as u16);
        }
        leaf.values.push(value);
        if leaf.values.len() == LEAF_LEN {
            self.finish_leaf();
        }
    }

    fn finish_leaf(&mut self) {
        let leaf = &mut self.current_leaf;
        let tree = PairTree {
            pair_count: leaf.values.len(),
            node: Arc::new(Node::Leaf(leaf.clone())),
        };
        self.leaves.push(((leaf.keys[0], leaf.values[0]), tree));
        leaf.keys.clear();
        leaf.offsets.clear();
        leaf.values.clear();
    }

    fn into_tree(mut self) -> PairTree<V> {
        if !self.current_leaf.values.is_empty() {
            self.finish_leaf();
        }
        let mut level = self.leaves;
        while level.len() > 1 {
            level = level.chunks(BRANCH_LEN).map(join_subtrees).collect();
        }
        level.pop().map(|(_, tree)| tree).unwrap_or_default()
    }
}

fn join_subtrees<V: Copy>(subtrees: &[Subtree<V>]) -> Subtree<V> {
    // A branch has at least two children.
    if let [subtree] = subtrees {
        return subtree.clone();
    }
    let node = Node::Branch {
        separators: subtrees[1..].iter().map(|(pair, _)| *pair).collect(),
        children: subtrees.iter().map(|(_, tree)| tree.clone()).collect(),
        may_have_patches: false,
    };
    let tree = PairTree {
        pair_count: subtrees.iter().map(|(_, tree)| tree.pair_count).sum(),
        node: Arc::new(node),
    };
    (subtrees[0].0, tree)
}
