//! Advances each split once its children are ready for the next stage. Every command is conditional,
//! so a second driver does no harm.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::SplitId;
use liveshard_shard_map::{Replica, SplitCommand, SplitStage};
use tokio::time::{Instant, sleep};

use super::reports::{ChildPhase, ChildReports, collect_reports, get_phase, list_children};
use crate::{archive_wait::find_unarchived_parents, context::Context};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long the switch waits for the last replicas, once each child has a majority.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A coordinator retries for this long, and only the parent knows the outcome of its write.
const MIN_RETIREMENT_DELAY: Duration = Duration::from_secs(10);
/// How long the retirement waits for the last replicas, which otherwise copy the files of their peers.
const MAX_RETIREMENT_DELAY: Duration = Duration::from_secs(60);
/// How long the retirement waits for the backup store. The parents keep their memory and their files meanwhile.
const MAX_ARCHIVE_DELAY: Duration = Duration::from_hours(24);

pub(crate) async fn drive_splits(context: Arc<Context>) {
    let mut tasks = BTreeMap::new();
    loop {
        let has_work = !tasks.is_empty();
        let map = (context.cluster)
            .wait_for_map(|map| has_work || !map.splits.is_empty())
            .await;
        let is_driver = context.cluster.is_first_reachable_node(&map);
        tasks.retain(|id, _| is_driver && map.splits.contains_key(id));
        for &id in map.splits.keys().filter(|_| is_driver) {
            (tasks.entry(id))
                .or_insert_with(|| context.runtime.spawn_task(drive_split(context.clone(), id)));
        }
        drop(map);
        sleep(POLL_INTERVAL).await;
    }
}

async fn drive_split(context: Arc<Context>, id: SplitId) {
    // The stage in which each child has had a majority that is ready for the next one, and since when.
    let mut majority_start: Option<(SplitStage, Instant)> = None;
    // When the parents last had leaders and unarchived entries.
    let mut archiving_time = Instant::now();
    loop {
        let map = context.cluster.load_map();
        let Some(split) = map.splits.get(&id) else {
            return;
        };
        let (reports, children) = (
            collect_reports(&context, &map, split).await,
            list_children(&map, split),
        );
        let (phase, min_delay, max_delay, command, failpoint) = match split.stage {
            SplitStage::Preparing => {
                let founders = children.clone();
                let command = SplitCommand::Decide { id, founders };
                (
                    ChildPhase::Ready,
                    Duration::ZERO,
                    Duration::MAX,
                    command,
                    "split.decide",
                )
            }
            SplitStage::Starting => {
                let command = SplitCommand::Switch(id);
                (
                    ChildPhase::Elected,
                    Duration::ZERO,
                    ELECTION_TIMEOUT,
                    command,
                    "split.switch",
                )
            }
            SplitStage::Finishing { .. } => {
                let command = SplitCommand::Retire(id);
                (
                    ChildPhase::Durable,
                    MIN_RETIREMENT_DELAY,
                    MAX_RETIREMENT_DELAY,
                    command,
                    "split.retire",
                )
            }
        };
        let counts = || {
            children
                .iter()
                .map(|replicas| (count_replicas(&reports, replicas, phase), replicas.len()))
        };
        let has_majorities = counts().all(|(count, total_count)| 2 * count > total_count);
        majority_start.take_if(|(stage, _)| !has_majorities || *stage != split.stage);
        if has_majorities && map.find_split_blocker(split).is_none() {
            let (_, start_time) = majority_start.get_or_insert((split.stage, Instant::now()));
            let delay = match counts().all(|(count, total_count)| count == total_count) {
                true => min_delay,
                false => max_delay,
            };
            let duration = start_time.elapsed();
            let reports = find_unarchived_parents(&context, &map, split).await;
            if (reports.iter())
                .any(|reports| reports.has_leaders(&map.collections[&split.parent_id]))
            {
                archiving_time = Instant::now();
            }
            // A parent that has lost its majority archives nothing, whereas its children may have moved.
            let waits_for_archive = reports.is_some()
                && duration < MAX_ARCHIVE_DELAY
                && duration.min(archiving_time.elapsed()) < MAX_RETIREMENT_DELAY;
            if duration >= delay && !waits_for_archive {
                context.runtime.pass_failpoint(failpoint).await;
                let result = context.cluster.submit_command(command.into()).await;
                tracing::info!(split_id = id.0, stage = ?split.stage, ?result, "requested the next stage of the split");
            }
        }
        drop(map);
        sleep(POLL_INTERVAL).await;
    }
}

fn count_replicas(reports: &ChildReports, replicas: &[Replica], min_phase: ChildPhase) -> usize {
    (replicas
        .iter()
        .filter(|replica| get_phase(reports, replica) >= min_phase))
    .count()
}
