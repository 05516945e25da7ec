//! Reads the points of the source, and detects those that have more than one value there.

use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc, time::Duration};

use anyhow::Result;
use liveshard_runtime::Backoff;
use serde_json::{Value, json};

use super::{
    collection::{Consistency, Point, PointId, RemoteCollection},
    schema::{list_entries, list_vectors, parse_dense_vectors},
    staleness::Staleness,
};

/// Replicas also differ while a write is in flight.
const REREAD_TIMEOUT: Duration = Duration::from_secs(3);

/// `start_id` is inclusive and `end_id` is exclusive. `None` is unbounded.
pub struct IdRange {
    pub start_id: Option<PointId>,
    pub end_id: Option<PointId>,
    /// The ids that the source had in the range.
    pub ids: Vec<PointId>,
}

impl IdRange {
    pub fn is_before_end(&self, id: PointId) -> bool {
        self.end_id.is_none_or(|end_id| id < end_id)
    }
}

pub struct SourceReader {
    collection: Arc<RemoteCollection>,
    /// Excludes the kinds of vectors that are reported once for the whole collection.
    with_vector: Value,
    has_shard_keys: bool,
    consistency: Consistency,
    reread_timeout: Duration,
}

impl SourceReader {
    pub fn new(
        collection: Arc<RemoteCollection>,
        info: &Value,
        staleness: Option<&Staleness>,
    ) -> Result<Self> {
        let (params, dense_vectors) = (&info["config"]["params"], parse_dense_vectors(info)?);
        let has_only_dense_vectors = dense_vectors.len() == list_vectors(info).len()
            && list_entries(&params["sparse_vectors"]).next().is_none();
        Ok(Self {
            collection,
            with_vector: match has_only_dense_vectors {
                true => true.into(),
                false => dense_vectors.into_keys().collect(),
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

    pub async fn list_ids(
        &self,
        start_id: Option<PointId>,
        limit: NonZeroUsize,
    ) -> Result<IdRange> {
        let page = self
            .collection
            .scroll_points(start_id, limit, false)
            .await?;
        Ok(IdRange {
            start_id,
            end_id: page.next_page_offset,
            ids: page.points.iter().map(|point| point.id).collect(),
        })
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
            let diverged_points = self.retrieve_points(&pending_ids, Consistency::One).await?;
            if !diverged_points.is_empty() && !backoff.is_expired() {
                backoff.wait_for_retry().await;
                continue;
            }
            for id in diverged_points.keys() {
                eprintln!("The replicas of the source differ in point {}.", json!(id));
            }
            let diverged_count = diverged_points.len() as u64;
            points.extend(diverged_points);
            return Ok((points, diverged_count));
        }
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
