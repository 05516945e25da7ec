//! Evaluates a write for one point at a time. The effect on a point depends on no other point, so
//! a write of any size needs the memory of only a few.

use std::{collections::BTreeMap, mem, ops::Range};

use liveshard_model::{Filter, Payload, PayloadUpdate, PointChange, PointId, VectorName, limits};
use liveshard_rows::Row;

use crate::{PointWrite, ShardWrite, VectorColumn, VectorWrite, View, WriteOutcome};

/// The approximate costs of one operation on one point, and of scanning JSON text.
const ITEM_COST_NS: usize = 500;
const PAYLOAD_BYTE_COST_NS: usize = 5;

pub(crate) fn estimate_passes_ns(pass_count: usize, payload_bytes: usize) -> usize {
    pass_count * (ITEM_COST_NS + payload_bytes * PAYLOAD_BYTE_COST_NS)
}

/// The net effect of a transaction on one point.
pub(crate) enum Mutation {
    Delete(PointId),
    Upsert(PointWrite),
    ReplacePayload {
        row: Row,
        previous_payload: Payload,
        payload: Payload,
    },
}

impl Mutation {
    /// The size of the records that the mutation holds.
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Delete(_) => 0,
            Self::Upsert(point) => {
                let vectors = point.vectors.iter();
                let vector_sizes = vectors.map(|(_, write)| size_of_val(&write.vector[..]));
                point.payload.as_bytes().len() + vector_sizes.sum::<usize>()
            }
            Self::ReplacePayload {
                previous_payload,
                payload,
                ..
            } => previous_payload.as_bytes().len() + payload.as_bytes().len(),
        }
    }
}

/// A point whose vectors change takes a new row, so its upsert needs the other vectors too.
pub(crate) struct StagedMutation {
    pub mutation: Mutation,
    /// The column index and the row of each stored vector that `mutation` lacks.
    pub missing_vectors: Vec<(usize, Row)>,
    pub missing_bytes: usize,
}

/// One mention of a point in a write.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Item {
    pub id: PointId,
    /// The index of the operation, and that of the point in it. The first failure in this order is
    /// the outcome of the write.
    pub position: (usize, usize),
}

pub(crate) type Failure = (Item, WriteOutcome);

struct Operation {
    write: ShardWrite,
    /// The number of passes over a point's payload.
    pass_count: usize,
}

#[derive(Default)]
pub(crate) struct Transaction {
    operations: Vec<Operation>,
    /// Sorted, so that all replicas change the points in the same order.
    items: Vec<Item>,
    has_value_limit: bool,
    pub has_filter: bool,
    log_index: u64,
    /// The ids of a `ShardWrite::ChangeVersions` that may have changed since they were read.
    pub skipped_ids: Vec<PointId>,
}

/// What is known of the effect on a point before the stored payload is read.
pub(crate) struct PointEstimate {
    pub cost_ns: usize,
    pub max_payload_bytes: usize,
    pub writes_vectors: bool,
    pub written_variable_bytes: usize,
}

struct StagedPoint {
    /// The row that holds the vectors without an entry in `vector_changes`. An upsert clears it.
    stored_row: Option<Row>,
    /// `None` deletes the vector.
    vector_changes: BTreeMap<VectorName, Option<VectorWrite>>,
    payload: Payload,
}

/// A point after the first `item_count` of its mentions.
pub(crate) struct PointProgress {
    stored: Option<(Row, Payload)>,
    point: Option<StagedPoint>,
    is_changed: bool,
    pub item_count: usize,
}

impl PointProgress {
    pub fn new(stored: Option<(Row, Payload)>) -> Self {
        Self {
            point: (stored.clone()).map(|(row, payload)| StagedPoint::new(Some(row), payload)),
            stored,
            is_changed: false,
            item_count: 0,
        }
    }

    pub fn has_point(&self) -> bool {
        self.point.is_some()
    }

    pub fn get_payload_bytes(&self) -> usize {
        (self.point.as_ref()).map_or(0, |point| point.payload.as_bytes().len())
    }

