//! Computes the times to which a collection can be restored, from the store alone.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use liveshard_model::{ArchiveCursor, ArchiveId, Error, RestoreWindow, Result};

use super::{ArchiveBase, Chain, ChainLink, MAX_SPLIT_COUNT, PARALLEL_CHAIN_COUNT};
use crate::BackupStore;

/// Returns the times that a replay from each of the complete `bases` can reach.
pub async fn compute_windows(
    store: &BackupStore,
    bases: &[ArchiveBase],
) -> Result<Vec<Option<RestoreWindow>>> {
    let mut chains = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (base_index, base) in bases.iter().enumerate() {
        for &link in &base.links {
            let (base_indexes, links) = chains.entry((base.archive_id, link.chain_id)).or_default();
            base_indexes.push(base_index);
            links.push(link);
        }
    }
    let listings =
        stream::iter(chains).map(|((archive_id, _), (base_indexes, links))| async move {
            let end_times = find_end_times(store, archive_id, links, MAX_SPLIT_COUNT).await?;
            Ok::<_, Error>(base_indexes.into_iter().zip(end_times))
        });
    let mut listings = listings.buffered(PARALLEL_CHAIN_COUNT);
    let mut end_times = vec![Some(Duration::MAX); bases.len()];
    while let Some(chain_end_times) = listings.try_next().await? {
        for (base_index, end_time) in chain_end_times {
            end_times[base_index] = end_times[base_index].min(end_time);
        }
    }

    let create_window = |(base, end_time): (&ArchiveBase, Option<Duration>)| {
        Some(RestoreWindow {
            start_time: base.time,
            end_time: end_time.filter(|&time| time >= base.time)?,
        })
    };
    Ok(bases.iter().zip(end_times).map(create_window).collect())
}

/// Returns the latest time that a replay can reach from each of `links`, which belong to one chain.
fn find_end_times(
    store: &BackupStore,
    archive_id: ArchiveId,
    links: Vec<ChainLink>,
    max_split_count: u32,
) -> BoxFuture<'_, Result<Vec<Option<Duration>>>> {
    Box::pin(async move {
        let first_link = links.iter().min_by_key(|link| link.start_time);
        let first_link = *first_link.expect("a chain has a link");
        let chain = Chain::from_store(store, archive_id, first_link).await?;
        let (mut end_times, mut split_end_times) = (chain.find_end_times(&links), BTreeMap::new());
        for (&link, end_time) in links.iter().zip(&mut end_times) {
            let Some((_, children)) = chain.find_split(link).filter(|_| max_split_count > 0) else {
                continue;
            };
            if let Entry::Vacant(entry) = split_end_times.entry(children.seed) {
                let mut min_time = Some(Duration::MAX);
                for link in ChainLink::list_child_links(children) {
                    let times = find_end_times(store, archive_id, vec![link], max_split_count - 1);
                    min_time = min_time.min(times.await?[0]);
                }
                entry.insert(min_time);
            }
            *end_time = split_end_times[&children.seed].max(*end_time);
        }
        Ok(end_times)
    })
}

/// Whether the store has every segment from `base` through `cursors`, which are indexed by `ShardId`.
pub async fn reaches_cursors(
    store: &BackupStore,
    base: &ArchiveBase,
    cursors: &[ArchiveCursor],
) -> Result<bool> {
    let mut links = base.links.clone();
    while (1..cursors.len()).contains(&links.len()) {
        for link in std::mem::take(&mut links) {
            let chain = Chain::from_store(store, base.archive_id, link).await?;
            let Some((_, children)) = chain.find_split(link) else {
                return Ok(false);
            };
            links.extend(ChainLink::list_child_links(children));
        }
    }
    if !(links.iter().map(|link| link.chain_id)).eq(cursors.iter().map(|cursor| cursor.chain_id)) {
        return Ok(false);
    }
    for (link, cursor) in links.into_iter().zip(cursors) {
        let chain = Chain::from_store(store, base.archive_id, link).await?;
        if chain.trace_path(link, cursor.segment_id).is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Joins the results of `compute_windows` that overlap. They are sorted by their start.
pub fn merge_windows(base_windows: &[Option<RestoreWindow>]) -> Vec<RestoreWindow> {
    let mut windows = Vec::<RestoreWindow>::new();
    for &window in base_windows.iter().flatten() {
        match windows.last_mut() {
            Some(last) if last.end_time >= window.start_time => {
                last.end_time = last.end_time.max(window.end_time);
            }
            _ => windows.push(window),
        }
    }
    windows
}
