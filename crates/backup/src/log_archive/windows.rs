//! Computes the times to which a collection can be restored, from the store alone.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_model::{Error, RestoreWindow, Result};

use super::{ArchiveBase, Chain, PARALLEL_CHAIN_COUNT};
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
            let first_link = links.iter().min_by_key(|link| link.start_time);
            let first_link = *first_link.expect("a chain has a link");
            let chain = Chain::from_store(store, archive_id, first_link).await?;
            Ok::<_, Error>(base_indexes.into_iter().zip(chain.find_end_times(&links)))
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
