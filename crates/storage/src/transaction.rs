//! Evaluates a write on a private copy of the points that it names, so that it takes effect
//! completely or not at all.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_model::{Filter, Payload, PointChange, PointId, Result, VectorName, limits};
use liveshard_rows::Row;

use crate::{PointWrite, ShardWrite, StoredVector, VectorColumn, VectorWrite, View, WriteOutcome};

/// The net effect of a transaction on one point.
pub(crate) enum Mutation {
    Delete(PointId),
    Upsert(PointWrite),
    ReplacePayload(Row, Payload),
}

struct StagedPoint {
    /// The row that holds the vectors without an entry in `vector_changes`. An upsert clears it.
    stored_row: Option<Row>,
    /// `None` deletes the vector.
    vector_changes: BTreeMap<VectorName, Option<VectorWrite>>,
    payload: Payload,
}

impl StagedPoint {
    fn new(stored_row: Option<Row>, payload: Payload) -> Self {
        Self {
            stored_row,
            vector_changes: BTreeMap::new(),
            payload,
        }
    }
}

pub(crate) struct Transaction<'a> {
    view: &'a View,
    /// The points that exist after the writes staged so far, among those that the write names.
    points: BTreeMap<PointId, StagedPoint>,
    changed_ids: BTreeSet<PointId>,
}

/// Returns the rows of the stored points on which the effect of `write` depends.
pub(crate) fn find_input_rows(view: &View, write: &ShardWrite) -> Vec<Row> {
    let mut rows: Vec<_> = match write {
        ShardWrite::Upsert(_) => Vec::new(),
        ShardWrite::Change { ids, .. } => ids.iter().filter_map(|&id| view.find_row(id)).collect(),
        ShardWrite::ConditionalUpsert { points, .. } | ShardWrite::UpdateVectors { points, .. } => {
            points
                .iter()
                .filter_map(|point| view.find_row(point.id))
                .collect()
        }
        ShardWrite::Batch(writes) => writes
            .iter()
            .flat_map(|write| find_input_rows(view, write))
            .collect(),
    };
    rows.sort_unstable();
    rows.dedup();
    rows
}

impl<'a> Transaction<'a> {
    /// `rows` is the result of `find_input_rows`, and `payloads` has one element per row.
    pub fn new(view: &'a View, rows: Vec<Row>, payloads: Vec<Payload>) -> Self {
        let points = rows
            .into_iter()
            .zip(payloads)
            .map(|(row, payload)| (view.get_id(row), StagedPoint::new(Some(row), payload)));
        Self {
            view,
            points: points.collect(),
            changed_ids: BTreeSet::new(),
        }
    }

    /// After a failure, the transaction must be dropped.
    pub fn stage_write(&mut self, write: ShardWrite) -> Result<(), WriteOutcome> {
        match write {
            ShardWrite::Upsert(points) => {
                for point in points {
                    self.points
                        .insert(point.id, StagedPoint::new(None, point.payload));
                    self.set_vectors(point.id, point.vectors)?;
                }
                Ok(())
            }
            ShardWrite::ConditionalUpsert {
                mut points,
                condition,
            } => {
                points.retain(|point| match &condition.update_filter {
                    _ if !self.points.contains_key(&point.id) => condition.allows_insert,
                    Some(filter) => self.is_match(point.id, filter),
                    None => false,
                });
                self.stage_write(ShardWrite::Upsert(points))
            }
            ShardWrite::UpdateVectors { mut points, filter } => {
                if let Some(filter) = filter {
                    points.retain(|point| self.is_match(point.id, &filter));
                }
                points
                    .into_iter()
                    .try_for_each(|point| self.set_vectors(point.id, point.vectors))
            }
            ShardWrite::Change {
                mut ids,
                filter,
                change,
            } => {
                let mut seen_ids = BTreeSet::new();
                ids.retain(|&id| {
                    seen_ids.insert(id)
                        && filter
                            .as_ref()
                            .is_none_or(|filter| self.is_match(id, filter))
                });
                ids.into_iter()
                    .try_for_each(|id| self.change_point(id, &change))
            }
            ShardWrite::Batch(writes) => writes
                .into_iter()
                .try_for_each(|write| self.stage_write(write)),
        }
    }

