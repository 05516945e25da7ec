//! The limits on writes.

use liveshard_model::{
    CollectionSize, Filter, Payload, PayloadUpdate, Point, PointChange, PointSelector, Result,
    WriteRequest,
};

use super::{Checker, build_violation, check_limit};

impl Checker<'_> {
    /// Returns the cost in tokens: one per named point, and for a filter one more than its conditions.
    pub(super) fn check_write(&self, request: &WriteRequest) -> Result<usize> {
        let (points, filter, batch_name): (_, Option<&Filter>, _) = match request {
            WriteRequest::Batch(requests) => {
                return requests
                    .iter()
                    .map(|request| self.check_write(request))
                    .sum();
            }
            WriteRequest::Change {
                selector: PointSelector::Ids(ids),
                ..
            } => return Ok(ids.len()),
            WriteRequest::Change {
                selector: PointSelector::Filter(filter),
                ..
            } => {
                return Ok(1 + self.check_filter(filter, self.limits.unindexed_filtering_update)?);
            }
            WriteRequest::Upsert(points) => (points, None, "upsert limit"),
            WriteRequest::ConditionalUpsert { points, condition } => {
                (points, condition.update_filter.as_ref(), "upsert limit")
            }
            WriteRequest::UpdateVectors { points, filter } => {
                (points, filter.as_ref(), "update limit")
            }
        };
        check_limit(batch_name, points.len(), self.limits.upsert_max_batchsize)?;
        // Such a filter reads only the named points, so it needs no index.
        filter
            .map(|filter| self.check_filter(filter, None))
            .transpose()?;
        points
            .iter()
            .try_for_each(|point| self.check_vectors(point))?;
        Ok(points.len())
    }

    fn check_vectors(&self, point: &Point) -> Result<()> {
        let (sparse, multi) = (&self.limits.sparse_config, &self.limits.multivector_config);
        for (name, vector) in &point.vectors {
            let (kind, unit, count, limit) = match vector.as_sparse() {
                Some(vector) => {
                    let limit = (sparse.as_ref())
                        .and_then(|limits| limits.sparse_config.get(name)?.max_length);
                    ("Sparse vector", "indices", vector.indexes.len(), limit)
                }
                None if vector.is_multi() => {
                    let limit = (multi.as_ref())
                        .and_then(|limits| limits.multivector_config.get(name)?.max_vectors);
                    (
                        "Multivector",
                        "vectors",
                        vector.iterate_members().len(),
                        limit,
                    )
                }
                None => continue,
            };
            if let Some(limit) = limit.filter(|&limit| count as u64 > limit) {
                return Err(build_violation(
                    format_args!(
                        "{kind} '{name}' has a limit of {limit} {unit}, but {count} were provided! It belongs to point {}",
                        point.id
                    ),
                    "Shorten it",
                ));
            }
        }
        Ok(())
    }
}

/// Returns what `request` adds if all its points are new. A change by filter counts as one point.
pub(super) fn measure_growth(request: &WriteRequest) -> CollectionSize {
    let mut growth = CollectionSize::default();
    match request {
        WriteRequest::Batch(requests) => requests
            .iter()
            .for_each(|request| growth += measure_growth(request)),
        WriteRequest::Change {
            change: PointChange::UpdatePayload(PayloadUpdate::Replace(payload)),
            ..
        } if *payload == Payload::default() => {}
        WriteRequest::Change { selector, change } => {
            let point_count = match selector {
                PointSelector::Ids(ids) => ids.len(),
                PointSelector::Filter(_) => 1,
            };
            growth.payload_bytes = (point_count * change.get_value_bytes()) as u64;
        }
        WriteRequest::Upsert(points)
        | WriteRequest::ConditionalUpsert { points, .. }
        | WriteRequest::UpdateVectors { points, .. } => {
            let (allows_insert, has_payloads) = match request {
                WriteRequest::ConditionalUpsert { condition, .. } => {
                    (condition.allows_insert, true)
                }
                WriteRequest::UpdateVectors { .. } => (false, false),
                _ => (true, true),
            };
            for point in points {
                growth.point_count += u64::from(allows_insert);
                if has_payloads {
                    growth.payload_bytes += point.payload.as_bytes().len() as u64;
                }
                growth.vector_bytes += point
                    .vectors
                    .values()
                    .map(|vector| size_of_val(&**vector) as u64)
                    .sum::<u64>();
            }
        }
    }
    growth
}
