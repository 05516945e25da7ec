//! Reads the points of the source, and detects those that have more than one value there.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use itertools::Itertools;
use liveshard_runtime::Backoff;
use serde_json::{Value, json, value::to_raw_value};

use crate::{
    collection::{Consistency, IdRange, Point, PointId},
    comparison::{are_replicas_equal, merge_payloads},
    schema::{list_vectors, parse_vector_schema},
    source::Source,
    staleness::Staleness,
};

/// Replicas also differ while a write is in flight.
const REREAD_TIMEOUT: Duration = Duration::from_secs(3);

pub struct SourceReader {
    source: Arc<Source>,
    /// Excludes the kinds of vectors that are reported once for the whole collection.
    with_vector: Value,
    has_shard_keys: bool,
    missing_urls_remedy: Option<String>,
    consistency: Consistency,
    reread_timeout: Duration,
}

impl SourceReader {
    pub fn new(source: Arc<Source>, info: &Value, staleness: Option<&Staleness>) -> Result<Self> {
        let (params, schema) = (&info["config"]["params"], parse_vector_schema(info)?);
        let is_schema_complete =
            (list_vectors(info).iter()).all(|(name, _)| schema.contains_key(*name));
        Ok(Self {
            missing_urls_remedy: source.describe_missing_urls(1),
            source,
            with_vector: match is_schema_complete {
                true => true.into(),
                false => schema.into_keys().collect(),
            },
            has_shard_keys: params["sharding_method"] == "custom",
            consistency: match staleness {
                Some(Staleness::UnreadableReplicas(_)) => Consistency::One,
                _ => Consistency::All,
            },
            // The pass has already waited for a stale source without success.
            reread_timeout: staleness.map_or(REREAD_TIMEOUT, |_| Duration::ZERO),
        })
    }

    /// Returns the range of the next `limit` matches of `filter` from `start_id`, and their ids.
    pub async fn list_ids(
        &self,
        filter: &Value,
        start_id: Option<PointId>,
        limit: NonZeroUsize,
    ) -> Result<(IdRange, Vec<PointId>)> {
        let page = self
            .source
            .collection
            .scroll_matches(filter, start_id, limit, false)
            .await?;
        let range = IdRange {
            start_id,
            end_id: page.next_page_offset,
        };
        Ok((range, page.points.iter().map(|point| point.id).collect()))
    }

    pub async fn list_ids_in_range(
        &self,
        range: IdRange,
        limit: NonZeroUsize,
    ) -> Result<Vec<PointId>> {
        self.source.collection.list_ids_in_range(range, limit).await
    }

    /// Reads a point that may have a rounded integer through every named peer, and keeps the exact
    /// value. Prints each such point that an unnamed peer may hold, and returns their number.
    pub async fn restore_large_integers(
        &self,
        points: &mut BTreeMap<PointId, Point>,
    ) -> Result<u64> {
        let mut point_count = 0;
        for (&id, point) in points {
            for peer in &self.source.peers {
                let float_count = count_ambiguous_floats(point);
                if float_count > 0
                    && let Some(other) = peer
                        .retrieve_points(&[id], &self.with_vector, Consistency::One)
                        .await?
                        .pop()
                {
                    if let Some(payload) = merge_payloads(point, &other) {
                        point.payload = to_raw_value(&payload)?;
                    } else if count_ambiguous_floats(&other) < float_count {
                        *point = other;
                    }
                }
            }
            if let Some(remedy) = &self.missing_urls_remedy
                && count_ambiguous_floats(point) > 0
            {
                eprintln!(
                    "Incompatible point {}: its payload has a number from 2^63, which Qdrant rounds between peers. {remedy}",
                    json!(id)
                );
                point_count += 1;
            }
        }
        Ok(point_count)
    }

