//! Numbers distinct values, so that the search copies and compares only integers.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    ops::Index,
    rc::Rc,
};

use rustc_hash::FxHashMap;

pub(super) type Id = u32;

/// Treats values with equal 64-bit hashes as equal.
pub(super) struct Interner<T> {
    ids: FxHashMap<u64, Id>,
    values: Vec<Rc<T>>,
}

impl<T> Default for Interner<T> {
    fn default() -> Self {
        Self {
            ids: FxHashMap::default(),
            values: Vec::new(),
        }
    }
}

impl<T: Hash> Interner<T> {
    pub fn intern_value(&mut self, value: T) -> Id {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(&value);
        *self.ids.entry(hash).or_insert_with(|| {
            self.values.push(Rc::new(value));
            self.values.len() as Id - 1
        })
    }
}

impl<T> Index<Id> for Interner<T> {
    type Output = Rc<T>;

    fn index(&self, id: Id) -> &Rc<T> {
        &self.values[id as usize]
    }
}