    pub fn into_mutation(self, view: &View, id: PointId) -> Option<StagedMutation> {
        self.is_changed
            .then(|| create_mutation(view, id, self.stored, self.point))
    }
}

impl Transaction {
    pub fn new(view: &View, log_index: u64, write: ShardWrite) -> Self {
        let mut transaction = Self {
            log_index,
            ..Self::default()
        };
        transaction.add_write(view, write);
        transaction.items.sort_unstable();
        transaction
    }

    fn add_write(&mut self, view: &View, mut write: ShardWrite) {
        let list_ids = |points: &[PointWrite]| points.iter().map(|point| point.id).collect();
        let (ids, filter): (Vec<_>, _) = match write {
            ShardWrite::Upsert(ref points) => (list_ids(points), &None),
            ShardWrite::Change {
                ref mut ids,
                ref filter,
                ..
            } => (mem::take(ids), filter),
            ShardWrite::ConditionalUpsert {
                ref points,
                ref condition,
            } => (list_ids(points), &condition.update_filter),
            ShardWrite::UpdateVectors {
                ref points,
                ref filter,
            } => (list_ids(points), filter),
            ShardWrite::Batch(writes) => {
                return (writes.into_iter()).for_each(|write| self.add_write(view, write));
            }
            ShardWrite::WithValueLimit(write) => {
                self.has_value_limit = true;
                return self.add_write(view, *write);
            }
            ShardWrite::ChangeVersions {
                points,
                read_index,
                change,
            } => {
                let (mut ids, filter) = (Vec::new(), None);
                for (id, version) in points {
                    let is_ambiguous = read_index < version && version < self.log_index;
                    match view.find_row(id) {
                        Some(row) if view.get_version(row) == version && !is_ambiguous => {
                            ids.push(id)
                        }
                        Some(_) => self.skipped_ids.push(id),
                        None => {}
                    }
                }
                return self.add_write(
                    view,
                    ShardWrite::Change {
                        ids,
                        filter,
                        change,
                    },
                );
            }
        };
        let operation_index = self.operations.len();
        (self.items).extend(ids.into_iter().enumerate().map(|(index, id)| Item {
            id,
            position: (operation_index, index),
        }));
        self.has_filter |= filter.is_some();
        let pass_count = 1 + filter.as_ref().map_or(0, Filter::count_passes);
        self.operations.push(Operation { write, pass_count });
    }

    /// Returns the operations in order. A `ShardWrite::Change` has no ids.
    pub fn iterate_operations(&self) -> impl Iterator<Item = &ShardWrite> {
        self.operations.iter().map(|operation| &operation.write)
    }

    pub fn get_operation(&self, item: Item) -> &ShardWrite {
        &self.operations[item.position.0].write
    }

    /// Returns `Filter::count_passes` of the operation's `update_filter`, or 0 without one.
    pub fn get_update_filter_passes(&self, item: Item) -> usize {
        match &self.operations[item.position.0] {
            Operation {
                write: ShardWrite::Change { .. },
                ..
            } => 0,
            operation => operation.pass_count - 1,
        }
    }

    pub fn get_item_count(&self) -> usize {
        self.items.len()
    }

    pub fn get_items(&self, indexes: Range<usize>) -> &[Item] {
        &self.items[indexes]
    }

    /// Returns the items of each point, from `start_index` on.
    pub fn iterate_points(&self, start_index: usize) -> impl Iterator<Item = &[Item]> {
        self.items[start_index..].chunk_by(|left, right| left.id == right.id)
    }

    /// Returns the stored row on which the effect of one point's `items` depends.
    pub fn find_input_row(&self, view: &View, items: &[Item]) -> Option<Row> {
        match self.operations[items[0].position.0].write {
            ShardWrite::Upsert(_)
            | ShardWrite::Change {
                filter: None,
                change: PointChange::Delete,
                ..
            } => None,
            _ => view.find_row(items[0].id),
        }
    }

