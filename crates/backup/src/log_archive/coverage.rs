//! Finds the times that replays from backups reach, and the histories that they belong to. Windows,
//! restores and the expiry of backups all use this one result.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use liveshard_model::{ArchiveCursor, ArchiveId, ChainId, Error, RestoreWindow, Result, SegmentId};

use super::{
    ArchiveBase, ChainLink, MAX_SPLIT_COUNT, PARALLEL_CHAIN_COUNT,
    chain::Span,
    windows::{intersect_windows, merge_windows},
};
use crate::Repository;

/// Successive histories can overlap by the error of the clocks.
const MAX_OVERLAP: Duration = Duration::from_secs(1);

/// Which histories to consider.
#[derive(Clone, Copy, PartialEq)]
pub enum HistoryScope {
    All,
    /// Only the one that leads to this cluster's cursors.
    Current,
}

/// The segments that take one shard of a backup to a time.
#[derive(Clone, Debug)]
pub struct ShardPath {
    pub(super) link: ChainLink,
    pub(super) last_id: SegmentId,
    downtime: Option<RestoreWindow>,
    /// Empty unless the time follows a split.
    pub(super) children: Vec<ShardPath>,
}

impl ShardPath {
    /// Whether the history of the shard was not running from the time of this path until `other_time`.
    pub fn is_stopped_until(&self, other_time: Duration) -> bool {
        (self.downtime).is_some_and(|downtime| downtime.contains_time(other_time))
            || !self.children.is_empty()
                && (self.children.iter()).all(|child| child.is_stopped_until(other_time))
    }
}

/// A span, with the coverage of each child if it ends with a split.
type Claim = (Span, Arc<Vec<ShardCoverage>>);

struct ShardCoverage {
    link: ChainLink,
    claims: Vec<Claim>,
    current_claims: Vec<Claim>,
    corruption: Option<String>,
    /// The times after `claims` that the chain has reached, but that a missing or corrupt segment has cut off.
    lost_window: Option<RestoreWindow>,
}

/// What follows one complete backup.
pub struct Coverage {
    time: Duration,
    shards: Vec<ShardCoverage>,
}

/// What the archives of one collection name show of a cluster that was copied or returned to old disks,
/// or of a clock that went back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Forks {
    /// From this time on, the store alone cannot tell which history is meant, because two have run at once.
    pub ambiguous_time: Option<Duration>,
    /// The earliest time at which the store shows two running histories.
    pub overlap_time: Option<Duration>,
    /// The latest time that a second history has reached.
    pub end_time: Option<Duration>,
}

impl Forks {
    /// Records a history that has left another at `fork_time`, and runs beside it from `start_time`.
    fn record_ambiguity(&mut self, fork_time: Duration, start_time: Duration) {
        let overlap_time = start_time + MAX_OVERLAP;
        self.ambiguous_time = Some(self.ambiguous_time.unwrap_or(fork_time).min(fork_time));
        self.overlap_time = Some(self.overlap_time.unwrap_or(overlap_time).min(overlap_time));
    }

    /// Whether the store still shows `overlap_time` and `end_time` without the backups and logs of one
    /// history from `first_time` until `last_time`.
    pub fn is_range_redundant(&self, first_time: Duration, last_time: Duration) -> bool {
        self.overlap_time.is_some_and(|time| time < first_time)
            && self.end_time > Some(last_time + MAX_OVERLAP)
    }

    /// `coverages` are sorted by time. Those that end after `max_time` were dated by a wrong clock.
    pub fn from_coverages(coverages: &[Coverage], max_time: Duration) -> Self {
        let (mut forks, mut longest) = (Self::default(), None::<(&Coverage, Duration)>);
        for coverage in coverages {
            (coverage.shards.iter()).for_each(|shard| shard.find_forks(&mut forks));
            let Some(end_time) = coverage.find_end_time().filter(|&time| time <= max_time) else {
                continue;
            };
            let time = coverage.time + MAX_OVERLAP;
            if let Some((earlier, earlier_end_time)) = longest
                && let Some(digest) = compute_digest(&coverage.shards, time)
                && compute_digest(&earlier.shards, time).is_some_and(|other| other != digest)
            {
                forks.record_ambiguity(coverage.time, coverage.time);
                forks.end_time = forks.end_time.max(Some(end_time.min(earlier_end_time)));
            }
            if longest.is_none_or(|(_, longest_end_time)| end_time >= longest_end_time) {
                longest = Some((coverage, end_time));
            }
        }
        forks
    }
}

