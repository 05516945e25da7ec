//! Results that join several reads of a shard, between which a write can apply (G2).

use std::collections::BTreeSet;

use liveshard_model::{Distance, PointId, Projection, Record, ScoredRecord};
use liveshard_query::Page;
use liveshard_runtime::request_scope::get_reserved_bytes;

use super::{release_memory_above, requests::read_records};
use crate::{
    context::Context,
    target::{Target, TargetResult},
};

pub(super) struct JoinedHits {
    pub hits: Vec<ScoredRecord>,
    /// The result of one of the reads alone. Its hits can differ from those of a stable page.
    pub fallback_hits: Vec<ScoredRecord>,
}

type Versions = BTreeSet<(PointId, u64)>;

fn collect_versions<'a>(records: impl Iterator<Item = &'a Record>) -> Versions {
    records.map(|record| (record.id, record.version)).collect()
}

impl JoinedHits {
    /// `page` must have several searches. See [`Page::into_hits`].
    pub(super) fn from_page(
        mut page: Page,
        missing_hits: Vec<ScoredRecord>,
        distance: Distance,
        has_score_threshold: bool,
    ) -> Self {
        let fallback_hits = std::mem::take(&mut page.last_search_hits);
        let mut hits = page.into_hits(missing_hits, distance);
        // Without a threshold, a search is short only if it returns all matches.
        if !has_score_threshold && hits.len() != fallback_hits.len() {
            hits.clone_from(&fallback_hits);
        }
        Self {
            hits,
            fallback_hits,
        }
    }

    fn has_only_versions(&self, versions: &Versions) -> bool {
        (self.hits.iter()).all(|hit| versions.contains(&(hit.record.id, hit.record.version)))
    }

    fn is_confirmed_by_fallback(&self) -> bool {
        let records = self.fallback_hits.iter().map(|hit| &hit.record);
        self.has_only_versions(&collect_versions(records))
    }
}

/// Returns the `hits` of each result if those of each shard were current at one instant, and else
/// its `fallback_hits`.
pub(super) async fn select_consistent_hits(
    context: &Context,
    target: &Target,
    results: Vec<JoinedHits>,
) -> TargetResult<Vec<Vec<ScoredRecord>>> {
    let results = results.into_iter();
    let results = Vec::from_iter(results.map(|result| (result.is_confirmed_by_fallback(), result)));
    let unconfirmed_hits = (results.iter())
        .filter(|(is_confirmed, _)| !is_confirmed)
        .flat_map(|(_, result)| &result.hits);
    let ids = BTreeSet::from_iter(unconfirmed_hits.map(|hit| hit.record.id));
    let mut current_versions = Versions::new();
    if !ids.is_empty() {
        let (ids, projection) = (Vec::from_iter(ids), Projection::default());
        let initial_bytes = get_reserved_bytes();
        let records = Box::pin(read_records(context, target, &ids, &projection)).await?;
        current_versions = collect_versions(records.iter());
        release_memory_above(initial_bytes);
    }
    let results = results.into_iter().map(|(is_confirmed, result)| {
        match is_confirmed || result.has_only_versions(&current_versions) {
            true => result.hits,
            false => result.fallback_hits,
        }
    });
    Ok(results.collect())
}
