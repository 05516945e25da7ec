//! Slows the writes of a saturated shard until a lagging voter has caught up. The fastest quorum sets
//! their rate, so an equal voter would otherwise never gain on it. See `journal/decisions/catch-up-pacing.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use liveshard_model::{ClusterVersion, GlobalShardId, NodeId, ReplicaLag};
use liveshard_replication::Group;
use tokio::time::sleep;

use crate::{
    ProposalServer,
    catch_up_reports::{CatchUpReport, VoterProgress},
    pacer::{LaggingVoter, Pacer, SAMPLE_INTERVAL, Sample},
    shard_queue::ShardQueues,
};

type Reports = BTreeMap<NodeId, CatchUpReport>;

/// Reports the progress of this node's lagging voters, and paces the shards that it leads.
pub(crate) async fn pace_writes(server: Arc<ProposalServer>) {
    let (mut pacers, mut recipient_ids) = (BTreeMap::new(), Vec::new());
    let mut starting_keys = BTreeSet::new();
    loop {
        sleep(SAMPLE_INTERVAL).await;
        if server.runtime.get_cluster_version() < ClusterVersion::V5 {
            continue;
        }
        let mut reports = Reports::new();
        report_lagging_voters(&server, &mut starting_keys, &mut reports);
        update_pacers(&server, &mut pacers, &mut reports);
        for node_id in std::mem::replace(&mut recipient_ids, reports.keys().copied().collect()) {
            reports.entry(node_id).or_default();
        }
        for (node_id, report) in reports {
            server.transport.send_message(node_id, &report);
        }
    }
}

/// Addresses all other voters, so that a change of the leader interrupts no pacing.
fn update_reports(group: &Group, reports: &mut Reports, update: impl Fn(&mut CatchUpReport)) {
    let (configuration, member) = (
        group.get_status().effective_configuration,
        group.get_member(),
    );
    if configuration.list_voters().any(|voter| voter == member) {
        for voter in configuration.list_voters().filter(|&voter| voter != member) {
            update(reports.entry(voter.node_id).or_default());
        }
    }
}

/// `starting_keys` has the shards that were last reported with `VoterProgress::is_starting`.
fn report_lagging_voters(
    server: &ProposalServer,
    starting_keys: &mut BTreeSet<GlobalShardId>,
    reports: &mut Reports,
) {
    let previous_keys = std::mem::take(starting_keys);
    for (&key, replica) in server.reconciler.load_table().iter() {
        let group = replica.get_group();
        let lag = (server.transport).get_replica_lag(group.get_member().replica_id);
        if lag >= ReplicaLag::ANNOUNCED {
            let progress = VoterProgress {
                applied_index: group.get_applied_index(),
                is_starting: previous_keys.contains(&key) || !group.get_status().has_caught_up,
            };
            starting_keys.extend(progress.is_starting.then_some(key));
            update_reports(group, reports, |report| {
                report.lagging_voters.insert(key, progress);
            });
        }
    }
}

fn update_pacers(
    server: &ProposalServer,
    pacers: &mut BTreeMap<GlobalShardId, Pacer>,
    reports: &mut Reports,
) {
    let slowest_voters = server.catch_up_reports.find_slowest_voters();
    let table = server.reconciler.load_table();
    let mut all_queues = server.queues.lock().clone();
    for &key in slowest_voters.keys().filter(|key| table.contains_key(key)) {
        (all_queues.entry(key)).or_insert_with(|| server.get_queues(key));
    }
    pacers.retain(|key, _| all_queues.contains_key(key));
    for (key, queues) in all_queues {
        let Some(group) = table.get(&key).map(|replica| replica.get_group()) else {
            continue;
        };
        let (pacer, slowest) = (pacers.entry(key).or_default(), slowest_voters.get(&key));
        let previous_limit = pacer.get_cost_rate_limit();
        if let Some(sample) = take_sample(server, group, &queues, slowest.copied()) {
            pacer.add_leader_sample(sample);
            if let Some((node_id, _)) = slowest {
                let limit = pacer.get_cost_rate_limit();
                update_reports(group, reports, |report| {
                    report.cost_rate_limits.insert(key, limit);
                });
                if previous_limit.is_none() && limit.is_some() {
                    tracing::info!(shard_key = %key, %node_id, "slowing writes until a replica has caught up");
                }
            }
        } else {
            let leader_limit = (group.get_status().leader).and_then(|leader| {
                (server.catch_up_reports).find_cost_rate_limit(leader.node_id, key)
            });
            pacer.adopt_limit(slowest.and(leader_limit.unwrap_or(previous_limit)));
        }
        if pacer.get_cost_rate_limit() != previous_limit {
            queues.set_cost_rate_limit(pacer.get_cost_rate_limit());
        }
    }
}

/// Returns `None` on a follower.
fn take_sample(
    server: &ProposalServer,
    group: &Group,
    queues: &ShardQueues,
    slowest_voter: Option<(NodeId, VoterProgress)>,
) -> Option<Sample> {
    let cost_rate = (queues.take_admitted_cost()).div_duration_f64(SAMPLE_INTERVAL);
    let status = Some(group.get_status()).filter(|status| status.is_leader)?;
    let lagging_voter = slowest_voter.and_then(|(node_id, progress)| {
        let mut voters = status.effective_configuration.list_voters();
        let voter = voters.find(|voter| voter.node_id == node_id)?;
        let lag = server.transport.get_replica_lag(voter.replica_id);
        Some(LaggingVoter {
            progress,
            is_unhealthy: lag >= ReplicaLag::UNHEALTHY,
        })
    });
    let progress = group.get_progress();
    Some(Sample {
        cost_rate,
        is_busy: queues.has_queued_write() || progress.applied_index < progress.commit_index,
        is_overloaded: queues.growth.has_recent_overload(),
        applied_index: progress.applied_index,
        lagging_voter,
    })
}
