//! Approximate searches with random filters, whose hits are compared with the points of known value.

use std::{ops::RangeInclusive, sync::Arc};

use itertools::Itertools;
use liveshard_history::{Key, Value, Write, WriteId};
use liveshard_model::*;
use liveshard_node::Node;

use super::{MUTABLE_KEYS, Workload};
use crate::{Host, points::*};

const LIMITS: [usize; 5] = [1, 3, 10, 10, 40];
/// Exceeds the rounding error of a distance between vectors with coordinates up to 255.
const MAX_SCORE_ERROR: f32 = 0.001;

/// The recall of one or more searches.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecallCounts {
    pub hit_count: u64,
    /// The hits that an exact search would have replaced with nearer points.
    pub miss_count: u64,
}

#[derive(Clone, Copy, Debug)]
enum UpdateCondition {
    Any,
    NotUpdated,
    UpdatedSince(WriteId),
}

#[derive(Debug)]
struct ValueFilter {
    upsert_ids: RangeInclusive<WriteId>,
    update: UpdateCondition,
}

impl ValueFilter {
    const ALL_IDS: RangeInclusive<WriteId> = 0..=WriteId::MAX;

    fn matches_value(&self, value: Value) -> bool {
        self.upsert_ids.contains(&value.upsert_id)
            && match self.update {
                UpdateCondition::Any => true,
                UpdateCondition::NotUpdated => value.update_id.is_none(),
                UpdateCondition::UpdatedSince(id) => value.update_id >= Some(id),
            }
    }

    fn to_filter(&self) -> Filter {
        let create_condition = |field: &str, ids: RangeInclusive<WriteId>| Condition::Field {
            key: field.parse().expect("the field name is a valid path"),
            predicate: Predicate::Range(Range {
                gt: None,
                gte: Some(*ids.start() as f64),
                lt: None,
                lte: Some(*ids.end() as f64),
            }),
        };
        let mut filter = Filter::default();
        if self.upsert_ids != Self::ALL_IDS {
            (filter.must).push(create_condition(UPSERT_ID_FIELD, self.upsert_ids.clone()));
        }
        match self.update {
            UpdateCondition::Any => {}
            UpdateCondition::NotUpdated => {
                (filter.must_not).push(create_condition(UPDATE_ID_FIELD, Self::ALL_IDS))
            }
            UpdateCondition::UpdatedSince(id) => {
                (filter.must).push(create_condition(UPDATE_ID_FIELD, id..=WriteId::MAX))
            }
        }
        filter
    }
}

fn compute_distance(query: &[f32], key: Key, value: Value) -> f32 {
    let vector = create_vector(key, value.upsert_id);
    let squares = (query.iter().zip(vector.iter())).map(|(left, right)| (left - right).powi(2));
    squares.sum::<f32>().sqrt()
}

impl Workload {
    /// Updates the payload of a static point that has had no update. Its value is unknown until the
    /// acknowledgement, and for good after an error.
    pub(crate) async fn update_static_point(&self, host: &Host) {
        let (key, upsert_id) = {
            let values = &mut self.state.lock().known_values;
            let points = values.iter().filter(|(_, value)| value.update_id.is_none());
            let Some((&key, &value)) = self.cluster.choose_item(points) else {
                return;
            };
            values.remove(&key);
            (key, value.upsert_id)
        };
        let update_id = self.allocate_write_id();
        if (self
            .write_keys(host, &[key], Write::Update(update_id))
            .await)
            .is_ok()
        {
            let value = Value {
                upsert_id,
                update_id: Some(update_id),
            };
            self.state.lock().known_values.insert(key, value);
        }
    }

