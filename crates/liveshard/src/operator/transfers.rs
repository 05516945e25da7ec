//! `liveshard transfers` and `liveshard rebalance`, and the progress of transfers.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use liveshard_cli_support::{
    progress::{Progress, Unit},
    terminal::format_bytes,
};
use liveshard_model::{ClusterOperation, ClusterOverview, TransferId, TransferProgress};

use super::{
    Session,
    tables::{format_plan, format_problems, format_transfers},
};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The most transfers, and the most placement problems, below a progress bar.
const MAX_DETAIL_ROW_COUNT: usize = 12;

#[derive(clap::Args)]
pub struct TransfersArguments {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show progress until no transfer is running or waiting
    Watch,
    /// Limit the transfer disk traffic of every node, running transfers included
    Throttle {
        /// Bytes per second, such as 50MiB, or "off" to restore each node's --max-transfer-rate
        #[arg(value_parser = parse_throttle)]
        rate: Throttle,
    },
    /// Cancel queued or running transfers
    Cancel {
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        transfer_ids: Vec<u64>,
        /// Cancel every queued and running transfer
        #[arg(long)]
        all: bool,
    },
}

#[derive(Clone)]
struct Throttle(Option<NonZeroU64>);

fn parse_throttle(text: &str) -> Result<Throttle, &'static str> {
    let size = text.trim_end_matches("/s").parse::<ByteSize>();
    match size.ok().and_then(|size| NonZeroU64::new(size.as_u64())) {
        None if text != "off" => Err("expected a positive rate such as 50MiB, or \"off\""),
        rate => Ok(Throttle(rate)),
    }
}

/// The flags of the commands that move data.
#[derive(Clone, Copy, clap::Args)]
pub struct MoveOptions {
    /// Show what would be copied, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Return once the operation has begun
    #[arg(long)]
    pub no_wait: bool,
}

impl MoveOptions {
    pub(super) fn is_waiting(self) -> bool {
        !self.dry_run && !self.no_wait
    }

    pub(super) fn get_plan_verb(self) -> &'static str {
        if self.dry_run { "Would run" } else { "Planned" }
    }
}

#[derive(clap::Args)]
pub struct RebalanceArguments {
    /// Also move the replicas that an operator has placed, and end their protection
    #[arg(long)]
    unpin: bool,
    #[command(flatten)]
    options: MoveOptions,
}

pub(super) async fn manage_transfers(
    session: &Session,
    arguments: TransfersArguments,
) -> Result<()> {
    match arguments.action {
        None => {
            let overview = session.fetch_overview().await?;
            let text = format_transfers(&overview.transfers)
                + &format_problems(&overview.placement_problems);
            session.output.print_result(&overview.transfers, text)
        }
        Some(Action::Watch) => {
            let is_idle = |overview: &ClusterOverview| {
                Ok(overview.transfers.is_empty()
                    && overview
                        .shards
                        .iter()
                        .all(|shard| shard.waiting_copy_count == 0))
            };
            let overview = watch_transfers(session, is_idle).await?;
            let problems = format_problems(&overview.placement_problems);
            ensure!(
                problems.is_empty(),
                "some transfers cannot start:{problems}"
            );
            session.output.print_result(
                &overview.transfers,
                "No transfer is running or waiting.".into(),
            )
        }
        Some(Action::Throttle {
            rate: Throttle(bytes_per_second),
        }) => {
            let confirmation = match bytes_per_second {
                Some(rate) => format!(
                    "Transfers are limited to {}/s per node.",
                    format_bytes(rate.get())
                ),
                None => "Each node applies its own --max-transfer-rate.".into(),
            };
            session
                .change_setting(
                    ClusterOperation::ThrottleTransfers { bytes_per_second },
                    confirmation,
                )
                .await
        }
        Some(Action::Cancel { transfer_ids, all }) => {
            let mut transfer_ids: BTreeSet<_> = transfer_ids.into_iter().map(TransferId).collect();
            if all {
                let transfers = session.fetch_overview().await?.transfers.into_iter();
                transfer_ids.extend(
                    transfers
                        .filter(|transfer| transfer.is_cancellable)
                        .map(|transfer| transfer.transfer_id),
                );
            }
            let plan = session
                .run_operation(&ClusterOperation::CancelTransfers { transfer_ids }, false)
                .await?;
            session
                .output
                .print_result(&plan, format_plan(&plan, "Cancelled"))
        }
    }
}

