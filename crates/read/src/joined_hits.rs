//! Results that join several reads of a shard, between which a write can apply (G2).
//! See `journal/bugs/search/search-saw-part-of-a-write.md`.

use liveshard_model::{Distance, PointId, ScoredRecord};
use liveshard_query::{Page, compare_scored_records};
use liveshard_routing::CollectionResult;
use liveshard_runtime::request_scope::get_reserved_bytes;

use crate::request_memory::release_memory_above;

/// The id and the version of each hit of each search.
#[derive(PartialEq)]
pub(crate) struct HitVersions(Vec<Vec<(PointId, u64)>>);

impl HitVersions {
    pub fn from_rankings<'a>(rankings: impl IntoIterator<Item = &'a Vec<ScoredRecord>>) -> Self {
        let rankings = rankings.into_iter();
        Self(Vec::from_iter(
            rankings.map(|hits| iterate_versions(hits).collect()),
        ))
    }
}

pub(crate) fn iterate_versions(hits: &[ScoredRecord]) -> impl Iterator<Item = (PointId, u64)> {
    hits.iter().map(|hit| (hit.record.id, hit.record.version))
}

pub(crate) struct JoinedHits {
    hits: Vec<ScoredRecord>,
    /// The result of one of the searches alone. Its hits can differ from those of a stable page.
    fallback_hits: Vec<ScoredRecord>,
    versions: HitVersions,
}

impl JoinedHits {
    /// `page` must have several searches. See [`Page::into_hits`].
    pub fn from_page(
        mut page: Page,
        missing_hits: Vec<ScoredRecord>,
        distance: Distance,
        versions: HitVersions,
    ) -> Self {
        let mut fallback_hits = std::mem::take(&mut page.last_search_hits);
        fallback_hits.sort_by(|left, right| compare_scored_records(distance, left, right));
        Self {
            hits: page.into_hits(missing_hits, distance),
            fallback_hits,
            versions,
        }
    }

    /// Returns `hits` if `repeated_searches` return the same versions, which then held at one instant
    /// between both rounds. Otherwise returns `fallback_hits`. Runs no search if the two are equal.
    pub async fn select_consistent_hits(
        self,
        repeated_searches: impl Future<Output = CollectionResult<HitVersions>>,
    ) -> CollectionResult<Vec<ScoredRecord>> {
        if iterate_versions(&self.hits).eq(iterate_versions(&self.fallback_hits)) {
            return Ok(self.hits);
        }
        let initial_bytes = get_reserved_bytes();
        let is_unchanged = repeated_searches.await? == self.versions;
        release_memory_above(initial_bytes);
        Ok(if is_unchanged {
            self.hits
        } else {
            self.fallback_hits
        })
    }
}