impl Coverage {
    pub fn list_windows(&self, scope: HistoryScope) -> Vec<RestoreWindow> {
        list_common_windows(&self.shards, self.time, scope)
    }

    /// Whether the store has every segment from the backup through this cluster's cursors.
    pub fn is_current(&self) -> bool {
        (self.shards.iter()).all(|shard| !shard.current_claims.is_empty())
    }

    /// Whether a second history continues the backup.
    pub fn has_fork(&self) -> bool {
        (Forks::from_coverages(std::slice::from_ref(self), Duration::MAX).end_time).is_some()
    }

    pub fn find_end_time(&self) -> Option<Duration> {
        Some(self.list_windows(HistoryScope::All).last()?.end_time)
    }

    /// Names a segment that is marked as corrupt, if the backup precedes `time`.
    pub fn describe_corruption(&self, time: Duration) -> Option<&str> {
        (self
            .shards
            .iter()
            .find_map(|shard| shard.corruption.as_deref()))
        .filter(|_| self.time <= time)
    }

    /// Returns, for each chain that a missing or corrupt segment has cut off, the times that it has lost.
    pub fn list_lost_windows(&self) -> Vec<RestoreWindow> {
        list_lost_windows(&self.shards)
    }

    /// Returns the latest time that any shard has reached.
    pub fn find_last_shard_time(&self) -> Duration {
        find_last_shard_time(&self.shards)
    }

    /// Returns one path per shard to `time`, which was the argument of `read_coverages`. Of several
    /// histories it takes the current one, or else the earliest.
    pub fn select_paths(&self, time: Duration, scope: HistoryScope) -> Option<Vec<ShardPath>> {
        select_paths(&self.shards, time, scope).filter(|_| time >= self.time)
    }
}

fn list_common_windows(
    shards: &[ShardCoverage],
    start_time: Duration,
    scope: HistoryScope,
) -> Vec<RestoreWindow> {
    let window = RestoreWindow {
        start_time,
        end_time: Duration::MAX,
    };
    (shards.iter().map(|shard| shard.list_windows(scope))).fold(vec![window], intersect_windows)
}

fn list_lost_windows(shards: &[ShardCoverage]) -> Vec<RestoreWindow> {
    let claims = shards.iter().flat_map(|shard| &shard.claims);
    let child_windows = claims.flat_map(|(_, children)| list_lost_windows(children));
    (child_windows.chain(shards.iter().filter_map(|shard| shard.lost_window))).collect()
}

fn find_last_shard_time(shards: &[ShardCoverage]) -> Duration {
    let claims = shards.iter().flat_map(|shard| &shard.claims);
    let times =
        claims.map(|(span, children)| find_last_shard_time(children).max(span.window.end_time));
    times.max().unwrap_or_default()
}

fn select_paths(
    shards: &[ShardCoverage],
    time: Duration,
    scope: HistoryScope,
) -> Option<Vec<ShardPath>> {
    let select_path = |shard: &ShardCoverage| {
        shard.iterate_claims(scope).find_map(|(span, children)| {
            let (last_id, children) = match (span.last_id, span.split) {
                (Some(last_id), _) => (last_id, Vec::new()),
                (None, Some((last_id, _))) if time > span.window.end_time => {
                    (last_id, select_paths(children, time, scope)?)
                }
                (None, _) => return None,
            };
            Some(ShardPath {
                link: shard.link,
                last_id,
                downtime: span.downtime,
                children,
            })
        })
    };
    shards.iter().map(select_path).collect()
}

/// Identifies the branches that `shards` are on at `time`. Returns `None` if one does not reach it.
fn compute_digest(shards: &[ShardCoverage], time: Duration) -> Option<u64> {
    let compute_shard_digest = |shard: &ShardCoverage| {
        shard.claims.iter().find_map(|(span, children)| {
            if span.split.is_some() && time > span.window.end_time {
                return compute_digest(children, time);
            }
            span.window.contains_time(time).then_some(span.branch_id)
        })
    };
    (shards.iter()).try_fold(0, |digest, shard| {
        Some(digest ^ compute_shard_digest(shard)?)
    })
}

