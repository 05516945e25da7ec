//! Validates a write from the log archive of a backup store, before a replay applies it.

use liveshard_model::{Condition, Error, Filter, PayloadUpdate, PointChange, Predicate, Result};

use super::import::{validate_payload, validate_vector};
use crate::{PointWrite, ReplicaStore, ShardWrite};

impl ReplicaStore {
    /// Fails unless a valid request could have caused `write`. The limits on sizes are not checked,
    /// because they may have been higher in the release that logged it.
    ///
    /// Removes the encodings that fit no local codebook, so that their vectors are indexed again.
    pub fn prepare_imported_write(&self, write: &mut ShardWrite) -> Result<()> {
        let (points, filter, change): (&mut [PointWrite], _, _) = match write {
            ShardWrite::Batch(writes) => {
                return (writes.iter_mut())
                    .try_for_each(|write| self.prepare_imported_write(write));
            }
            ShardWrite::WithValueLimit(write) => return self.prepare_imported_write(write),
            ShardWrite::Upsert(points) => (points, None, None),
            ShardWrite::ConditionalUpsert { points, condition } => {
                (points, condition.update_filter.as_ref(), None)
            }
            ShardWrite::UpdateVectors { points, filter } => (points, filter.as_ref(), None),
            ShardWrite::Change { filter, change, .. } => (&mut [], filter.as_ref(), Some(&*change)),
            ShardWrite::ChangeVersions { change, .. } => (&mut [], None, Some(&*change)),
        };
        filter.into_iter().try_for_each(validate_filter)?;
        change.into_iter().try_for_each(validate_change)?;
        (points.iter_mut()).try_for_each(|point| self.prepare_imported_point(point))
    }

    fn prepare_imported_point(&self, point: &mut PointWrite) -> Result<()> {
        validate_payload(point.payload.as_bytes().to_vec().into())?;
        let (view, codebooks) = (
            self.get_applied_view(),
            self.replica.context.get_codebook_store(),
        );
        let mut names = Vec::from_iter(point.vectors.iter().map(|(name, _)| name));
        names.sort_unstable();
        if names.windows(2).any(|pair| pair[0] == pair[1]) {
            return Err(Error::InvalidInput(format!(
                "point {} repeats a vector name",
                point.id
            )));
        }
        for (name, write) in &mut point.vectors {
            // `apply_write` rejects a vector that fits no column.
            let params = view
                .get_vector_column(name)
                .map(|column| column.get_params());
            let Some(params) = params.filter(|params| params.is_vector_compatible(&write.vector))
            else {
                continue;
            };
            validate_vector(&params.datatype.encode_components(&write.vector), params)?;
            write.encoding.take_if(|(hash, encoding)| {
                !codebooks.get_codebook(*hash).is_some_and(|stored| {
                    let codebook = stored.get_codebook();
                    codebook.get_params() == params && codebook.is_encoding_valid(encoding)
                })
            });
        }
        Ok(())
    }
}

fn validate_change(change: &PointChange) -> Result<()> {
    let (payload, paths) = match change {
        PointChange::Delete | PointChange::DeleteVectors(_) => return Ok(()),
        PointChange::UpdatePayload(PayloadUpdate::Merge { payload, key }) => {
            (Some(payload), key.as_slice())
        }
        PointChange::UpdatePayload(PayloadUpdate::Replace(payload)) => (Some(payload), &[][..]),
        PointChange::UpdatePayload(PayloadUpdate::DeleteKeys(keys)) => (None, &keys[..]),
    };
    if let Some(payload) = payload {
        validate_payload(payload.as_bytes().to_vec().into())?;
    }
    paths.iter().try_for_each(|path| path.validate())
}

fn validate_filter(filter: &Filter) -> Result<()> {
    filter
        .iterate_conditions()
        .try_for_each(|condition| match condition {
            Condition::Field {
                key,
                predicate: Predicate::Geo(area),
            } => key.validate().and(area.validate()),
            Condition::Field { key, .. } => key.validate(),
            Condition::Nested { key, filter } => key.validate().and(validate_filter(filter)),
            Condition::Filter(filter) => validate_filter(filter),
            Condition::Slice(slice) if slice.index >= slice.count => Err(Error::InvalidInput(
                format!("a filter has slice {} of {}", slice.index, slice.count),
            )),
            Condition::HasId(_) | Condition::HasVector(_) | Condition::Slice(_) => Ok(()),
        })
}
