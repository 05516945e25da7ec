//! Compares the points of both sides by id range.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};

use anyhow::{Context, Result};
use futures::{Stream, stream};
use itertools::{EitherOrBoth, Itertools};
use liveshard_model::VectorSchema;
use serde_json::{Value, json};

use crate::{
    collection::{Consistency, IdRange, Point, PointId, RemoteCollection},
    comparison::are_points_equal,
    digest::{Digest, EMPTY_DIGEST, compute_digest},
    source_reader::SourceReader,
    summary::Summary,
};

pub const SOURCE_FAILURE: &str = "cannot read points from the source";
pub const TARGET_FAILURE: &str = "a request to the target failed";

/// What makes one range of the target equal to the source.
#[derive(Default)]
pub struct Difference {
    pub upserted_points: BTreeMap<PointId, Point>,
    /// The changed and the extra points of the target.
    pub replaced_digests: BTreeMap<PointId, Digest>,
    /// Of all points that the target has in the range.
    pub target_digest: Digest,
    pub last_target_id: Option<PointId>,
    pub summary: Summary,
}

impl Difference {
    fn count_missing_points(mut self) -> Self {
        self.summary.missing_point_count =
            self.upserted_points.len() as u64 - self.summary.changed_point_count;
        self
    }
}

pub struct Synchronizer {
    pub source: SourceReader,
    /// `None` in a dry run whose target does not exist.
    pub target: Option<Arc<RemoteCollection>>,
    pub schema: VectorSchema,
    pub batch_size: NonZeroUsize,
    /// A read-only pass computes no digests, which would need the vectors parsed.
    pub is_read_only: bool,
}

impl Synchronizer {
    /// Covers all ids from `start_id` on, and yields each range with the ids of the source that match
    /// `filter`, in id order.
    pub fn list_ranges<'a>(
        &'a self,
        filter: &'a Value,
        start_id: Option<PointId>,
    ) -> impl Stream<Item = Result<(IdRange, Vec<PointId>)>> {
        stream::try_unfold(
            (start_id, false),
            move |(start_id, is_finished)| async move {
                if is_finished {
                    return Ok(None);
                }
                let listing = self.source.list_ids(filter, start_id, self.batch_size);
                let (range, ids) = listing.await.context(SOURCE_FAILURE)?;
                Ok(Some(((range, ids), (range.end_id, range.end_id.is_none()))))
            },
        )
    }

    /// `ids` are those of the source in `range`.
    pub async fn compare_range(&self, range: IdRange, ids: &[PointId]) -> Result<Difference> {
        let mut difference = Difference::default();
        for ids in ids.chunks(self.batch_size.get()) {
            self.read_source(ids, &mut difference)
                .await
                .context(SOURCE_FAILURE)?;
        }
        if let Some(target) = &self.target {
            self.read_target(target, range, &mut difference)
                .await
                .context(TARGET_FAILURE)?;
        }
        Ok(difference.count_missing_points())
    }

    /// Compares only the points with `ids`, which the source need not have.
    pub async fn compare_listed_points(
        &self,
        target: &RemoteCollection,
        ids: &[PointId],
    ) -> Result<Difference> {
        let mut difference = Difference::default();
        for ids in ids.chunks(self.batch_size.get()) {
            (self.read_source(ids, &mut difference).await).context(SOURCE_FAILURE)?;
            let points = target
                .retrieve_points(ids, &Value::Bool(true), Consistency::One)
                .await;
            for point in &points.context(TARGET_FAILURE)? {
                self.compare_point(point, &mut difference)?;
            }
        }
        Ok(difference.count_missing_points())
    }

    /// Finds the extra points of `range`, and the missing ones that match `filter`, which the source has
    /// received during the pass. Only counts the other missing ones. `ids` are those of the source.
    pub async fn compare_ids(
        &self,
        target: &RemoteCollection,
        range: IdRange,
        ids: &[PointId],
        filter: &Value,
    ) -> Result<Difference> {
        let target_ids = target.list_ids_in_range(range, self.batch_size).await;
        let (mut differing_ids, mut missing_ids) = (Vec::new(), Vec::new());
        for pair in
            (ids.iter().copied()).merge_join_by(target_ids.context(TARGET_FAILURE)?, Ord::cmp)
        {
            match pair {
                EitherOrBoth::Left(id) => missing_ids.push(id),
                EitherOrBoth::Right(id) => differing_ids.push(id),
                EitherOrBoth::Both(..) => {}
            }
        }
        let mut unmatched_count = 0;
        for ids in missing_ids.chunks(self.batch_size.get()) {
            // One read tests both conditions, so a point that has been deleted since is not counted.
            let negation = json!({"must": [{"has_id": ids}], "must_not": [filter]});
            let listing = self.source.list_ids(&negation, None, self.batch_size);
            let (_, unmatched_ids) = listing.await.context(SOURCE_FAILURE)?;
            unmatched_count += unmatched_ids.len() as u64;
            differing_ids.extend(
                ids.iter()
                    .filter(|id| unmatched_ids.binary_search(id).is_err()),
            );
        }
        let mut difference = self.compare_listed_points(target, &differing_ids).await?;
        difference.summary.unmatched_point_count = unmatched_count;
        Ok(difference)
    }

    async fn read_source(&self, ids: &[PointId], difference: &mut Difference) -> Result<()> {
        let ((mut points, diverged_count), duplicate_count) = tokio::try_join!(
            self.source.read_points(ids),
            self.source.report_duplicate_ids(ids)
        )?;
        let rounded_count = self.source.restore_large_integers(&mut points).await?;
        difference.summary.diverged_point_count += diverged_count;
        difference.summary.incompatibility_count += duplicate_count + rounded_count;
        difference.upserted_points.append(&mut points);
        Ok(())
    }

    async fn read_target(
        &self,
        target: &RemoteCollection,
        range: IdRange,
        difference: &mut Difference,
    ) -> Result<()> {
        let mut offset = range.start_id;
        loop {
            let page = target.scroll_points(offset, self.batch_size, true).await?;
            for point in (page.points.iter()).filter(|point| range.is_before_end(point.id)) {
                self.compare_point(point, difference)?;
            }
            offset = page.next_page_offset.filter(|&id| range.is_before_end(id));
            if offset.is_none() {
                return Ok(());
            }
        }
    }

    /// Removes `point` of the target from `upserted_points` if it is equal, and otherwise records it.
    fn compare_point(&self, point: &Point, difference: &mut Difference) -> Result<()> {
        let digest = match self.is_read_only {
            true => EMPTY_DIGEST,
            false => compute_digest(point)?,
        };
        difference.target_digest += digest;
        difference.last_target_id = Some(point.id);
        match difference.upserted_points.get(&point.id) {
            Some(source_point) if are_points_equal(&self.schema, source_point, point) => {
                difference.upserted_points.remove(&point.id);
                difference.summary.equal_point_count += 1;
                return Ok(());
            }
            Some(_) => difference.summary.changed_point_count += 1,
            None => difference.summary.extra_point_count += 1,
        }
        difference.replaced_digests.insert(point.id, digest);
        Ok(())
    }
}
