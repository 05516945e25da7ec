//! `liveshard export-orphan`: writes a replica from `orphaned/` as a shard snapshot.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use liveshard_model::{ReplicaId, ShardId};
use liveshard_node::export_orphan;
use liveshard_runtime::Runtime;
use tempfile::NamedTempFile;
use walkdir::WalkDir;

/// The name of the replica's copy in the temporary directory.
const REPLICA_DIRECTORY: &str = "replica";
const RELATED_PATHS: [&str; 4] = ["origins", "wal", "wal-salvage", "wal-summary"];

#[derive(clap::Args)]
pub struct ExportOptions {
    /// The replica: orphaned/<id>, or orphaned/outdated-<version>/<peer id>/replicas/<id>
    directory: PathBuf,
    /// The snapshot file to create. Its file system needs space for two copies of the replica and its WAL
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The replica's shard, if it last ran below cluster version 4
    #[arg(long, requires = "shard_number")]
    shard_id: Option<u32>,
    /// The number of shards of its collection, if it last ran below cluster version 4
    #[arg(long, requires = "shard_id")]
    shard_number: Option<u32>,
}

pub fn run_export(options: ExportOptions) -> Result<()> {
    let executor = tokio::runtime::Runtime::new()?;
    (executor.block_on(write_snapshot(&options)))
        .with_context(|| format!("cannot export {}", options.directory.display()))
}

async fn write_snapshot(options: &ExportOptions) -> Result<()> {
    let (directory, output) = (
        options.directory.canonicalize()?,
        std::path::absolute(&options.output)?,
    );
    let replica_id = (directory.file_name())
        .and_then(|name| name.to_str()?.parse().ok())
        .filter(|_| directory.join("manifest").exists())
        .context("expected a directory that is named after a replica id and contains `manifest`")?;
    ensure!(
        !output.exists(),
        "--output {} already exists",
        output.display()
    );
    let output_directory = output.parent().expect("the root directory exists");
    let temporary_directory = tempfile::tempdir_in(output_directory)?;
    copy_orphan(&directory, temporary_directory.path())?;

    let runtime = Runtime::from_host(temporary_directory.path())?;
    let layout = options.shard_id.map(ShardId).zip(options.shard_number);
    let copy = Path::new(REPLICA_DIRECTORY);
    let mut export = export_orphan(&runtime, copy, ReplicaId(replica_id), layout).await?;
    let mut file = NamedTempFile::new_in(output_directory)?;
    while let Some(bytes) = export.archive.try_next().await? {
        file.write_all(&bytes)?;
    }
    file.as_file().sync_all()?;
    file.persist_noclobber(&output)?;
    fs::File::open(output_directory)?.sync_all()?;

    if let Some(damage) = &export.wal_damage {
        writeln!(
            std::io::stderr(),
            "Warning: the snapshot may lack logged writes, because the WAL is corrupt: {damage}"
        )?;
    }
    let collection = (export.collection_name).map(|name| format!(" of collection `{name}`"));
    Ok(writeln!(
        std::io::stdout(),
        "Exported shard {} of {}{}: {} points, after {} logged commands.",
        export.shard_id,
        export.shard_count,
        collection.unwrap_or_default(),
        export.point_count,
        export.replayed_command_count
    )?)
}

/// Opening a replica or a WAL modifies it, and the orphan may be the only copy.
fn copy_orphan(directory: &Path, target: &Path) -> Result<()> {
    copy_tree(directory, &target.join(REPLICA_DIRECTORY))?;
    let root = (directory.parent())
        .filter(|parent| parent.ends_with("replicas"))
        .and_then(Path::parent)
        .unwrap_or(directory);
    for name in RELATED_PATHS {
        if root.join(name).try_exists()? {
            copy_tree(&root.join(name), &target.join(name))?;
        }
    }
    Ok(())
}

fn copy_tree(source: &Path, target: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let (entry, mut path) = (entry?, target.to_owned());
        path.extend(entry.path().strip_prefix(source)?);
        let result = match entry.file_type().is_dir() {
            true => fs::create_dir(path),
            false => fs::copy(entry.path(), path).map(drop),
        };
        result.with_context(|| format!("cannot copy {}", entry.path().display()))?;
    }
    Ok(())
}
