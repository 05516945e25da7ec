//! Compares the points of both sides by id range, and writes their differences.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};

use anyhow::{Context, Result};
use futures::{Stream, TryStreamExt, stream};
use liveshard_model::VectorSchema;

use super::{
    collection::{Point, PointId, RemoteCollection},
    comparison::are_points_equal,
    compatibility::report_incompatible_points,
    source_reader::{IdRange, SourceReader},
    summary::Summary,
};

const SOURCE_FAILURE: &str = "cannot read points from the source";
const TARGET_FAILURE: &str = "a request to the target failed";

pub struct Synchronizer {
    pub source: SourceReader,
    /// `None` in a dry run whose target does not exist.
    pub target: Option<Arc<RemoteCollection>>,
    pub schema: VectorSchema,
    pub batch_size: NonZeroUsize,
    pub is_read_only: bool,
}

impl Synchronizer {
    /// Covers all ids from `start_id` on, and yields the ends of the finished ranges in id order.
    pub fn synchronize_ranges(
        self: &Arc<Self>,
        start_id: Option<PointId>,
        concurrency: NonZeroUsize,
    ) -> impl Stream<Item = Result<(Option<PointId>, Summary)>> {
        let ranges = stream::try_unfold(
            (start_id, false),
            move |(start_id, is_finished)| async move {
                if is_finished {
                    return Ok(None);
                }
                let listing = self.source.list_ids(start_id, self.batch_size);
                let range = listing.await.context(SOURCE_FAILURE)?;
                let end_id = range.end_id;
                anyhow::Ok(Some((range, (end_id, end_id.is_none()))))
            },
        );
        ranges
            .map_ok(move |range| async move {
                let end_id = range.end_id;
                let task = tokio::spawn(self.clone().synchronize_range(range));
                Ok((end_id, task.await??))
            })
            .try_buffered(concurrency.get())
    }

    async fn synchronize_range(self: Arc<Self>, range: IdRange) -> Result<Summary> {
        let ((mut points, diverged_point_count), incompatibility_count) = tokio::try_join!(
            self.source.read_points(&range.ids),
            self.source.report_duplicate_ids(&range.ids)
        )
        .context(SOURCE_FAILURE)?;
        let mut summary = Summary {
            diverged_point_count,
            incompatibility_count,
            ..Summary::default()
        };
        if !self.is_read_only {
            summary.check_compatibility()?;
        }
        if let Some(target) = &self.target {
            let comparison = self.compare_range(target, &range, &mut points, &mut summary);
            comparison.await.context(TARGET_FAILURE)?;
        }
        summary.missing_point_count = points.len() as u64 - summary.changed_point_count;
        let report_points = || report_incompatible_points(&self.schema, points.values());
        match &self.target {
            Some(target) if !self.is_read_only => {
                if let Err(error) = target.upsert_points(points.values()).await {
                    report_points()?;
                    return Err(error.context(TARGET_FAILURE));
                }
            }
            _ => summary.incompatibility_count += report_points()?,
        }
        Ok(summary)
    }

    /// Removes the equal points from `source_points`, and deletes the extra points of `target`.
    async fn compare_range(
        &self,
        target: &RemoteCollection,
        range: &IdRange,
        source_points: &mut BTreeMap<PointId, Point>,
        summary: &mut Summary,
    ) -> Result<()> {
        let mut offset = range.start_id;
        loop {
            let page = target.scroll_points(offset, self.batch_size, true).await?;
            let mut extra_ids = Vec::new();
            for point in (page.points.iter()).filter(|point| range.is_before_end(point.id)) {
                match source_points.get(&point.id) {
                    None => extra_ids.push(point.id),
                    Some(source_point) if are_points_equal(&self.schema, source_point, point) => {
                        source_points.remove(&point.id);
                        summary.equal_point_count += 1;
                    }
                    Some(_) => summary.changed_point_count += 1,
                }
            }
            summary.extra_point_count += extra_ids.len() as u64;
            if !self.is_read_only && !extra_ids.is_empty() {
                target.delete_points(&extra_ids).await?;
            }
            offset = page.next_page_offset.filter(|&id| range.is_before_end(id));
            if offset.is_none() {
                return Ok(());
            }
        }
    }
}
