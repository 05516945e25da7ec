//! A sparse copy-on-write array.

use std::sync::Arc;

use crate::prefetch_reference_count;

/// Copying a branch increments one reference count per child, so branches are narrow.
const FANOUT: usize = 32;

#[derive(Debug)]
struct Branch<T>([Option<Arc<T>>; FANOUT]);

impl<T> Default for Branch<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> Clone for Branch<T> {
    fn clone(&self) -> Self {
        self.0.iter().flatten().for_each(prefetch_reference_count);
        Self(self.0.clone())
    }
}

/// The tree is only as deep as its last leaf requires, because each level can cost a cache miss.
#[derive(Clone, Debug)]
enum Root<T> {
    Lower(Option<Arc<Branch<T>>>),
    Upper(UpperSlot<T>),
    Unbounded(Arc<Vec<UpperSlot<T>>>),
}

type UpperSlot<T> = Option<Arc<Branch<Branch<T>>>>;

impl<T> Default for Root<T> {
    fn default() -> Self {
        Self::Lower(None)
    }
}

impl<T> Root<T> {
    #[inline(always)]
    fn get_lower_branch(&self, lower_index: usize) -> Option<&Branch<T>> {
        match self {
            Self::Lower(lower) => lower.as_deref().filter(|_| lower_index == 0),
            Self::Upper(upper) => upper.as_deref()?.0.get(lower_index)?.as_deref(),
            Self::Unbounded(uppers) => {
                uppers.get(lower_index / FANOUT)?.as_deref()?.0[lower_index % FANOUT].as_deref()
            }
        }
    }

    /// Deepens the tree if necessary, and unshares the path to the slot.
    fn get_lower_slot(&mut self, lower_index: usize) -> &mut Option<Arc<Branch<T>>> {
        if lower_index > 0
            && let Self::Lower(lower) = self
        {
            let mut upper = Branch::default();
            upper.0[0] = lower.take();
            *self = Self::Upper(Some(Arc::new(upper)));
        }
        if lower_index >= FANOUT
            && let Self::Upper(upper) = self
        {
            *self = Self::Unbounded(Arc::new(vec![upper.take()]));
        }
        let upper = match self {
            Self::Lower(lower) => return lower,
            Self::Upper(upper) => upper,
            Self::Unbounded(uppers) => {
                let uppers = Arc::make_mut(uppers);
                uppers.resize(uppers.len().max(lower_index / FANOUT + 1), None);
                &mut uppers[lower_index / FANOUT]
            }
        };
        &mut Arc::make_mut(upper.get_or_insert_default()).0[lower_index % FANOUT]
    }

    fn count_lower_slots(&self) -> usize {
        match self {
            Self::Lower(_) => 1,
            Self::Upper(_) => FANOUT,
            Self::Unbounded(uppers) => FANOUT * uppers.len(),
        }
    }
}

/// An unbounded array whose elements start as `T::default()`. Clones share unchanged leaves.
///
/// The first change after a clone copies a leaf, so choose `LEAF_LEN` for 1 to 4 KiB per leaf. With
/// its 16 bytes of reference counts, a leaf should not exceed a power of two: the allocator would
/// round it up by a quarter.
#[derive(Clone, Debug, Default)]
pub struct SharedArray<T, const LEAF_LEN: usize> {
    root: Root<[T; LEAF_LEN]>,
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
        let lower = self.root.get_lower_branch(leaf_index / FANOUT)?;
        lower.0[leaf_index % FANOUT].as_deref()
    }

    /// Allocates or unshares the leaf that holds `index`.
    pub fn get_mut(&mut self, index: u32) -> &mut T {
        let index = index as usize;
        &mut self.get_leaf_mut(index / LEAF_LEN)[index % LEAF_LEN]
    }

    /// Like `get_mut` for each index, but consecutive items of one leaf share the access to it.
    pub fn update_values<U>(
        &mut self,
        items: impl IntoIterator<Item = (u32, U)>,
        mut update_value: impl FnMut(&mut T, U),
    ) {
        let mut items = items.into_iter().peekable();
        while let Some(&(index, _)) = items.peek() {
            let leaf_index = index as usize / LEAF_LEN;
            let leaf = self.get_leaf_mut(leaf_index);
            while let Some((index, item)) =
                items.next_if(|&(index, _)| index as usize / LEAF_LEN == leaf_index)
            {
                update_value(&mut leaf[index as usize % LEAF_LEN], item);
            }
        }
    }

    pub fn set_values(&mut self, values: impl IntoIterator<Item = (u32, T)>) {
        self.update_values(values, |element, value| *element = value);
    }

    /// Allocates or unshares the elements from index `leaf_index * LEAF_LEN`.
    pub fn get_leaf_mut(&mut self, leaf_index: usize) -> &mut [T; LEAF_LEN] {
        let slot = self.get_leaf_slot(leaf_index);
        Arc::make_mut(slot.get_or_insert_with(|| Arc::new(std::array::from_fn(|_| T::default()))))
    }

    /// Replaces the elements from index `leaf_index * LEAF_LEN`.
    pub fn set_leaf(&mut self, leaf_index: usize, leaf: Arc<[T; LEAF_LEN]>) {
        *self.get_leaf_slot(leaf_index) = Some(leaf);
    }

    fn get_leaf_slot(&mut self, leaf_index: usize) -> &mut Option<Arc<[T; LEAF_LEN]>> {
        let lower = self.root.get_lower_slot(leaf_index / FANOUT);
        &mut Arc::make_mut(lower.get_or_insert_default()).0[leaf_index % FANOUT]
    }

    /// Estimates the size of the leaves that `other` does not share, from up to `FANOUT` branches.
    pub fn estimate_unshared_bytes(&self, other: &Self) -> usize {
        let slot_count = self.root.count_lower_slots();
        let stride = slot_count.div_ceil(FANOUT);
        let leaf_counts = (stride / 2..slot_count).step_by(stride).map(|lower_index| {
            let leaves = &self.root.get_lower_branch(lower_index)?.0;
            let other_branch = other.root.get_lower_branch(lower_index);
            let is_unshared = |&index: &usize| {
                let other_leaf = other_branch.and_then(|branch| branch.0[index].as_ref());
                (leaves[index].as_ref())
                    .is_some_and(|leaf| other_leaf.is_none_or(|other| !Arc::ptr_eq(leaf, other)))
            };
            Some((0..FANOUT).filter(is_unshared).count())
        });
        leaf_counts.flatten().sum::<usize>() * stride * size_of::<[T; LEAF_LEN]>()
    }

    /// The allocated leaves in ascending order, each with the index of its first element.
    pub fn iterate_leaves(&self) -> impl Iterator<Item = (u32, &[T; LEAF_LEN])> {
        (0..self.root.count_lower_slots())
            .filter_map(|lower_index| {
                Some((lower_index * FANOUT..).zip(&self.root.get_lower_branch(lower_index)?.0))
            })
            .flatten()
            .filter_map(|(index, leaf)| Some(((index * LEAF_LEN) as u32, leaf.as_deref()?)))
    }
}
