//! The commands that inspect and change a running cluster.

mod backups;
mod nodes;
mod restore;
mod schedules;
mod split;
mod tables;
mod transfers;

use anyhow::{Result, ensure};
use liveshard_cli_support::{
    rest_client::{ClientOptions, RestClient},
    terminal::OutputOptions,
};
use liveshard_model::{ClusterOperation, ClusterOverview, TransferPlan};
use reqwest::Method;

/// Differs from that of a failed request (1) and that of invalid arguments (2).
const UNAVAILABLE_EXIT_STATUS: i32 = 3;

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Found a new cluster on a running node that has none; needed once per cluster
    Init(WithSession<NoArguments>),
    /// Show the health of a cluster; exits with status 3 if a shard or the metadata group is unavailable
    Status(WithSession<NoArguments>),
    /// List the nodes of a cluster
    Nodes(WithSession<NoArguments>),
    /// List shards with their health and replicas
    Shards(WithSession<ShardsArguments>),
    /// List, watch, throttle or cancel transfers
    Transfers(WithSession<transfers::TransfersArguments>),
    /// Move all replicas off nodes
    Drain(WithSession<nodes::DrainArguments>),
    /// Remove a node from the cluster permanently
    Remove(WithSession<nodes::RemoveArguments>),
    /// Drain all nodes of a rack whose replacement has joined
    ReplaceRack(WithSession<nodes::ReplaceRackArguments>),
    /// Spread replicas evenly over racks and nodes
    Rebalance(WithSession<transfers::RebalanceArguments>),
    /// Raise the shard count of a collection while it serves requests
    Split(WithSession<split::SplitArguments>),
    /// Defer the rebuild of nodes, so that their reboot copies no shard
    Maintenance(WithSession<nodes::MaintenanceArguments>),
    /// Create, schedule, list, verify or delete backups
    Backup(WithSession<backups::BackupArguments>),
    /// Restore a backup, or a collection as of a time, into a new or never-written collection
    Restore(WithSession<restore::RestoreArguments>),
}

#[derive(clap::Args)]
pub struct WithSession<T: clap::Args> {
    #[command(flatten)]
    arguments: T,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten, next_help_heading = "Connection")]
    client: ClientOptions,
}

impl<T: clap::Args> WithSession<T> {
    fn run_command(self, command: impl AsyncFnOnce(&Session, T) -> Result<()>) -> Result<()> {
        let output = self.output;
        self.client
            .run_command(async |client| command(&Session { client, output }, self.arguments).await)
    }
}

#[derive(clap::Args)]
pub struct NoArguments {}

#[derive(clap::Args)]
pub struct ShardsArguments {
    /// List only the shards of this collection
    collection: Option<String>,
}

pub fn run_operator_command(command: OperatorCommand) -> Result<()> {
    match command {
        OperatorCommand::Init(options) => options.run_command(init_cluster),
        OperatorCommand::Status(options) => options.run_command(show_status),
        OperatorCommand::Nodes(options) => options.run_command(list_nodes),
        OperatorCommand::Shards(options) => options.run_command(list_shards),
        OperatorCommand::Transfers(options) => options.run_command(transfers::manage_transfers),
        OperatorCommand::Drain(options) => options.run_command(nodes::manage_drain),
        OperatorCommand::Remove(options) => options.run_command(nodes::remove_node),
        OperatorCommand::ReplaceRack(options) => options.run_command(nodes::replace_rack),
        OperatorCommand::Rebalance(options) => options.run_command(transfers::rebalance_cluster),
        OperatorCommand::Split(options) => options.run_command(split::split_collection),
        OperatorCommand::Maintenance(options) => options.run_command(nodes::manage_maintenance),
        OperatorCommand::Backup(options) => options.run_command(backups::manage_backups),
        OperatorCommand::Restore(options) => options.run_command(restore::restore_backup),
    }
}

struct Session {
    client: RestClient,
    output: OutputOptions,
}

impl Session {
    async fn fetch_overview(&self) -> Result<ClusterOverview> {
        self.client.fetch_resource(&["cluster", "overview"]).await
    }

    async fn run_operation(
        &self,
        operation: &ClusterOperation,
        is_dry_run: bool,
    ) -> Result<TransferPlan> {
        let query_pairs = [("dry_run", is_dry_run.to_string())];
        let request =
            self.client
                .build_request(Method::POST, &["cluster", "operations"], &query_pairs)?;
        self.client.send_request(request.json(operation)).await
    }

    /// Runs an operation that causes no transfer.
    async fn change_setting(
        &self,
        operation: ClusterOperation,
        confirmation: String,
    ) -> Result<()> {
        self.run_operation(&operation, false).await?;
        self.output.print_result(&operation, confirmation)
    }
}

async fn init_cluster(session: &Session, _: NoArguments) -> Result<()> {
    let request = (session.client).build_request(Method::POST, &["cluster", "init"], &[])?;
    let result: bool = session.client.send_request_once_connected(request).await?;
    (session.output).print_result(&result, "Founded a new cluster.".to_owned())
}

async fn show_status(session: &Session, _: NoArguments) -> Result<()> {
    let mut overview = session.fetch_overview().await?;
    let is_available = overview.is_available();
    for remedy in overview.iter_remedies_mut().filter(|remedy| {
        remedy.command.starts_with("liveshard") && !remedy.command.starts_with("liveshard serve")
    }) {
        remedy.command += &format!(" --url {}", session.client.get_origin());
    }
    let status = tables::ClusterStatus::from_overview(overview);
    session.output.print_result(&status, status.to_string())?;
    if !is_available {
        std::process::exit(UNAVAILABLE_EXIT_STATUS);
    }
    Ok(())
}

async fn list_nodes(session: &Session, _: NoArguments) -> Result<()> {
    let overview = session.fetch_overview().await?;
    session
        .output
        .print_result(&overview.nodes, tables::format_nodes(&overview))
}

async fn list_shards(session: &Session, arguments: ShardsArguments) -> Result<()> {
    let mut overview = session.fetch_overview().await?;
    if let Some(name) = arguments.collection {
        overview
            .shards
            .retain(|shard| shard.collection_name == name);
        overview
            .placement_problems
            .retain(|problem| problem.collection_name == name);
        ensure!(
            !overview.shards.is_empty(),
            "no collection is named {name:?}"
        );
    }
    session
        .output
        .print_result(&overview.shards, tables::format_shards(&overview))
}
