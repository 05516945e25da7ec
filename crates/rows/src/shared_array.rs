//! A sparse copy-on-write array.

use std::sync::Arc;

/// Copying a branch increments one reference count per child, so branches are narrow.
const FANOUT: usize = 32;

type Branch<T> = [Option<Arc<T>>; FANOUT];
type Root<T> = Vec<Option<Arc<Branch<Branch<T>>>>>;

/// An unbounded array whose elements start as `T::default()`. Clones share unchanged leaves.
///
/// The first change after a clone copies a leaf, so choose `LEAF_LEN` for 1 to 4 KiB per leaf.
#[derive(Clone, Debug, Default)]
pub struct SharedArray<T, const LEAF_LEN: usize> {
    root: Arc<Root<[T; LEAF_LEN]>>,
}

impl<T: Clone + Default, const LEAF_LEN: usize> SharedArray<T, LEAF_LEN> {
    /// Returns `None` if no element of the leaf that holds `index` was ever changed.
    #[inline]
    pub fn get(&self, index: u32) -> Option<&T> {
        let index = index as usize;
        Some(&self.get_leaf(index / LEAF_LEN)?[index % LEAF_LEN])
    }

    /// The elements from index `leaf_index * LEAF_LEN`, if any of them was ever changed.
    #[inline]
    pub fn get_leaf(&self, leaf_index: usize) -> Option<&[T; LEAF_LEN]> {
        let upper = self.root.get(leaf_index / FANOUT / FANOUT)?.as_deref()?;
        let lower = upper[leaf_index / FANOUT % FANOUT].as_deref()?;
        lower[leaf_index % FANOUT].as_deref()
    }

    /// Allocates or unshares the leaf that holds `index`.
    pub fn get_mut(&mut self, index: u32) -> &mut T {
        let index = index as usize;
        &mut self.get_leaf_mut(index / LEAF_LEN)[index % LEAF_LEN]
    }

    /// Allocates or unshares the elements from index `leaf_index * LEAF_LEN`.
    pub fn get_leaf_mut(&mut self, leaf_index: usize) -> &mut [T; LEAF_LEN] {
        let root_index = leaf_index / FANOUT / FANOUT;
        let root = Arc::make_mut(&mut self.root);
        if root.len() <= root_index {
            root.resize(root_index + 1, None);
        }
        let upper = Arc::make_mut(root[root_index].get_or_insert_default());
        let lower = Arc::make_mut(upper[leaf_index / FANOUT % FANOUT].get_or_insert_default());
        let leaf = lower[leaf_index % FANOUT]
            .get_or_insert_with(|| Arc::new(std::array::from_fn(|_| T::default())));
        Arc::make_mut(leaf)
    }

    /// The allocated leaves in ascending order, each with the index of its first element.
    pub fn iterate_leaves(&self) -> impl Iterator<Item = (u32, &[T; LEAF_LEN])> {
        iterate_children(0, &self.root)
            .flat_map(|(index, upper)| iterate_children(index, upper))
            .flat_map(|(index, lower)| iterate_children(index, lower))
            .map(|(index, leaf)| ((index * LEAF_LEN) as u32, leaf))
    }
}

fn iterate_children<T>(
    parent_index: usize,
    children: &[Option<Arc<T>>],
) -> impl Iterator<Item = (usize, &T)> {
    (parent_index * FANOUT..)
        .zip(children)
        .filter_map(|(index, child)| Some((index, child.as_deref()?)))
}