fn list_claim_windows((span, children): &Claim, scope: HistoryScope) -> Vec<RestoreWindow> {
    let start_time = span.window.start_time.max(span.window.end_time);
    let child_windows = (span.split).map(|_| list_common_windows(children, start_time, scope));
    merge_windows(child_windows.into_iter().flatten().chain([span.window]))
}

impl ShardCoverage {
    fn iterate_claims(&self, scope: HistoryScope) -> impl Iterator<Item = &Claim> {
        let claims = (self.claims.iter()).filter(move |_| scope == HistoryScope::All);
        self.current_claims.iter().chain(claims)
    }

    fn list_windows(&self, scope: HistoryScope) -> Vec<RestoreWindow> {
        let claims = self.iterate_claims(scope);
        merge_windows(claims.flat_map(|claim| list_claim_windows(claim, scope)))
    }

    fn find_forks(&self, forks: &mut Forks) {
        let mut claims = Vec::from_iter(&self.claims);
        claims.sort_by_key(|(span, _)| span.window.start_time);
        let mut latest_time = None::<Duration>;
        for claim @ (span, children) in claims {
            children.iter().for_each(|child| child.find_forks(forks));
            let windows = list_claim_windows(claim, HistoryScope::All);
            let end_time = (windows.last()).map_or(span.window.end_time, |last| last.end_time);
            if let Some(latest_time) = latest_time {
                if latest_time > span.window.start_time + MAX_OVERLAP {
                    forks.record_ambiguity(
                        span.fork_time.unwrap_or_default(),
                        span.window.start_time,
                    );
                }
                forks.end_time = forks.end_time.max(Some(latest_time.min(end_time)));
            }
            latest_time = latest_time.max(Some(end_time));
        }
    }
}

/// The arguments of `read_coverages` that are equal for all chains.
struct CoverageRequest<'a> {
    repository: &'a Repository,
    bases: &'a [&'a ArchiveBase],
    cursors: BTreeMap<(ArchiveId, ChainId), ArchiveCursor>,
    time: Option<Duration>,
}

impl Repository {
    /// Lists the chains of the complete `bases`. `cursors` are those of this cluster's collection, from
    /// before the call, or empty. `time` is that of a later `Coverage::select_paths`.
    pub async fn read_coverages(
        &self,
        bases: &[&ArchiveBase],
        cursors: &[ArchiveCursor],
        time: Option<Duration>,
    ) -> Result<Vec<Coverage>> {
        let cursors =
            (cursors.iter()).map(|&cursor| ((cursor.archive_id, cursor.chain_id), cursor));
        let request = &CoverageRequest {
            repository: self,
            bases,
            cursors: cursors.collect(),
            time,
        };
        let mut chains = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (base_index, base) in bases.iter().enumerate() {
            for (shard_index, &link) in base.links.iter().enumerate() {
                let (indexes, links) = chains.entry((base.archive_id, link.chain_id)).or_default();
                indexes.push((base_index, shard_index));
                links.push(link);
            }
        }
        let listings = stream::iter(chains).map(|((archive_id, _), (indexes, links))| async move {
            let shards = request
                .read_chain(archive_id, links, MAX_SPLIT_COUNT)
                .await?;
            Ok::<_, Error>(indexes.into_iter().zip(shards))
        });
        let listings = listings.buffer_unordered(PARALLEL_CHAIN_COUNT);
        let listings: Vec<_> = listings.try_collect().await?;
        let mut shards = BTreeMap::from_iter(listings.into_iter().flatten()).into_values();
        let create_coverage = |base: &&ArchiveBase| Coverage {
            time: base.time,
            shards: shards.by_ref().take(base.links.len()).collect(),
        };
        Ok(bases.iter().map(create_coverage).collect())
    }
}

