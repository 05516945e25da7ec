//! Lets the parts of a frame share one read barrier and one view of each shard.
//!
//! A part joins a load only before the load has started. Its barrier thus begins after every part
//! has arrived, and covers the writes that were acknowledged before any of them was sent (G2).

use std::sync::Arc;

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use liveshard_model::{CollectionId, ShardId};
use parking_lot::Mutex;

#[derive(Clone, PartialEq)]
pub(crate) struct LoadKey {
    pub collection_id: CollectionId,
    pub shard_ids: Vec<ShardId>,
    pub has_barrier: bool,
}

type Load<T> = BoxFuture<'static, T>;
type UnstartedLoads<T> = Vec<(LoadKey, WeakShared<Load<T>>)>;

pub(crate) struct SharedLoads<T>(Arc<Mutex<UnstartedLoads<T>>>);

impl<T: Clone + Send + Sync + 'static> SharedLoads<T> {
    pub fn new() -> Self {
        Self(Arc::default())
    }

    /// Returns a load for `key` that has not been polled yet. Calls `create_load` if there is none.
    pub fn join_load<F: Future<Output = T> + Send + 'static>(
        &self,
        key: LoadKey,
        create_load: impl FnOnce(LoadKey) -> F + Send + 'static,
    ) -> Shared<Load<T>> {
        let mut loads = self.0.lock();
        if let Some(index) = loads.iter().position(|(other, _)| *other == key) {
            match loads[index].1.upgrade() {
                Some(load) => return load,
                None => drop(loads.swap_remove(index)),
            }
        }
        let (unstarted_loads, load_key) = (self.0.clone(), key.clone());
        let load = async move {
            // A load without parts is never polled, so its entry is removed here too.
            (unstarted_loads.lock())
                .retain(|(key, load)| *key != load_key && load.upgrade().is_some());
            create_load(load_key).await
        };
        let load = load.boxed().shared();
        loads.extend(load.downgrade().map(|load| (key, load)));
        load
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    fn create_key(has_barrier: bool) -> LoadKey {
        LoadKey {
            collection_id: CollectionId(1),
            shard_ids: vec![ShardId(0)],
            has_barrier,
        }
    }

    #[test]
    fn part_joins_only_an_equal_load_that_has_not_started() {
        let loads = SharedLoads::new();
        let join_load =
            |has_barrier, value| loads.join_load(create_key(has_barrier), move |_| ready(value));
        let mut started_load = loads.join_load(create_key(true), |_| pending());
        assert_eq!((&mut started_load).now_or_never(), None);
        drop(join_load(true, 0));
        let parts = [join_load(false, 1), join_load(true, 2), join_load(true, 3)];
        assert_eq!(parts.map(FutureExt::now_or_never), [1, 2, 2].map(Some));
        assert!(loads.0.lock().is_empty());
    }
}
