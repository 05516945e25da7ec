//! The `liveshard` command line.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

mod allocator;
mod backup_store;
mod cluster_monitor;
mod demo;
mod dev;
mod directory_store;
mod export_orphan;
mod history_exchange;
mod huge_pages;
mod logging;
mod operator;
mod peer_markers;
mod private_files;
mod recover;
mod security;
mod serve;
mod settings;
mod signals;

use clap::Parser;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    /// Run one node of a cluster
    Serve(Box<serve::ServeOptions>),
    /// Run a local cluster in the foreground, for development
    Dev(dev::DevOptions),
    #[command(flatten)]
    Operator(operator::OperatorCommand),
    /// Copy a collection from a running Qdrant, or update and compare an earlier copy
    Migrate(Box<liveshard_migrate::MigrateOptions>),
    /// Continue a shard or the metadata group that has permanently lost its majority
    Recover(recover::RecoverOptions),
    /// Write a replica from orphaned/ as a shard snapshot, without a running node
    ExportOrphan(export_orphan::ExportOptions),
    /// Kill a node of a temporary local cluster under load, and measure its rebuild
    Demo,
}

fn main() -> anyhow::Result<()> {
    private_files::deny_access_to_other_users();
    liveshard_runtime::set_allocator_purge(allocator::purge_arenas);
    match settings::parse_command()? {
        Command::Serve(options) => serve::run_server(*options),
        Command::Operator(command) => operator::run_operator_command(command),
        Command::Migrate(options) => liveshard_migrate::run_migration(*options),
        Command::Recover(options) => recover::run_recovery(options),
        Command::ExportOrphan(options) => export_orphan::run_export(options),
        Command::Dev(options) => dev::run_dev_cluster(options),
        Command::Demo => demo::run_demo(),
    }
}