pub(super) async fn rebalance_cluster(
    session: &Session,
    arguments: RebalanceArguments,
) -> Result<()> {
    let RebalanceArguments { unpin, options } = arguments;
    let plan = session
        .run_operation(&ClusterOperation::Rebalance { unpin }, options.dry_run)
        .await?;
    session
        .output
        .print_result(&plan, format_plan(&plan, options.get_plan_verb()))?;
    if !options.is_waiting() {
        return Ok(());
    }
    let overview = watch_transfers(session, |overview| Ok(overview.transfers.is_empty())).await?;
    let failed_moves = plan.transfers.iter().filter(|transfer| {
        !overview.shards.iter().any(|shard| {
            (shard.shard_id, &shard.collection_name)
                == (transfer.shard_id, &transfer.collection_name)
                && transfer
                    .added_peer_id
                    .is_some_and(|id| shard.peer_ids.contains(&id))
        })
    });
    let failed_count = failed_moves.count();
    ensure!(
        failed_count == 0,
        "{failed_count} of {} transfers were cancelled or failed",
        plan.transfers.len()
    );
    eprintln!("The rebalance is complete.");
    Ok(())
}

/// Shows the progress of all transfers, and returns the first overview that satisfies `is_done`.
pub(super) async fn watch_transfers(
    session: &Session,
    is_done: impl Fn(&ClusterOverview) -> Result<bool>,
) -> Result<ClusterOverview> {
    let (mut progress, mut tracker) = (Progress::new(Unit::Bytes), CopyTracker::default());
    loop {
        let overview = session.fetch_overview().await?;
        if is_done(&overview)? {
            return Ok(overview);
        }
        let (copied_bytes, total_bytes) = tracker.update_totals(&overview);
        let problems = &overview.placement_problems;
        let details = format!(
            "\n{}{}",
            format_transfers(overview.transfers.iter().take(MAX_DETAIL_ROW_COUNT)),
            format_problems(&problems[..problems.len().min(MAX_DETAIL_ROW_COUNT)])
        );
        progress.show_progress(copied_bytes, total_bytes, &details);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// An overview omits the transfers that have ended, and the progress of a target that does not
/// answer, so the last known values are kept here.
#[derive(Default)]
struct CopyTracker {
    transfers: BTreeMap<TransferId, TransferProgress>,
}

impl CopyTracker {
    /// Returns the copied and the total bytes.
    fn update_totals(&mut self, overview: &ClusterOverview) -> (u64, u64) {
        let mut uncopied_bytes = 0;
        for transfer in &overview.transfers {
            let progress = self.transfers.entry(transfer.transfer_id).or_default();
            progress.total_byte_count = transfer.plan.total_bytes.max(progress.staged_byte_count);
            progress.staged_byte_count = transfer.staged_bytes.max(progress.staged_byte_count);
            uncopied_bytes += progress
                .total_byte_count
                .saturating_sub(progress.staged_byte_count);
        }
        let started_bytes: u64 = self
            .transfers
            .values()
            .map(|progress| progress.total_byte_count)
            .sum();
        let waiting_bytes: u64 = (overview.shards.iter())
            .map(|shard| shard.size_bytes * shard.waiting_copy_count as u64)
            .sum();
        (
            started_bytes - uncopied_bytes,
            started_bytes + waiting_bytes,
        )
    }
}