impl CoverageRequest<'_> {
    /// Whether the earliest of `bases` in the archive has the chain. Any other chain began with a split.
    fn is_initial_chain(&self, archive_id: ArchiveId, chain_id: ChainId) -> bool {
        let bases = (self.bases.iter()).filter(|base| base.archive_id == archive_id);
        (bases.min_by_key(|base| base.time))
            .is_some_and(|base| base.links.iter().any(|link| link.chain_id == chain_id))
    }

    /// Returns the coverage of each of `links`, which belong to one chain.
    fn read_chain(
        &self,
        archive_id: ArchiveId,
        links: Vec<ChainLink>,
        max_split_count: u32,
    ) -> BoxFuture<'_, Result<Vec<ShardCoverage>>> {
        Box::pin(async move {
            let first_link = links.iter().min_by_key(|link| link.start_time);
            let mut first_link = *first_link.expect("a chain has a link");
            // A child is listed for its parent and for its own backups. `Span::branch_id` depends on the
            // root of a listing, so both must begin at the cutover.
            if !self.is_initial_chain(archive_id, first_link.chain_id) {
                first_link.start_time = Duration::ZERO;
            }
            let cursor = self.cursors.get(&(archive_id, first_link.chain_id));
            let committed_id = cursor.map(|cursor| cursor.segment_id);
            let chain = (self
                .repository
                .list_chain(archive_id, first_link, committed_id))
            .await?;
            // Each link has the spans of all histories, and those through each end that can be current.
            let mut link_spans = Vec::from_iter(links.into_iter().map(|link| {
                let spans = chain.list_spans(link, self.time);
                let splits =
                    (spans.iter()).filter_map(|span| Some((span.split?.0, span.window.end_time)));
                let ends = cursor.map(|cursor| (cursor.segment_id, cursor.end_time));
                let paths = (ends.into_iter().chain(splits.filter(|_| cursor.is_none())))
                    .map(|end| chain.list_spans_through(link, end, self.time));
                let paths = Vec::from_iter(paths);
                let start_time =
                    (spans.iter().map(|span| span.window.end_time)).fold(link.start_time, Ord::max);
                let lost_window =
                    (chain.find_detached_time(start_time)).map(|end_time| RestoreWindow {
                        start_time,
                        end_time,
                    });
                let shard = ShardCoverage {
                    link,
                    claims: Vec::new(),
                    current_claims: Vec::new(),
                    corruption: chain.describe_corruption(link),
                    lost_window,
                };
                (shard, paths, spans)
            }));
            drop(chain);
            // A history that forked before the listing's start looks like the successor of a lost segment.
            if first_link.start_time > Duration::ZERO
                && (link_spans.iter()).any(|(shard, ..)| shard.lost_window.is_some())
            {
                first_link.start_time = Duration::ZERO;
                let chain = (self
                    .repository
                    .list_chain(archive_id, first_link, committed_id))
                .await?;
                for (shard, ..) in &mut link_spans {
                    shard.lost_window = shard.lost_window.and_then(|window| {
                        let end_time = chain.find_detached_time(window.start_time)?;
                        Some(RestoreWindow { end_time, ..window })
                    });
                }
            }

            let mut split_children = BTreeMap::new();
            let splits = link_spans.iter().flat_map(|(_, _, spans)| spans);
            for (_, children) in Vec::from_iter(splits.filter_map(|span| span.split)) {
                if let Entry::Vacant(entry) = split_children.entry(children.seed)
                    && max_split_count > 0
                {
                    let mut shards = Vec::new();
                    for link in ChainLink::list_child_links(children) {
                        let child = self.read_chain(archive_id, vec![link], max_split_count - 1);
                        shards.extend(child.await?);
                    }
                    entry.insert(Arc::new(shards));
                }
            }
            let create_claim = |mut span: Span| {
                let children = span
                    .split
                    .and_then(|(_, chains)| split_children.get(&chains.seed));
                span.split = span.split.filter(|_| children.is_some());
                (span, children.cloned().unwrap_or_default())
            };
            let is_current = |claims: &Vec<Claim>| {
                claims.last().is_some_and(|(span, children)| {
                    cursor.is_some()
                        || span.split.is_some()
                            && (children.iter()).all(|child| !child.current_claims.is_empty())
                })
            };
            let create_claims =
                |spans: Vec<Span>| Vec::from_iter(spans.into_iter().map(create_claim));
            let shards = link_spans
                .into_iter()
                .map(|(shard, paths, spans)| ShardCoverage {
                    claims: create_claims(spans),
                    current_claims: (paths.into_iter().map(create_claims).find(is_current))
                        .unwrap_or_default(),
                    ..shard
                });
            Ok(shards.collect())
        })
    }
}
