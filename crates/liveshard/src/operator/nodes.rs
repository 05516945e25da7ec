//! `liveshard drain`, `liveshard replace-rack` and `liveshard maintenance`.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use liveshard_model::{
    ClusterOperation, ClusterOverview, NodeId, NodeOverview, PENDING_VERIFICATION_TEXT,
};
use liveshard_runtime::Backoff;
use reqwest::Method;
use serde_json::Value;

use super::{
    Session,
    tables::format_plan,
    transfers::{MoveOptions, watch_transfers},
};

const VOTER_CHANGE_BACKOFF: Backoff =
    Backoff::for_background().with_timeout(Duration::from_secs(20));

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct NodeSelection {
    /// Ids from `liveshard nodes`
    peer_ids: Vec<u64>,
    /// Select all nodes of this rack
    #[arg(long, value_name = "NAME")]
    rack: Option<String>,
}

impl NodeSelection {
    async fn resolve_peer_ids(self, session: &Session) -> Result<BTreeSet<NodeId>> {
        match self.rack {
            Some(rack) => list_rack_peers(&session.fetch_overview().await?, &rack),
            None => Ok(self.peer_ids.into_iter().map(NodeId).collect()),
        }
    }
}

fn list_rack_peers(overview: &ClusterOverview, rack: &str) -> Result<BTreeSet<NodeId>> {
    let rack = liveshard_model::normalize_rack_name(rack);
    let racks: BTreeSet<_> = overview
        .nodes
        .iter()
        .map(|node| node.rack.as_str())
        .collect();
    ensure!(
        racks.contains(rack),
        "no node is in rack {rack:?}; the racks are {racks:?}"
    );
    let nodes = overview.nodes.iter().filter(|node| node.rack == rack);
    Ok(nodes.map(|node| node.peer_id).collect())
}

#[derive(clap::Args)]
struct DrainOptions {
    /// Remove the drained nodes from the cluster, which stops their processes
    #[arg(long, conflicts_with = "no_wait")]
    remove: bool,
    #[command(flatten)]
    moves: MoveOptions,
}

#[derive(clap::Args)]
pub struct DrainArguments {
    #[command(flatten)]
    nodes: NodeSelection,
    /// End the drain. Running transfers continue, and moved replicas do not return
    #[arg(long, conflicts_with_all = ["remove", "dry_run", "no_wait"])]
    cancel: bool,
    #[command(flatten)]
    options: DrainOptions,
}

