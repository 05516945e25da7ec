//! The listed segments of one chain. They form a tree: a leader can upload a segment and fail before
//! it commits the cursor, and a shard can continue from an old disk.

use std::{collections::BTreeMap, iter::successors, time::Duration};

use liveshard_model::{ArchiveId, ChildChains, Result, SegmentId};

use super::{ChainLink, SegmentKey, SegmentKind};
use crate::BackupStore;

pub(super) struct Chain {
    segments: BTreeMap<SegmentId, SegmentKey>,
    pub(super) max_segment_bytes: u64,
}

impl Chain {
    /// Lists the segments that follow the backup of `link`.
    pub async fn from_store(
        store: &BackupStore,
        archive_id: ArchiveId,
        link: ChainLink,
    ) -> Result<Self> {
        let keys = store.list_segments(archive_id, link.chain_id, link.start_time);
        Ok(Self::from_keys(keys.await?))
    }

    fn from_keys(keys: Vec<(SegmentKey, u64)>) -> Self {
        Self {
            max_segment_bytes: keys
                .iter()
                .map(|&(_, size_bytes)| size_bytes)
                .max()
                .unwrap_or(0),
            segments: keys.into_iter().map(|(key, _)| (key.id, key)).collect(),
        }
    }

    /// Returns the segments after the backup of `link` through `last_id`, oldest first, or `None`
    /// if one is missing or `last_id` is on another fork.
    pub fn trace_path(&self, link: ChainLink, last_id: SegmentId) -> Option<Vec<SegmentKey>> {
        let (mut path, mut id, mut has_anchor) = (Vec::new(), last_id, last_id == link.anchor_id);
        while id != link.start_id {
            // The length ends a cycle of forged names.
            let key = (self.segments.get(&id)).filter(|_| path.len() < self.segments.len())?;
            path.push(*key);
            id = key.previous_id;
            has_anchor |= id == link.anchor_id;
        }
        path.reverse();
        has_anchor.then_some(path)
    }

    /// Returns the segments with commands that a replay from `link` to `time` needs.
    ///
    /// Of several forks it takes the one that covered `time` first, because a later one has lost writes.
    pub(super) fn select_path(&self, link: ChainLink, time: Duration) -> Option<Vec<SegmentKey>> {
        let mut successor_ids = BTreeMap::<_, Vec<_>>::new();
        for key in self.segments.values() {
            (successor_ids.entry(key.previous_id).or_default()).push(key.id);
        }
        let (mut pending_ids, mut last_key) = (vec![link.anchor_id], None::<&SegmentKey>);
        while let Some(id) = pending_ids.pop() {
            match self.segments.get(&id).filter(|key| key.end_time >= time) {
                Some(key) if last_key.is_some_and(|last| last.end_time <= key.end_time) => {}
                Some(key) => last_key = Some(key),
                None => pending_ids.extend(successor_ids.remove(&id).unwrap_or_default()),
            }
        }
        let mut path = self.trace_path(link, last_key?.id)?;
        path.retain(|key| key.kind != SegmentKind::Idle);
        Some(path)
    }

    /// Returns the segments after the backup of `link` through the cutover of a split, if there is one.
    pub(super) fn find_split(&self, link: ChainLink) -> Option<(Vec<SegmentKey>, ChildChains)> {
        let splits = self.segments.values().filter_map(|key| match key.kind {
            SegmentKind::Split(children) => Some((self.trace_path(link, key.id)?, children, key)),
            _ => None,
        });
        let (path, children, _) = splits.max_by_key(|(_, _, key)| key.end_time)?;
        Some((path, children))
    }

    /// Returns, for each of `links`, the latest time that a replay can reach within this chain.
    pub(super) fn find_end_times(&self, links: &[ChainLink]) -> Vec<Option<Duration>> {
        let mut keys = Vec::from_iter(self.segments.values());
        keys.sort_by_key(|key| std::cmp::Reverse(key.end_time));
        let mut end_times = BTreeMap::new();
        for key in keys {
            let ids = successors(Some(key.id), |id| Some(self.segments.get(id)?.previous_id));
            for id in ids {
                if end_times.contains_key(&id) {
                    break;
                }
                end_times.insert(id, key.end_time);
            }
        }
        let find_end_time = |&link: &ChainLink| {
            self.trace_path(link, link.anchor_id)?;
            end_times.get(&link.anchor_id).copied()
        };
        links.iter().map(find_end_time).collect()
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::ChainId;

    use super::*;

    /// The backup follows segment 1, and segment 2 has its hash.
    const LINK: ChainLink = ChainLink {
        chain_id: ChainId(1),
        start_id: SegmentId(1),
        start_time: Duration::ZERO,
        anchor_id: SegmentId(2),
    };

    /// Each segment is its id, that of its predecessor, and its end time. Ids from 100 on are idle.
    fn create_chain(segments: &[(u64, u64, u64)]) -> Chain {
        let keys = segments.iter().map(|&(id, previous_id, time)| SegmentKey {
            archive_id: ArchiveId(1),
            chain_id: LINK.chain_id,
            end_time: Duration::from_secs(time),
            id: SegmentId(id),
            previous_id: SegmentId(previous_id),
            kind: match id {
                100.. => SegmentKind::Idle,
                _ => SegmentKind::Commands,
            },
        });
        Chain::from_keys(keys.map(|key| (key, 0)).collect())
    }

    fn select_ids(chain: &Chain, time: u64) -> Option<Vec<u64>> {
        let path = chain.select_path(LINK, Duration::from_secs(time))?;
        Some(path.iter().map(|key| key.id.0).collect())
    }

    fn find_end_time(chain: &Chain) -> Option<u64> {
        chain.find_end_times(&[LINK])[0].map(|time| time.as_secs())
    }

    #[test]
    fn idle_segment_extends_a_chain() {
        let chain = create_chain(&[(2, 1, 10), (3, 2, 20), (100, 3, 90)]);
        assert_eq!(select_ids(&chain, 10), Some(vec![2]));
        assert_eq!(select_ids(&chain, 90), Some(vec![2, 3]));
        assert_eq!(select_ids(&chain, 91), None);
        assert_eq!(find_end_time(&chain), Some(90));
    }

    #[test]
    fn missing_segment_ends_a_chain() {
        let chain = create_chain(&[(2, 1, 10), (4, 3, 30), (100, 4, 90)]);
        assert_eq!(select_ids(&chain, 11), None);
        assert_eq!(find_end_time(&chain), Some(10));
        let chain = create_chain(&[(2, 7, 10), (3, 2, 20)]);
        assert_eq!(
            (select_ids(&chain, 10), find_end_time(&chain)),
            (None, None)
        );
    }

    #[test]
    fn replay_takes_the_first_fork_that_covers_its_time_and_has_its_backup() {
        let chain = create_chain(&[(2, 1, 10), (3, 2, 20), (4, 2, 40), (5, 1, 15), (6, 5, 50)]);
        assert_eq!(select_ids(&chain, 12), Some(vec![2, 3]));
        assert_eq!(select_ids(&chain, 21), Some(vec![2, 4]));
        assert_eq!(select_ids(&chain, 41), None);
        assert_eq!(find_end_time(&chain), Some(40));
    }

    #[test]
    fn cycle_of_names_is_a_gap() {
        let chain = create_chain(&[(2, 3, 10), (3, 2, 20)]);
        assert_eq!(
            (select_ids(&chain, 30), find_end_time(&chain)),
            (None, None)
        );
        assert_eq!(select_ids(&chain, 20), None);
    }
}
