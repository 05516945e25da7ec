//! Divides the work of a benchmark among its clients.

/// One client's part of the keys and of the bulk work.
#[derive(Clone, Copy)]
pub struct Partition {
    pub index: u64,
    pub count: u64,
}

impl Partition {
    pub const ALL: Self = Self { index: 0, count: 1 };

    pub fn select_items<T>(self, items: Vec<T>) -> Vec<T> {
        let items = items.into_iter().skip(self.index as usize);
        items.step_by(self.count as usize).collect()
    }
}