    /// A point whose vectors change takes a new row. Returns the stored vectors that such points
    /// keep, which the caller must read and pass to `copy_vectors`.
    pub fn plan_vector_copies(&self) -> Result<Vec<(&'a VectorColumn, Vec<Row>)>> {
        let (mut copies, mut byte_count) = (Vec::new(), 0);
        for column in self.view.iterate_vector_columns() {
            let rows: Vec<_> = (self.points.values())
                .filter(|point| !point.vector_changes.is_empty())
                .filter(|point| !point.vector_changes.contains_key(column.get_name()))
                .filter_map(|point| point.stored_row)
                .filter(|&row| column.get_rows().contains(row))
                .collect();
            byte_count += rows.len() * column.get_params().dimension * size_of::<f32>();
            if !rows.is_empty() {
                copies.push((column, rows));
            }
        }
        limits::REWRITTEN_VECTOR_BYTE_COUNT.check_value(byte_count)?;
        Ok(copies)
    }

    /// The copies have no encoding, so background work indexes them again.
    pub fn copy_vectors(&mut self, name: &str, rows: &[Row], vectors: &[StoredVector]) {
        for (&row, vector) in rows.iter().zip(vectors) {
            let write = VectorWrite {
                vector: vector[..].into(),
                encoding: None,
            };
            self.set_vectors(self.view.get_id(row), [(name.to_owned(), write)])
                .expect("a planned row belongs to a staged point");
        }
    }

    /// Returns one mutation per changed point, in id order, which is the same on every replica.
    pub fn into_mutations(mut self) -> Vec<Mutation> {
        let create_mutation = |id| match self.points.remove(&id) {
            None => Mutation::Delete(id),
            Some(StagedPoint {
                stored_row: Some(row),
                vector_changes,
                payload,
            }) if vector_changes.is_empty() => Mutation::ReplacePayload(row, payload),
            Some(point) => Mutation::Upsert(PointWrite {
                id,
                vectors: (point.vector_changes.into_iter())
                    .filter_map(|(name, write)| Some((name, write?)))
                    .collect(),
                payload: point.payload,
            }),
        };
        self.changed_ids.into_iter().map(create_mutation).collect()
    }

    fn is_match(&self, id: PointId, filter: &Filter) -> bool {
        self.points.get(&id).is_some_and(|point| {
            let has_vector = |name: &str| match point.vector_changes.get(name) {
                Some(write) => write.is_some(),
                None => (point.stored_row.zip(self.view.get_vector_column(name)))
                    .is_some_and(|(row, column)| column.get_rows().contains(row)),
            };
            filter.matches_point(id, &point.payload.to_object(), &has_vector)
        })
    }

    fn edit_point(&mut self, id: PointId) -> Result<&mut StagedPoint, WriteOutcome> {
        self.changed_ids.insert(id);
        self.points
            .get_mut(&id)
            .ok_or(WriteOutcome::PointNotFound(id))
    }

    fn set_vectors(
        &mut self,
        id: PointId,
        vectors: impl IntoIterator<Item = (VectorName, VectorWrite)>,
    ) -> Result<(), WriteOutcome> {
        let changes = vectors.into_iter().map(|(name, write)| (name, Some(write)));
        self.edit_point(id)?.vector_changes.extend(changes);
        Ok(())
    }

    fn change_point(&mut self, id: PointId, change: &PointChange) -> Result<(), WriteOutcome> {
        match change {
            PointChange::Delete => {
                self.points.remove(&id);
                self.changed_ids.insert(id);
            }
            PointChange::UpdatePayload(update) => {
                let payload = &mut self.edit_point(id)?.payload;
                update
                    .check_result_size(payload)
                    .map_err(WriteOutcome::Rejected)?;
                *payload = update.apply_to_payload(payload);
            }
            PointChange::DeleteVectors(names) => {
                let changes = names.iter().map(|name| (name.clone(), None));
                self.edit_point(id)?.vector_changes.extend(changes);
            }
        }
        Ok(())
    }
}
