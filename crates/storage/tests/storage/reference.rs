//! The expected content of a replica.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use liveshard_index::{PostingSegment, Postings};
use liveshard_model::{Filter, PointChange, PointId, SparseVector};
use liveshard_payload_index::{FieldValues, extract_values};
use liveshard_rows::Row;
use liveshard_sparse_index::{Part, Segment};
use liveshard_storage::{PointWrite, ShardWrite, VectorColumn, View, WriteOutcome};

/// Each point with its version.
#[derive(Clone, Default)]
pub struct Reference(BTreeMap<PointId, (PointWrite, u64)>);

impl Reference {
    pub fn apply_write(&mut self, log_index: u64, write: &ShardWrite) -> WriteOutcome {
        let (ids, filter, change) = match write {
            ShardWrite::Upsert(points) => {
                self.0.extend(
                    points
                        .iter()
                        .map(|point| (point.id, (point.clone(), log_index))),
                );
                return WriteOutcome::Applied;
            }
            ShardWrite::ConditionalUpsert { points, condition } => {
                let is_allowed = |point: &&PointWrite| match self.0.contains_key(&point.id) {
                    true => condition
                        .update_filter
                        .iter()
                        .any(|filter| self.is_match(point.id, filter)),
                    false => condition.allows_insert,
                };
                let points = points.iter().filter(is_allowed).cloned().collect();
                return self.apply_write(log_index, &ShardWrite::Upsert(points));
            }
            ShardWrite::UpdateVectors { points, filter } => {
                let mut updated_points = BTreeMap::new();
                for point in points {
                    if filter.iter().all(|filter| self.is_match(point.id, filter)) {
                        let Some((stored, _)) = self.0.get(&point.id) else {
                            return WriteOutcome::PointNotFound(point.id);
                        };
                        let (updated, _) = updated_points
                            .entry(point.id)
                            .or_insert((stored.clone(), log_index));
                        let vectors = updated.vectors.drain(..).chain(point.vectors.clone());
                        updated.vectors = Vec::from_iter(BTreeMap::from_iter(vectors));
                    }
                }
                self.0.extend(updated_points);
                return WriteOutcome::Applied;
            }
            ShardWrite::WithValueLimit(write) => return self.apply_write(log_index, write),
            ShardWrite::ChangeVersions {
                points,
                read_index,
                change,
            } => {
                let (ids, skipped_ids): (Vec<_>, Vec<_>) = (points.iter())
                    .filter_map(|&(id, version)| {
                        let is_unchanged = self.0.get(&id)?.1 == version
                            && !(read_index + 1..log_index).contains(&version);
                        Some(is_unchanged.then_some(id).ok_or(id))
                    })
                    .partition_result();
                let (filter, change) = (None, change.clone());
                self.apply_write(
                    log_index,
                    &ShardWrite::Change {
                        ids,
                        filter,
                        change,
                    },
                );
                return match skipped_ids.is_empty() {
                    true => WriteOutcome::Applied,
                    false => WriteOutcome::Skipped(skipped_ids),
                };
            }
            ShardWrite::Batch(writes) => {
                let mut updated = self.clone();
                for write in writes {
                    let outcome = updated.apply_write(log_index, write);
                    if outcome != WriteOutcome::Applied {
                        return outcome;
                    }
                }
                *self = updated;
                return WriteOutcome::Applied;
            }
            ShardWrite::Change {
                ids,
                filter,
                change,
            } => (ids, filter, change),
        };
        if filter.is_none()
            && *change != PointChange::Delete
            && let Some(id) = ids.iter().find(|id| !self.0.contains_key(id))
        {
            return WriteOutcome::PointNotFound(*id);
        }
        for id in BTreeSet::from_iter(ids) {
            if !filter.iter().all(|filter| self.is_match(*id, filter)) {
                continue;
            }
            let Some((point, version)) = self.0.get_mut(id) else {
                continue;
            };
            match change {
                PointChange::Delete => drop(self.0.remove(id)),
                PointChange::DeleteVectors(names) => {
                    point.vectors.retain(|(name, _)| !names.contains(name));
                    *version = log_index;
                }
                PointChange::UpdatePayload(update) => {
                    (point.payload, *version) = (update.apply_to_payload(&point.payload), log_index)
                }
            }
        }
        WriteOutcome::Applied
    }

    fn is_match(&self, id: PointId, filter: &Filter) -> bool {
        self.0.get(&id).is_some_and(|(point, _)| {
            let has_vector = |name: &str| find_vector(point, name).is_some();
            filter.matches_point(id, &point.payload.to_object(), &has_vector)
        })
    }