    /// Panics unless the hits are distinct, sorted, scored exactly and match the filter, or if there are
    /// fewer than the limit and a matching point is missing. The history checks their values.
    pub(crate) async fn check_filtered_search(&self, host: &Host) -> Result<RecallCounts> {
        let filter = self.generate_filter();
        let limit = LIMITS[self.cluster.simulation.generate_in_range(0..LIMITS.len())];
        let request = QueryRequest {
            filter: filter.to_filter(),
            ..self.create_query(limit)
        };
        let QueryTarget::Nearest(VectorInput::Vector(query)) = request.target.clone() else {
            unreachable!("the query has a vector");
        };
        let mut known_points = (self.state.lock().known_values.iter())
            .map(|(&key, &value)| (key, value))
            .filter(|&(_, value)| filter.matches_value(value))
            .collect_vec();

        let name = self.collection_name;
        let search = async move |node: Arc<Node>| node.query_points(name, vec![request]).await;
        let (interval, results) = self.send_read(host, search).await?;
        let hits = results.concat();
        let is_complete = hits.len() < limit;
        let covered_keys = match is_complete && self.matches_all_mutable_keys(&filter) {
            true => self.list_keys(MUTABLE_KEYS),
            false => Vec::new(),
        };
        let points = self.record_read(interval, &covered_keys, hits.iter().map(|hit| &hit.record));

        let subject = format!("a search through host{} with {filter:?}", host.index);
        assert!(
            hits.len() <= limit
                && hits.is_sorted_by_key(|hit| hit.score)
                && points.iter().map(|(key, _)| key).all_unique(),
            "G9: {subject} and the limit {limit} returned {hits:?}"
        );
        for (hit, &(key, observation)) in hits.iter().zip(&points) {
            let distance = compute_distance(&query, key, observation.value);
            assert!(
                filter.matches_value(observation.value)
                    && (hit.score - distance).abs() <= MAX_SCORE_ERROR,
                "G2: {subject} returned {hit:?}, whose distance is {distance}"
            );
        }

        let max_distance = match hits.last() {
            Some(hit) if !is_complete => hit.score - MAX_SCORE_ERROR,
            _ => f32::INFINITY,
        };
        known_points.retain(|&(key, value)| {
            compute_distance(&query, key, value) < max_distance
                && points.iter().all(|&(hit_key, _)| hit_key != key)
                && self.state.lock().known_values.get(&key) == Some(&value)
        });
        assert!(
            !is_complete || known_points.is_empty(),
            "G2: {subject} and the limit {limit} returned {} hits without {known_points:?}",
            hits.len()
        );
        let missed_distances = (known_points.iter())
            .map(|&(key, value)| compute_distance(&query, key, value))
            .sorted_by(f32::total_cmp);
        let miss_count = (missed_distances.zip(hits.iter().rev()))
            .filter(|(distance, hit)| *distance < hit.score)
            .count();
        Ok(RecallCounts {
            hit_count: hits.len() as u64,
            miss_count: miss_count as u64,
        })
    }

    /// The selectivity ranges from no point to all points.
    fn generate_filter(&self) -> ValueFilter {
        let (simulation, state) = (&self.cluster.simulation, self.state.lock());
        let static_ids = state.known_values.values().map(|value| value.upsert_id);
        let static_ids = static_ids.dedup().collect_vec();
        let choose_id = || self.cluster.choose_item(&static_ids).map_or(0, |id| *id);
        let upsert_ids = match simulation.generate_in_range(0..5) {
            0 | 1 => ValueFilter::ALL_IDS,
            2 => state.first_mutable_upsert_id.unwrap_or(0)..=WriteId::MAX,
            _ => {
                let (first_id, second_id) = (choose_id(), choose_id());
                first_id.min(second_id)..=first_id.max(second_id)
            }
        };
        let update = match simulation.generate_in_range(0..5) {
            0..3 => UpdateCondition::Any,
            3 => UpdateCondition::NotUpdated,
            _ => {
                UpdateCondition::UpdatedSince(simulation.generate_in_range(0..=state.last_write_id))
            }
        };
        ValueFilter { upsert_ids, update }
    }

    /// Whether `filter` matches each value that a key of [`MUTABLE_KEYS`] has had so far.
    fn matches_all_mutable_keys(&self, filter: &ValueFilter) -> bool {
        let first_id = self.state.lock().first_mutable_upsert_id;
        matches!(filter.update, UpdateCondition::Any)
            && *filter.upsert_ids.end() == WriteId::MAX
            && first_id.is_none_or(|id| filter.upsert_ids.contains(&id))
    }
}
