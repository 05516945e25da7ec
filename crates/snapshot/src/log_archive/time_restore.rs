//! Finds the backup and the archived commands that restore a collection to a time.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_backup::{Coverage, Damage, Forks, HistoryScope, ScheduledBackup, ShardPath};
use liveshard_model::{
    ArchiveCursor, Error, MAX_CLOCK_LEAD, RestoreOptions, Result, SnapshotScope, TimeRestore,
    TimeRestoreInfo, format_unix_time,
};
use liveshard_shard_map::SnapshotContents;
use tokio::time::{Instant, timeout};

use super::{
    SPLIT_BACKOFF,
    cursors::sync_collection,
    is_split_finishing,
    sources::{History, list_windows, load_history, read_coverages},
    start_passes,
};
use crate::{
    RestoreCoordinator, SnapshotCoordinator,
    location::ResolvedInput,
    restore::{check_destination, restore_input},
};

/// A restore waits for a time that is at most this far ahead of the cluster's time.
const MAX_FUTURE_TIME: Duration = Duration::from_secs(5);
const SYNC_TIMEOUT: Duration = Duration::from_secs(60);
/// `latest` is refused if the store shows that the source has run this long after its last window.
const MAX_LATEST_LAG: Duration = Duration::from_secs(10);

type RestorePlan = (TimeRestoreInfo, SnapshotContents);

pub async fn restore_to_time(
    restores: Arc<RestoreCoordinator>,
    mut request: TimeRestore,
    options: RestoreOptions,
) -> Result<TimeRestoreInfo> {
    restores.cluster.load_map().check_schedule_support()?;
    let is_splitting = || {
        is_split_finishing(
            &restores.cluster.load_map(),
            &request.source.collection_name,
        )
    };
    let plan = SPLIT_BACKOFF.retry_operation(
        || plan_restore(&restores.snapshots, &request),
        |error| matches!(error, Error::Unavailable(_)) && is_splitting(),
    );
    let (mut info, mut contents) = plan.await.inspect_err(|error| {
        // The plan reads the segments that have parameters, and marks a corrupt one.
        if let Error::Internal(_) = error {
            start_passes(&restores.snapshots, |_| true);
        }
    })?;
    let scope = SnapshotScope::from_collection(&request.target_name);
    if request.is_dry_run {
        check_destination(&restores, &scope, &contents, &options).await?;
        return Ok(info);
    }
    request.time = Some(info.time);
    let mut failed_names = Vec::new();
    loop {
        let checksum = None;
        let input = ResolvedInput::Stored { contents, checksum };
        let error =
            match restore_input(restores.clone(), scope.clone(), input, options.clone()).await {
                Ok(id) => return Ok(TimeRestoreInfo { id, ..info }),
                Err(error @ Error::Internal(_)) => error,
                Err(error) => return Err(error),
            };
        // A failed read has marked the backup as damaged, so another one may now be preferred.
        failed_names.push(info.backup_name);
        let plan = plan_restore(&restores.snapshots, &request).await.ok();
        (info, contents) =
            (plan.filter(|(info, _)| !failed_names.contains(&info.backup_name))).ok_or(error)?;
    }
}

async fn plan_restore(
    snapshots: &SnapshotCoordinator,
    request: &TimeRestore,
) -> Result<RestorePlan> {
    let history = load_history(snapshots, &request.source, request.time).await?;
    let time = match (request.time, &history.collection) {
        (Some(time), _) => time,
        // While a collection accepts writes, the caller expects the present.
        (None, Some(_)) => history.now,
        (None, None) => find_latest_time(snapshots, request, &history).await?,
    };
    let mut planner = Planner {
        snapshots,
        history,
        time,
        cursors: Vec::new(),
        lag_cause: None,
    };
    if time > planner.history.now + MAX_FUTURE_TIME {
        let cause = format!("the time is now {}", format_unix_time(planner.history.now));
        return Err(Error::InvalidInput(planner.describe_failure(&cause)));
    }
    planner.sync_archive(request.time.is_none()).await;
    planner.plan_replay().await
}

