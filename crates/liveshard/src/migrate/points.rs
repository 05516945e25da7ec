//! Compares the points of both sides by id range, and writes their differences.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};

use anyhow::{Context, Result};
use futures::{Stream, TryStreamExt, stream};

use super::{
    collection::{Point, PointId, RemoteCollection},
    comparison::Comparator,
    summary::Summary,
};

const SOURCE_FAILURE: &str = "cannot read points from the source";

/// `start_id` is inclusive and `end_id` is exclusive. `None` is unbounded.
#[derive(Clone, Copy)]
pub struct IdRange {
    start_id: Option<PointId>,
    pub end_id: Option<PointId>,
}

impl IdRange {
    fn is_before_end(self, id: PointId) -> bool {
        self.end_id.is_none_or(|end_id| id < end_id)
    }
}

pub struct Synchronizer {
    pub source: Arc<RemoteCollection>,
    pub target: Arc<RemoteCollection>,
    pub comparator: Comparator,
    pub batch_size: NonZeroUsize,
    pub is_read_only: bool,
}

impl Synchronizer {
    /// Covers all ids from `start_id` on, and yields the finished ranges in id order.
    pub fn synchronize_ranges(
        self: &Arc<Self>,
        start_id: Option<PointId>,
        concurrency: NonZeroUsize,
    ) -> impl Stream<Item = Result<(IdRange, Summary)>> {
        let ranges = stream::try_unfold(
            (start_id, false),
            move |(start_id, is_finished)| async move {
                if is_finished {
                    return Ok(None);
                }
                let end_id = self
                    .source
                    .find_next_offset(start_id, self.batch_size)
                    .await
                    .context(SOURCE_FAILURE)?;
                anyhow::Ok(Some((
                    IdRange { start_id, end_id },
                    (end_id, end_id.is_none()),
                )))
            },
        );
        ranges
            .map_ok(move |range| async move {
                let task = tokio::spawn(self.clone().synchronize_range(range));
                Ok((range, task.await??))
            })
            .try_buffered(concurrency.get())
    }

    /// A range has several pages if the source has gained points since its end was determined.
    async fn synchronize_range(self: Arc<Self>, mut range: IdRange) -> Result<Summary> {
        let mut summary = Summary::default();
        loop {
            let page = self
                .source
                .scroll_points(range.start_id, self.batch_size)
                .await
                .context(SOURCE_FAILURE)?;
            let next_offset = page.next_page_offset.filter(|&id| range.is_before_end(id));
            let page_range = IdRange {
                end_id: next_offset.or(range.end_id),
                ..range
            };
            self.synchronize_page(&page.points, page_range, &mut summary)
                .await
                .context("a request to the target failed")?;
            if next_offset.is_none() {
                return Ok(summary);
            }
            range.start_id = next_offset;
        }
    }

    /// `source_points` has all points of the source in `range`, and possibly later ones.
    async fn synchronize_page(
        &self,
        source_points: &[Point],
        range: IdRange,
        summary: &mut Summary,
    ) -> Result<()> {
        let is_in_range = |point: &&Point| range.is_before_end(point.id);
        let mut differing_points: BTreeMap<_, _> = source_points
            .iter()
            .filter(is_in_range)
            .map(|point| (point.id, point))
            .collect();
        let (mut offset, mut changed_count) = (range.start_id, 0);
        loop {
            let target_page = self.target.scroll_points(offset, self.batch_size).await?;
            let mut extra_ids = Vec::new();
            for point in target_page.points.iter().filter(is_in_range) {
                match differing_points.get(&point.id) {
                    None => extra_ids.push(point.id),
                    Some(source_point)
                        if self.comparator.are_points_equal(source_point, point)? =>
                    {
                        differing_points.remove(&point.id);
                        summary.equal_point_count += 1;
                    }
                    Some(_) => changed_count += 1,
                }
            }
            summary.extra_point_count += extra_ids.len() as u64;
            if !self.is_read_only && !extra_ids.is_empty() {
                self.target.delete_points(&extra_ids).await?;
            }
            offset = target_page
                .next_page_offset
                .filter(|&id| range.is_before_end(id));
            if offset.is_none() {
                break;
            }
        }
        summary.changed_point_count += changed_count;
        summary.missing_point_count += differing_points.len() as u64 - changed_count;
        if !self.is_read_only {
            self.target
                .upsert_points(differing_points.into_values())
                .await?;
        }
        Ok(())
    }
}