#[derive(clap::Args)]
pub struct RemoveArguments {
    /// An id from `liveshard nodes`
    peer_id: u64,
    /// Give up the node's replicas, and rebuild them from the other nodes. Refused if that could lose data
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
pub struct ReplaceRackArguments {
    /// The rack to drain
    old_rack: String,
    /// The replacement, whose nodes must all be up
    new_rack: String,
    #[command(flatten)]
    options: DrainOptions,
}

#[derive(clap::Args)]
pub struct MaintenanceArguments {
    #[command(subcommand)]
    action: MaintenanceAction,
}

#[derive(clap::Subcommand)]
enum MaintenanceAction {
    /// Keep the replicas of nodes in place while they are down, and retain the log for them
    Start {
        #[command(flatten)]
        nodes: NodeSelection,
        /// The replicas are rebuilt after this downtime
        #[arg(long, value_name = "DURATION", default_value = "1h")]
        max_downtime: humantime::Duration,
    },
    /// Restore the normal rebuild delay and log retention
    End(NodeSelection),
}

pub(super) async fn manage_drain(session: &Session, arguments: DrainArguments) -> Result<()> {
    let peer_ids = arguments.nodes.resolve_peer_ids(session).await?;
    if !arguments.cancel {
        return drain_nodes(session, peer_ids, arguments.options).await;
    }
    let confirmation = format!(
        "Peers [{}] accept replicas again.",
        peer_ids.iter().join(", ")
    );
    session
        .change_setting(ClusterOperation::CancelDrain { peer_ids }, confirmation)
        .await
}

pub(super) async fn replace_rack(session: &Session, arguments: ReplaceRackArguments) -> Result<()> {
    let ReplaceRackArguments {
        old_rack,
        new_rack,
        options,
    } = arguments;
    ensure!(
        old_rack != new_rack,
        "both racks are {old_rack:?}; to replace nodes within a rack, use `liveshard drain`"
    );
    let overview = session.fetch_overview().await?;
    let new_ids = list_rack_peers(&overview, &new_rack)?;
    for node in overview
        .nodes
        .iter()
        .filter(|node| new_ids.contains(&node.peer_id))
    {
        ensure!(
            node.is_reachable && !node.is_disk_hung && !node.is_draining,
            "peer {} of the new rack {new_rack:?} is unreachable or draining",
            node.peer_id
        );
    }
    drain_nodes(session, list_rack_peers(&overview, &old_rack)?, options).await
}

async fn drain_nodes(
    session: &Session,
    peer_ids: BTreeSet<NodeId>,
    options: DrainOptions,
) -> Result<()> {
    let peer_list = peer_ids.iter().join(", ");
    let operation = ClusterOperation::Drain {
        peer_ids: peer_ids.clone(),
    };
    let plan = session.run_operation(&operation, true).await?;
    session
        .output
        .print_result(&plan, format_plan(&plan, options.moves.get_plan_verb()))?;
    ensure!(
        plan.placement_problems.is_empty(),
        "cannot drain peers [{peer_list}], because {} shards have no other node. Nothing has changed",
        plan.placement_problems.len()
    );
    if !options.moves.dry_run {
        session.run_operation(&operation, false).await?;
    }
    if !options.moves.is_waiting() {
        return Ok(());
    }
    watch_transfers(session, |overview| {
        is_drain_complete(&overview.nodes, &peer_ids)
    })
    .await?;
    eprintln!("Peers [{peer_list}] hold no replicas.");
    if options.remove {
        remove_peers(session, &peer_ids, false).await?;
        eprintln!("Removed peers [{peer_list}].");
    } else if let Err(error) = VOTER_CHANGE_BACKOFF
        .retry_operation(|| check_drained_voters(session), |_| true)
        .await
    {
        eprintln!("Remove them before you stop them: {error:#}.");
    }
    Ok(())
}

/// Fails unless the metadata group keeps its quorum when all drained nodes stop.
async fn check_drained_voters(session: &Session) -> Result<()> {
    let mut voters = session.fetch_overview().await?.nodes;
    voters.retain(|node| node.is_metadata_voter);
    let drained_count = (voters.iter())
        .filter(|node| node.is_draining && node.replica_count == 0)
        .count();
    ensure!(
        2 * drained_count < voters.len(),
        "{drained_count} of the {} metadata voters are drained",
        voters.len()
    );
    Ok(())
}

pub(super) async fn remove_node(session: &Session, arguments: RemoveArguments) -> Result<()> {
    let peer_id = NodeId(arguments.peer_id);
    let nodes = session.fetch_overview().await?.nodes;
    ensure!(
        nodes.iter().any(|node| node.peer_id == peer_id),
        "peer {peer_id} is not a member of the cluster"
    );
    remove_peers(session, &[peer_id].into(), arguments.force).await?;
    (session.output).print_result(&true, format!("Removed peer {peer_id}."))
}

async fn remove_peers(
    session: &Session,
    peer_ids: &BTreeSet<NodeId>,
    is_forced: bool,
) -> Result<()> {
    // A removed node stops, so it cannot confirm its own removal.
    let client = &session.client;
    let answering_id = client.fetch_resource::<Value>(&["cluster"]).await?["peer_id"].as_u64();
    ensure!(
        answering_id.is_none_or(|id| !peer_ids.contains(&NodeId(id))),
        "--url is one of the peers to remove; repeat the command with the --url of a node that remains"
    );
    for peer_id in peer_ids {
        loop {
            let request = client.build_request(
                Method::DELETE,
                &["cluster", "peer", &peer_id.to_string()],
                &[("force", is_forced.to_string())],
            )?;
            match client.send_idempotent_request::<Value>(request).await {
                Ok(_) => break,
                // The server has waited for some seconds, and large replicas take minutes.
                Err(error) if format!("{error:#}").contains(PENDING_VERIFICATION_TEXT) => {
                    eprintln!("Waiting to remove peer {peer_id}: {PENDING_VERIFICATION_TEXT}.");
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}

fn is_drain_complete(nodes: &[NodeOverview], peer_ids: &BTreeSet<NodeId>) -> Result<bool> {
    let mut is_complete = true;
    for peer_id in peer_ids {
        let node = nodes.iter().find(|node| node.peer_id == *peer_id);
        let node = node.with_context(|| {
            format!(
                "peer {peer_id} was removed or replaced during the drain. Its machine may be a new \
                 peer; see `liveshard nodes` and `liveshard status`"
            )
        })?;
        ensure!(
            node.is_draining,
            "the drain of peer {} was cancelled",
            node.peer_id
        );
        is_complete &= node.replica_count == 0;
    }
    Ok(is_complete)
}

pub(super) async fn manage_maintenance(
    session: &Session,
    arguments: MaintenanceArguments,
) -> Result<()> {
    match arguments.action {
        MaintenanceAction::Start {
            nodes,
            max_downtime,
        } => {
            let peer_ids = nodes.resolve_peer_ids(session).await?;
            let confirmation = format!(
                "Peers [{}] can be down for {max_downtime} without a rebuild.",
                peer_ids.iter().join(", ")
            );
            let max_downtime_seconds = u32::try_from(max_downtime.as_secs())
                .with_context(|| format!("--max-downtime exceeds {} seconds", u32::MAX))?;
            session
                .change_setting(
                    ClusterOperation::StartMaintenance {
                        peer_ids,
                        max_downtime_seconds,
                    },
                    confirmation,
                )
                .await
        }
        MaintenanceAction::End(nodes) => {
            let peer_ids = nodes.resolve_peer_ids(session).await?;
            let confirmation = format!(
                "Peers [{}] have left maintenance.",
                peer_ids.iter().join(", ")
            );
            session
                .change_setting(ClusterOperation::EndMaintenance { peer_ids }, confirmation)
                .await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drain_fails_if_its_node_is_replaced() {
        let error = is_drain_complete(&[], &[NodeId(4)].into()).unwrap_err();
        assert!(
            error
                .to_string()
                .starts_with("peer 4 was removed or replaced")
        );
    }
}
