//! Resolves the input of a restore. No URL that a caller supplies is ever fetched (F25).

use liveshard_model::{ByteStream, Error, RestoreInput, Result, ShardId, SnapshotScope};
use liveshard_shard_map::SnapshotContents;
use percent_encoding::percent_decode_str;

use crate::{
    catalog::{ARCHIVE_EXTENSION, find_snapshot},
    coordinator::SnapshotCoordinator,
};

pub(crate) enum ResolvedInput {
    /// A backup has no archive, and so no checksum.
    Stored {
        contents: SnapshotContents,
        checksum: Option<String>,
    },
    Archive(ByteStream),
}

pub(crate) async fn resolve_input(
    snapshots: &SnapshotCoordinator,
    input: RestoreInput,
) -> Result<ResolvedInput> {
    let location = match input {
        RestoreInput::Archive(archive) => return Ok(ResolvedInput::Archive(archive)),
        RestoreInput::Backup { name } => return resolve_backup(snapshots, &name).await,
        RestoreInput::Location(location) => location,
    };
    if let Ok(store) = snapshots.repository.require_store()
        && let Some(name) = store.parse_location(&location)
    {
        return match name.ends_with(ARCHIVE_EXTENSION) {
            true => store.read_archive(name).await.map(ResolvedInput::Archive),
            false => resolve_backup(snapshots, name).await,
        };
    }
    if let Some((scope, name)) = parse_download_url(&location)
        && let Ok((_, snapshot)) = find_snapshot(snapshots, scope, name).await
    {
        return Ok(ResolvedInput::Stored {
            contents: snapshot.contents,
            checksum: Some(snapshot.info.checksum),
        });
    }
    Err(Error::InvalidInput(
        "`location` must be the download URL of an existing snapshot of this cluster, or \
         `<--backup-store>/<name>`. To restore any other snapshot, upload it"
            .into(),
    ))
}

async fn resolve_backup(snapshots: &SnapshotCoordinator, name: &str) -> Result<ResolvedInput> {
    let plan = snapshots
        .repository
        .require_store()?
        .read_complete_plan(name)
        .await?;
    Ok(ResolvedInput::Stored {
        contents: plan.to_contents(),
        checksum: None,
    })
}

/// Ignores the host, which may be a load balancer. The name of a snapshot identifies its cluster.
fn parse_download_url(url: &str) -> Option<(SnapshotScope, &str)> {
    let segments: Vec<_> = url.split('/').collect();
    let [
        "http:" | "https:",
        "",
        _,
        "collections",
        collection_name,
        ref rest @ ..,
    ] = segments[..]
    else {
        return None;
    };
    let (shard_id, name) = match *rest {
        ["snapshots", name] => (None, name),
        ["shards", shard_id, "snapshots", name] => (Some(ShardId(shard_id.parse().ok()?)), name),
        _ => return None,
    };
    let collection_name = percent_decode_str(collection_name)
        .decode_utf8()
        .ok()?
        .into_owned();
    Some((
        SnapshotScope {
            collection_name,
            shard_id,
        },
        name,
    ))
}