    /// `payload_bytes` is the size of the stored payload.
    pub fn estimate_point(&self, items: &[Item], mut payload_bytes: usize) -> PointEstimate {
        let (mut writes_vectors, mut written_variable_bytes) = (false, 0);
        let cost_ns = items.iter().fold(0usize, |cost_ns, item| {
            let Operation { write, pass_count } = &self.operations[item.position.0];
            let mut pass_count = *pass_count;
            match write {
                ShardWrite::Change {
                    change: PointChange::UpdatePayload(PayloadUpdate::DeleteKeys(keys)),
                    ..
                } => pass_count += keys.len(),
                ShardWrite::Change {
                    change: PointChange::UpdatePayload(update),
                    ..
                } => {
                    let copy_count = match update.is_repeated_per_element() {
                        true => payload_bytes,
                        false => 1,
                    };
                    payload_bytes = (payload_bytes + copy_count * update.get_value_bytes())
                        .min(limits::MERGED_PAYLOAD_BYTE_COUNT.max);
                }
                ShardWrite::Upsert(points) | ShardWrite::ConditionalUpsert { points, .. } => {
                    payload_bytes += points[item.position.1].payload.as_bytes().len();
                    written_variable_bytes += points[item.position.1].count_variable_bytes();
                    writes_vectors = true;
                }
                ShardWrite::UpdateVectors { points, .. } => {
                    written_variable_bytes += points[item.position.1].count_variable_bytes();
                    writes_vectors = true;
                }
                ShardWrite::Change {
                    change: PointChange::DeleteVectors(_),
                    ..
                } => writes_vectors = true,
                _ => {}
            }
            cost_ns.saturating_add(estimate_passes_ns(pass_count, payload_bytes))
        });
        PointEstimate {
            cost_ns,
            max_payload_bytes: payload_bytes,
            writes_vectors,
            written_variable_bytes,
        }
    }

    /// Returns the mentions of the point in its next operation, and that operation's estimated cost.
    pub fn plan_operation<'a>(
        &self,
        items: &'a [Item],
        progress: &PointProgress,
    ) -> (&'a [Item], usize) {
        let items = &items[progress.item_count..];
        let operation_index = items[0].position.0;
        let items = &items[..items.partition_point(|item| item.position.0 == operation_index)];
        let payload_bytes = progress.get_payload_bytes();
        (
            items,
            self.estimate_point(&items[..1], payload_bytes).cost_ns,
        )
    }

    /// Evaluates `items` from `plan_operation`.
    pub fn advance_point(
        &self,
        view: &View,
        items: &[Item],
        progress: &mut PointProgress,
    ) -> Result<(), Failure> {
        progress.item_count += items.len();
        progress.is_changed |= (self.stage_operation(view, items, &mut progress.point))
            .map_err(|outcome| (items[0], outcome))?;
        Ok(())
    }

    /// `items` are the mentions of `point` in one operation. Returns whether it applies to the point.
    fn stage_operation(
        &self,
        view: &View,
        items: &[Item],
        point: &mut Option<StagedPoint>,
    ) -> Result<bool, WriteOutcome> {
        let Item { id, position } = items[items.len() - 1];
        let is_match =
            |filter| (point.as_ref()).is_some_and(|point| point.is_match(view, id, filter));
        let write = &self.operations[position.0].write;
        let is_selected = match write {
            ShardWrite::ConditionalUpsert { condition, .. } => match point {
                None => condition.allows_insert,
                Some(_) => condition.update_filter.as_ref().is_some_and(is_match),
            },
            ShardWrite::Change { filter, .. } | ShardWrite::UpdateVectors { filter, .. } => {
                filter.as_ref().is_none_or(is_match)
            }
            _ => true,
        };
        match (write, &mut *point) {
            _ if !is_selected => {}
            (ShardWrite::Upsert(points) | ShardWrite::ConditionalUpsert { points, .. }, _) => {
                let write = &points[position.1];
                (point.insert(StagedPoint::new(None, write.payload.clone()))).set_vectors(write);
            }
            (
                ShardWrite::Change {
                    change: PointChange::Delete,
                    ..
                },
                _,
            ) => *point = None,
            (_, None) => return Err(WriteOutcome::PointNotFound(id)),
            (ShardWrite::UpdateVectors { points, .. }, Some(point)) => {
                (items.iter()).for_each(|item| point.set_vectors(&points[item.position.1]));
            }
            (
                ShardWrite::Change {
                    change: PointChange::DeleteVectors(names),
                    ..
                },
                Some(point),
            ) => {
                (point.vector_changes).extend(names.iter().map(|name| (name.clone(), None)));
            }
            (
                ShardWrite::Change {
                    change: PointChange::UpdatePayload(update),
                    ..
                },
                Some(point),
            ) => {
                point.payload = (self.update_payload(update, &point.payload))
                    .map_err(WriteOutcome::Rejected)?;
            }
            _ => unreachable!("`add_write` unwraps all other writes"),
        }
        Ok(is_selected)
    }

    fn update_payload(
        &self,
        update: &PayloadUpdate,
        stored: &Payload,
    ) -> liveshard_model::Result<Payload> {
        update.check_result_size(stored)?;
        let (payload, limit) = (
            update.apply_to_payload(stored),
            limits::MERGED_PAYLOAD_VALUE_COUNT,
        );
        if self.has_value_limit
            && matches!(update, PayloadUpdate::Merge { .. })
            && payload.as_bytes().len() > limit.max
            && let value_count = payload.count_values()
            && value_count > stored.count_values()
        {
            limit.check_value(value_count)?;
        }
        Ok(payload)
    }
}