    /// Compares ids, versions, payloads, vectors, field indexes and postings.
    pub async fn check_view(&self, view: &View) {
        let (ids, rows): (Vec<_>, Vec<_>) = view.iterate_points(None).unzip();
        assert_eq!(ids, self.0.keys().copied().collect_vec());
        assert!(
            view.get_live_rows()
                .iter()
                .eq(rows.iter().copied().sorted())
        );
        for start_id in [17, 400, u64::MAX].map(PointId::Integer) {
            let expected = self.0.range(start_id..).map(|(id, _)| *id);
            assert!(
                view.iterate_points(Some(start_id))
                    .map(|(id, _)| id)
                    .eq(expected)
            );
        }

        let payloads = view.read_payloads(&rows).await.unwrap();
        let mut points = BTreeMap::new();
        for (((point, version), &row), payload) in self.0.values().zip(&rows).zip(payloads) {
            assert_eq!(view.find_row(point.id), Some(row));
            assert_eq!(view.get_version(row), *version);
            assert_eq!(view.get_payload_len(row), payload.as_bytes().len());
            assert_eq!(payload, point.payload);
            points.insert(row, point);
        }
        check_field_indexes(view, &points);
        for column in view.iterate_vector_columns() {
            check_column(column, &points).await;
        }
    }
}

fn check_field_indexes(view: &View, points: &BTreeMap<Row, &PointWrite>) {
    for (path, indexed_count) in view.get_statistics().indexed_point_counts {
        let index = view.get_field_index(&path).unwrap();
        let mut expected_count = 0;
        for (&row, point) in points {
            let field_type = index.get_field_type();
            let expected = extract_values(&path, field_type, &point.payload.to_object());
            assert_eq!(index.get_row_values(row), expected);
            expected_count += u64::from(expected != FieldValues::default());
        }
        assert_eq!(indexed_count, expected_count);
    }
}

fn find_vector<'a>(point: &'a PointWrite, name: &str) -> Option<&'a [f32]> {
    let (_, write) = point.vectors.iter().find(|(other, _)| other == name)?;
    Some(&write.vector)
}

async fn check_column(column: &VectorColumn, points: &BTreeMap<Row, &PointWrite>) {
    let vectors: BTreeMap<Row, &[f32]> = points
        .iter()
        .filter_map(|(&row, point)| Some((row, find_vector(point, column.get_name())?)))
        .collect();
    let rows = vectors.keys().copied().collect_vec();
    assert_eq!(column.get_rows().iter().collect_vec(), rows);
    let stored_vectors = column.read_vectors(&rows).await.unwrap();
    assert!(
        stored_vectors
            .iter()
            .map(|vector| &**vector)
            .eq(vectors.values().copied())
    );

    let parts = column.get_sparse_index().get_parts();
    let sparse_rows = parts.iter().flat_map(Part::iterate_live_rows);
    let sparse_vectors =
        (sparse_rows.map(|row| (row, SparseVector::from_words(vectors[&row])))).collect_vec();
    assert!(
        Part::merge_parts(parts, |_| true) == Segment::from_vectors(sparse_vectors.iter().copied()),
        "sparse postings differ from their vectors"
    );

    let indexed_rows = column
        .get_posting_groups()
        .iter()
        .flat_map(|group| group.get_rows().iter());
    assert_eq!(
        indexed_rows
            .chain(sparse_vectors.iter().map(|(row, _)| *row))
            .chain(column.get_unindexed_rows().iter())
            .sorted()
            .collect_vec(),
        rows
    );

    // Every posting of a live row, in any group, must hold the codes of that row's current vector.
    for group in column.get_posting_groups() {
        let is_live = |row| points.contains_key(&row);
        let mut posted_rows = BTreeSet::new();
        for postings in group.iterate_postings() {
            let actual = match postings {
                Postings::Segment(segment) => PostingSegment::merge_segments(&[segment], is_live),
                Postings::Buffer(buffer) => buffer.to_segment(is_live),
                Postings::Partitioned(postings) => {
                    // A merge removes the entries of a row that has left the group before its record.
                    let rows = postings.iterate_rows();
                    postings.to_segment(
                        &rows
                            .filter(|&row| group.get_rows().contains(row))
                            .collect_vec(),
                    )
                }
            };
            let codebook = group.get_codebook().get_codebook();
            let codes = actual
                .iterate_rows()
                .map(|row| codebook.encode_vector(vectors[&row]))
                .collect_vec();
            let expected = PostingSegment::from_vectors(actual.iterate_rows().zip(&codes));
            assert!(
                actual.as_bytes() == expected.as_bytes(),
                "postings differ from their vectors"
            );
            assert!(actual.iterate_rows().all(|row| posted_rows.insert(row)));
        }
        assert!(
            group
                .get_rows()
                .iter()
                .all(|row| posted_rows.contains(&row))
        );
    }
}