/// Returns the end of the last window of a source that this cluster does not archive, unless the map or
/// the store shows that the source has later writes.
async fn find_latest_time(
    snapshots: &SnapshotCoordinator,
    request: &TimeRestore,
    history: &History,
) -> Result<Duration> {
    let (start_instant, name) = (Instant::now(), &request.source.collection_name);
    let max_time = history.now + MAX_FUTURE_TIME;
    let count = (history.backups).partition_point(|backup| backup.base.time <= max_time);
    // After a return to old disks, the latest history can continue any backup.
    let backups = &history.backups[..count];
    let mut coverages = read_coverages(snapshots, backups, &[], None).await?;
    if let Some(last) = coverages.pop_if(|last| last.find_end_time().is_some()) {
        // The last backup supersedes the chains that a wrong clock has dated in the future.
        let max_end_time = history.now + MAX_CLOCK_LEAD + start_instant.elapsed();
        coverages.retain(|coverage| coverage.find_last_shard_time() <= max_end_time);
        coverages.push(last);
    }
    let create_message =
        |cause: &str| format!("Cannot restore collection `{name}` to `latest`: {cause}");
    let Some(end_time) = coverages.iter().filter_map(Coverage::find_end_time).max() else {
        return Err(Error::InvalidInput(create_message(
            "the store has no intact log archive of it",
        )));
    };
    let create_message = |cause: &str| {
        let time = format_unix_time(end_time);
        create_message(&format!(
            "{cause}. The last window ends at {time}. To restore that state, pass that time"
        ))
    };

    let is_remote = (request.source.cluster_id).is_some_and(|id| id != history.map.cluster_id)
        || request.source.backup_name.is_some();
    // The target has never been written, or else the restore fails.
    let target_id = (history.map.resolve_name(&request.target_name)).map(|target| target.id);
    if let Some(collection) = history.map.resolve_name(name)
        && !is_remote
        && Some(collection.id) != target_id
    {
        return Err(match collection.backup_schedule {
            Some(_) => Error::Unavailable(create_message(
                "the schedule of the current collection has no complete backup yet",
            )),
            None => Error::InvalidInput(create_message(
                "the current collection has no backup schedule, so its later writes are not archived",
            )),
        });
    }
    // A later backup can cover what an earlier one has lost, and shards end at different times.
    let last_coverages = (coverages.iter().rev())
        .take_while_inclusive(|coverage| coverage.find_end_time() != Some(end_time));
    let lost_times =
        (last_coverages.flat_map(Coverage::list_lost_windows)).map(|window| window.end_time);
    if let Some(time) = lost_times
        .max()
        .filter(|&time| time > end_time + start_instant.elapsed())
    {
        return Err(Error::InvalidInput(create_message(&format!(
            "it existed until at least {}, but a segment of its log archive is missing or corrupt",
            format_unix_time(time)
        ))));
    }
    // After a gap, the new chains may have no backup. With a backup name, they may be those of a copy.
    let mut segment_time = Duration::ZERO;
    if let (Some(backup), None) = (backups.last(), &request.source.backup_name) {
        let store = snapshots.repository.require_store()?;
        segment_time = (store.find_last_segment_time(backup.base.archive_id, max_time)).await?;
    }
    let times = (coverages.iter().map(Coverage::find_last_shard_time)).chain([segment_time]);
    let times = (times.chain(backups.iter().map(|backup| backup.base.time)))
        .chain(history.incomplete_time.filter(|&time| time <= max_time));
    // A running source has extended the chains that were listed later.
    match times
        .max()
        .filter(|&time| time > end_time + MAX_LATEST_LAG + start_instant.elapsed())
    {
        Some(time) => Err(Error::InvalidInput(create_message(&format!(
            "it existed until at least {}, but the store lacks the log or the backup of a shard",
            format_unix_time(time)
        )))),
        None => Ok(end_time),
    }
}

struct Planner<'a> {
    snapshots: &'a SnapshotCoordinator,
    history: History,
    time: Duration,
    /// Those of `History::collection` that are known.
    cursors: Vec<ArchiveCursor>,
    /// Why the archive may reach `time` later.
    lag_cause: Option<String>,
}