    /// Returns the points of `ids` that still exist, and the number of those in which the replicas
    /// differ. These have the value of one replica, and their ids are printed.
    pub async fn read_points(&self, ids: &[PointId]) -> Result<(BTreeMap<PointId, Point>, u64)> {
        let (mut points, mut pending_ids) = (BTreeMap::new(), ids.to_vec());
        let mut backoff = Backoff::for_foreground().with_timeout(self.reread_timeout);
        loop {
            points.append(&mut self.retrieve_points(&pending_ids, self.consistency).await?);
            pending_ids.retain(|id| !points.contains_key(id));
            // An id that this read omits too has been deleted since it was listed.
            let mut diverged_points = BTreeMap::new();
            for (id, point) in self.retrieve_points(&pending_ids, Consistency::One).await? {
                match self.differs_only_by_rounding(&point).await? {
                    true => points.insert(id, point),
                    false => diverged_points.insert(id, point),
                };
            }
            if !diverged_points.is_empty() && !backoff.is_expired() {
                backoff.wait_for_retry().await;
                continue;
            }
            for (id, point) in &diverged_points {
                eprintln!("The replicas of the source differ in point {}.", json!(id));
                if let Some(remedy) = &self.missing_urls_remedy
                    && has_large_number(point)
                {
                    eprintln!(
                        "Its payload has a number from 2^63, which Qdrant rounds between peers. {remedy}"
                    );
                }
            }
            let diverged_count = diverged_points.len() as u64;
            points.extend(diverged_points);
            return Ok((points, diverged_count));
        }
    }

    /// Only the peer that receives a write stores an integer from 2^63 exactly, so such replicas
    /// differ after every upsert. Comparing them requires the URL of each peer.
    async fn differs_only_by_rounding(&self, point: &Point) -> Result<bool> {
        let peers = &self.source.peers;
        if self.missing_urls_remedy.is_some() || peers.is_empty() || !has_large_number(point) {
            return Ok(false);
        }
        let ids = [point.id];
        let reads = (peers.iter())
            .map(|peer| peer.retrieve_points(&ids, &self.with_vector, Consistency::One));
        let responses = try_join_all(reads).await?;
        let mut pairs = responses
            .iter()
            .flatten()
            .chain([point])
            .tuple_combinations();
        Ok(responses.iter().all(|points| !points.is_empty())
            && pairs.all(|(left, right)| are_replicas_equal(left, right)))
    }

    async fn retrieve_points(
        &self,
        ids: &[PointId],
        consistency: Consistency,
    ) -> Result<BTreeMap<PointId, Point>> {
        if ids.is_empty() {
            return Ok(BTreeMap::new());
        }
        let points = self
            .source
            .collection
            .retrieve_points(ids, &self.with_vector, consistency)
            .await?;
        Ok(points.into_iter().map(|point| (point.id, point)).collect())
    }

    /// Prints each of `ids` that exists under several shard keys, and returns their number. Qdrant
    /// returns one point for such an id, but counts them all.
    pub async fn report_duplicate_ids(&self, ids: &[PointId]) -> Result<u64> {
        let mut subsets = Vec::from_iter((self.has_shard_keys && !ids.is_empty()).then_some(ids));
        let mut duplicate_count = 0;
        while let Some(ids) = subsets.pop() {
            let filter = json!({"must": [{"has_id": ids}]});
            let point_count = self
                .source
                .collection
                .count_matches(filter, Consistency::One)
                .await?;
            match ids {
                _ if point_count <= ids.len() as u64 => {}
                [id] => {
                    eprintln!(
                        "Incompatible point {}: its id exists under {point_count} shard keys",
                        json!(id)
                    );
                    duplicate_count += 1;
                }
                _ => subsets.extend(ids.chunks(ids.len().div_ceil(2)).rev()),
            }
        }
        Ok(duplicate_count)
    }
}

/// Counts the floats of the payload that can result from an integer between 2^63 and 2^64 - 1.
fn count_ambiguous_floats(point: &Point) -> usize {
    count_large_numbers(&point.parse_payload().unwrap_or_default(), Value::is_f64)
}

fn has_large_number(point: &Point) -> bool {
    count_large_numbers(&point.parse_payload().unwrap_or_default(), Value::is_number) > 0
}

/// Counts the numbers from 2^63 to 2^64 in `value` that satisfy `has_type`.
fn count_large_numbers(value: &Value, has_type: fn(&Value) -> bool) -> usize {
    let is_in_range = |float| (i64::MAX as f64..=u64::MAX as f64).contains(&float);
    let count_in_child = |child| count_large_numbers(child, has_type);
    match value {
        Value::Array(elements) => elements.iter().map(count_in_child).sum(),
        Value::Object(object) => object.values().map(count_in_child).sum(),
        _ => (has_type(value) && value.as_f64().is_some_and(is_in_range)).into(),
    }
}