impl StagedPoint {
    fn new(stored_row: Option<Row>, payload: Payload) -> Self {
        Self {
            stored_row,
            vector_changes: BTreeMap::new(),
            payload,
        }
    }

    fn set_vectors(&mut self, point: &PointWrite) {
        let vectors = point.vectors.iter();
        (self.vector_changes)
            .extend(vectors.map(|(name, write)| (name.clone(), Some(write.clone()))));
    }

    /// Returns the row of the point's vector in `column`, unless it is absent or has been changed.
    fn find_stored_vector(&self, column: &VectorColumn) -> Option<Row> {
        self.stored_row.filter(|&row| {
            column.get_rows().contains(row) && !self.vector_changes.contains_key(column.get_name())
        })
    }

    fn is_match(&self, view: &View, id: PointId, filter: &Filter) -> bool {
        let has_vector = |name: &str| {
            matches!(self.vector_changes.get(name), Some(Some(_)))
                || (view.get_vector_column(name))
                    .is_some_and(|column| self.find_stored_vector(column).is_some())
        };
        filter.matches_point(id, &self.payload.to_object(), &has_vector)
    }
}

fn create_mutation(
    view: &View,
    id: PointId,
    stored: Option<(Row, Payload)>,
    point: Option<StagedPoint>,
) -> StagedMutation {
    let (mut missing_vectors, mut missing_bytes) = (Vec::new(), 0);
    let mutation = match (point, stored) {
        (None, _) => Mutation::Delete(id),
        (Some(point), Some((row, previous_payload)))
            if point.stored_row.is_some() && point.vector_changes.is_empty() =>
        {
            Mutation::ReplacePayload {
                row,
                previous_payload,
                payload: point.payload,
            }
        }
        (Some(point), _) => {
            for (column_index, column) in view.columns.iter().enumerate() {
                if let Some(row) = point.find_stored_vector(column) {
                    missing_vectors.push((column_index, row));
                    missing_bytes += column.get_vector_bytes(row);
                }
            }
            Mutation::Upsert(PointWrite {
                id,
                vectors: (point.vector_changes.into_iter())
                    .filter_map(|(name, write)| Some((name, write?)))
                    .collect(),
                payload: point.payload,
            })
        }
    };
    StagedMutation {
        mutation,
        missing_vectors,
        missing_bytes,
    }
}