impl Planner<'_> {
    fn describe_failure(&self, cause: &str) -> String {
        let (name, time) = (
            &self.history.backups[0].collection_name,
            format_unix_time(self.time),
        );
        format!("Cannot restore collection `{name}` to {time}: {cause}")
    }

    fn find_cursor_time(&self) -> Option<Duration> {
        self.cursors.iter().map(|cursor| cursor.end_time).min()
    }

    /// Archives the source's logs through `time`. With `is_latest`, advances `time` as far as they reach.
    async fn sync_archive(&mut self, is_latest: bool) {
        let Some(collection) = &self.history.collection else {
            return;
        };
        let sync = async {
            // No archive advances while the clocks are tied.
            let now = self.snapshots.read_time().await?;
            let min_time = if is_latest { now } else { self.time };
            sync_collection(self.snapshots, collection, min_time).await
        };
        let result = match timeout(SYNC_TIMEOUT, sync).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!(
                "The archive did not catch up within {SYNC_TIMEOUT:?}"
            )),
        };
        (self.cursors, self.lag_cause) = match result {
            Ok(cursors) => (cursors, None),
            Err(cause) => (
                self.history.collect_cursors(self.snapshots).await,
                Some(cause),
            ),
        };
        if is_latest && self.lag_cause.is_none() {
            self.time = self.find_cursor_time().unwrap_or(self.time);
        }
        if is_split_finishing(&self.snapshots.cluster.load_map(), &collection.name) {
            (self.lag_cause).get_or_insert_with(|| "Its split is finishing".into());
        }
    }

    async fn plan_replay(&self) -> Result<RestorePlan> {
        let (backups, now) = (&self.history.backups, self.history.now);
        let read_coverages =
            |backups| read_coverages(self.snapshots, backups, &self.cursors, Some(self.time));
        // The cursors identify their history, so the other backups need no listing.
        if !self.cursors.is_empty()
            && let Some(backup) = backups.iter().rfind(|backup| backup.base.time <= self.time)
            && backup.damage == Damage::None
            && let last_backups = std::slice::from_ref(backup)
            && let coverages = read_coverages(last_backups).await?
            && let Some(plan) =
                (self.plan_from_backups(last_backups, &coverages, HistoryScope::Current)).await?
        {
            return Ok(plan);
        }
        let coverages = read_coverages(backups).await?;
        let plan_in_scope = |scope| self.plan_from_backups(backups, &coverages, scope);
        if let Some(plan) = plan_in_scope(HistoryScope::Current).await? {
            return Ok(plan);
        }
        // Any segment beyond a cursor belongs to another history.
        let cursor_time = self.find_cursor_time().unwrap_or(Duration::MAX);
        let mut windows = list_windows(&coverages, now);
        windows.retain_mut(|window| {
            window.end_time = window.end_time.min(cursor_time);
            window.start_time <= window.end_time
        });
        if windows.iter().any(|window| window.contains_time(self.time)) {
            let is_hidden = (backups.iter().zip(&coverages)).any(|(backup, coverage)| {
                (coverage.select_paths(self.time, HistoryScope::All))
                    .is_some_and(|paths| self.is_superseded(backup, &paths))
            });
            let forks = Forks::from_coverages(&coverages, now + MAX_CLOCK_LEAD);
            if let Some(fork_time) = forks.ambiguous_time.filter(|&time| time < self.time) {
                return Err(Error::InvalidInput(self.describe_failure(&format!(
                    "its archive has two histories since {}, because a copy of the cluster has used the \
                     store or the clocks went back. Select one with --source-backup (REST: source_backup) \
                     and the name of a later backup, which the log of its cluster has",
                    format_unix_time(fork_time)
                ))));
            }
            if let Some(plan) = plan_in_scope(HistoryScope::All).await? {
                return Ok(plan);
            }
            if is_hidden {
                return Err(Error::InvalidInput(self.describe_failure(
                    "the cluster has returned to disks from before that time, which no log archive covers",
                )));
            }
        }
        let mut cause = match windows.is_empty() {
            true => "the store has no intact log archive of it".to_owned(),
            false => format!("the store covers only {}", windows.iter().join(", and ")),
        };
        if let Some(text) =
            (coverages.iter().rev()).find_map(|coverage| coverage.describe_corruption(self.time))
        {
            cause += &format!(". {text}");
        }
        let is_after_windows = windows
            .last()
            .is_some_and(|window| window.end_time < self.time);
        Err(match self.lag_cause.as_ref().filter(|_| is_after_windows) {
            Some(lag_cause) => {
                Error::Unavailable(self.describe_failure(&format!("{cause}. {lag_cause}")))
            }
            None => Error::InvalidInput(self.describe_failure(&cause)),
        })
    }

    /// Whether another archive has a backup from the same downtime of `paths` as the time. The cluster has then
    /// returned to disks from before that archive, and their state is not that of the time.
    fn is_superseded(&self, backup: &ScheduledBackup, paths: &[ShardPath]) -> bool {
        self.history.backups.iter().any(|other| {
            other.base.archive_id != backup.base.archive_id
                && (paths.iter()).all(|path| path.is_stopped_until(other.base.time))
        })
    }

    /// Uses the last of the least damaged backups that reach `time`.
    async fn plan_from_backups(
        &self,
        backups: &[ScheduledBackup],
        coverages: &[Coverage],
        scope: HistoryScope,
    ) -> Result<Option<RestorePlan>> {
        let (repository, time) = (&self.snapshots.repository, self.time);
        let selection = (backups.iter().zip(coverages))
            .sorted_by_key(|(backup, _)| (backup.damage, Reverse(backup.base.time)))
            .filter_map(|(backup, coverage)| Some((backup, coverage.select_paths(time, scope)?)))
            .find(|(backup, paths)| !self.is_superseded(backup, paths));
        let Some((backup, paths)) = selection else {
            return Ok(None);
        };
        let plan = (repository.require_store()?.read_complete_plan(&backup.name)).await?;
        let mut contents = plan.to_contents();
        let Some(index) = repository.plan_replay(plan, paths, time).await? else {
            return Ok(None);
        };
        contents.index = index.to_bytes();
        let info = TimeRestoreInfo {
            id: None,
            time,
            backup_name: backup.name.clone(),
        };
        Ok(Some((info, contents)))
    }
}
