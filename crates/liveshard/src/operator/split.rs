//! `liveshard split`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use liveshard_cli_support::{
    progress::{Progress, Unit},
    rest_client::is_temporary,
    terminal::{escape_text, format_bytes, format_table},
};
use liveshard_model::{SplitId, SplitOverview, SplitPlan, SplitState};
use liveshard_runtime::Backoff;
use reqwest::Method;
use serde_json::{Value, json};

use super::{
    Session,
    transfers::{MoveOptions, POLL_INTERVAL},
};

/// A split continues while the node that the command uses restarts.
const POLL_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(300));

#[derive(clap::Args)]
pub struct SplitArguments {
    /// A collection name or an alias
    collection: String,
    /// The new shard count, which must be a multiple of the current one
    #[arg(long, value_name = "COUNT", required_unless_present = "cancel")]
    shards: Option<u32>,
    /// Cancel the running split, unless it is already decided
    #[arg(long, conflicts_with_all = ["shards", "dry_run", "no_wait"])]
    cancel: bool,
    #[command(flatten)]
    options: MoveOptions,
}

pub(super) async fn split_collection(session: &Session, arguments: SplitArguments) -> Result<()> {
    let (Session { client, output }, name) = (session, &arguments.collection);
    let path = ["collections", name, "split"];
    let Some(shard_count) = arguments.shards else {
        let result: bool =
            (client.send_request(client.build_request(Method::DELETE, &path, &[])?)).await?;
        return output.print_result(
            &result,
            format!("Cancelled the split of collection {name:?}."),
        );
    };
    let query_pairs = [("dry_run", arguments.options.dry_run.to_string())];
    let request = client.build_request(Method::POST, &path, &query_pairs)?;
    let plan: SplitPlan =
        (client.send_request(request.json(&json!({"shard_number": shard_count})))).await?;
    let subject = format!(
        "collection {:?} from {} into {shard_count} shards",
        plan.collection_name, plan.previous_shard_number
    );
    let text = match plan.split_id {
        None => format!("{}\nWould split {subject}.", format_peers(&plan)),
        Some(id) if arguments.options.no_wait => format!("Started split {id} of {subject}."),
        Some(id) => {
            watch_split(session, &plan, id).await?;
            format!("Split {subject}.")
        }
    };
    output.print_result(&plan, text)
}

fn format_peers(plan: &SplitPlan) -> String {
    let rows = plan.peers.iter().map(|peer| {
        [
            peer.peer_id.to_string(),
            peer.new_replica_count.to_string(),
            format_bytes(peer.required_bytes),
            peer.free_bytes.map_or("unknown".into(), format_bytes),
        ]
    });
    format_table(
        ["PEER", "NEW REPLICAS", "REQUIRED SPACE", "FREE SPACE"],
        rows,
    )
}

async fn watch_split(session: &Session, plan: &SplitPlan, id: SplitId) -> Result<()> {
    let (name, mut progress) = (&plan.collection_name, Progress::new(Unit::Bytes));
    let total_bytes: u64 = plan.peers.iter().map(|peer| peer.required_bytes).sum();
    loop {
        let path = ["collections", name, "split"];
        let split: Option<SplitOverview> = POLL_BACKOFF
            .retry_operation(|| session.client.fetch_resource(&path), is_temporary)
            .await
            .with_context(|| format!("split {id} may still be running; see `liveshard status`"))?;
        let Some(split) = split.filter(|split| split.split_id == id) else {
            break;
        };
        if let Some(reason) = &split.cancellation_reason {
            bail!("split {id} was cancelled: {}", escape_text(reason));
        }
        let prepared_bytes = (split.prepared_fraction * total_bytes as f64) as u64;
        progress.show_progress(
            prepared_bytes,
            total_bytes,
            &format!("; {}", describe_state(&split)),
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    // Another split replaces the record of a cancelled one.
    let placement: Value = (session
        .client
        .fetch_resource(&["collections", name, "cluster"]))
    .await?;
    ensure!(
        placement["shard_count"].as_u64() >= Some(plan.shard_number.into()),
        "split {id} was cancelled"
    );
    Ok(())
}

/// The text is escaped.
pub(super) fn describe_state(split: &SplitOverview) -> String {
    let counts = format!(
        "{} of {} replicas",
        split.ready_replica_count, split.replica_count
    );
    let state = match split.state {
        SplitState::Preparing => format!(
            "preparing, {:.0}%, {counts} are ready",
            100.0 * split.prepared_fraction
        ),
        SplitState::Starting => format!("decided, {counts} have started"),
        SplitState::Finishing => format!("the new shards serve, {counts} are saved"),
        SplitState::Cancelled => "cancelled".into(),
    };
    match &split.waits_for {
        Some(subject) => format!("{state}; waiting for {}", escape_text(subject)),
        None => state,
    }
}
