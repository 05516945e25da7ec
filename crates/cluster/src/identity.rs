//! The file that ties a data directory to one node incarnation.

use std::{io, path::Path, sync::Arc};

use liveshard_model::{ClusterId, ClusterVersion, ContentHash, Error, NodeId, Result};
use liveshard_runtime::{FileFormat, Runtime};
use liveshard_shard_map::{JoinToken, ShardMap};
use serde::{Deserialize, Serialize};

const PATH: &str = "node";
/// Startup reads this file first, so its version is that of the whole data directory. It is raised
/// before the cluster version, and to the same number. An older release then refuses to start,
/// instead of repairing files that it cannot decode.
const FORMAT: FileFormat = FileFormat {
    magic: *b"LSHDNODE",
    version: ClusterVersion::LATEST.0,
};

/// The entries of a new file system, and those of a first start that ended before it wrote `PATH`.
const INITIAL_ENTRY_NAMES: [&str; 4] = ["lock", "lost+found", "node.tmp", "quota-probe"];

/// Fails unless the data directory has a valid identity or no content. It must precede every change
/// of the directory.
pub async fn check_data_directory(runtime: &Runtime) -> Result<()> {
    match Identity::read_file(runtime).await? {
        Some(Identity::Member { .. }) => return Ok(()),
        Some(Identity::Joining(intent)) => return intent.check_member_files(runtime).await,
        None => {}
    }
    let disk = runtime.get_disk();
    for entry in disk.list_directory(Path::new("")).await? {
        let name = entry.name.as_str();
        if !INITIAL_ENTRY_NAMES.contains(&name)
            && (!entry.is_directory || !disk.list_directory(Path::new(name)).await?.is_empty())
        {
            return Err(Error::InvalidInput(format!(
                "The data directory contains `{name}`, but no identity file `{PATH}`. Restore that \
                 file from a copy of this directory, or start a new node with an empty --data-dir"
            )));
        }
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Identity {
    /// Stored before the first join request, so that a restart repeats the same join.
    Joining(JoinIntent),
    Member {
        node_id: NodeId,
        /// A map that contains the node, for use while no newer one is cached.
        initial_map: Arc<ShardMap>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct JoinIntent {
    pub join_token: JoinToken,
    pub predecessor: Option<Predecessor>,
}

impl JoinIntent {
    /// Fails if the data directory has files of a member, and no predecessor accounts for them.
    pub async fn check_member_files(&self, runtime: &Runtime) -> Result<()> {
        let disk = runtime.get_disk();
        for name in ["replicas", "wal"] {
            if self.predecessor.is_none()
                && disk.has_path(Path::new(name)).await?
                && !disk.list_directory(Path::new(name)).await?.is_empty()
            {
                return Err(Error::InvalidInput(format!(
                    "The data directory contains `{name}`, but its identity file `{PATH}` is that of a \
                     node that has never joined. Restore the file that belongs to this data"
                )));
            }
        }
        Ok(())
    }

    /// Gives each copy of the data directory its own token, and so its own node id.
    pub fn bind_to_address(self, peer_address: &str) -> Self {
        let content = [&self.join_token.0.to_le_bytes(), peer_address.as_bytes()].concat();
        let hash = ContentHash::from_content(&content);
        let prefix = hash.0.first_chunk().expect("a hash has 32 bytes");
        Self {
            join_token: JoinToken(u64::from_le_bytes(*prefix)),
            ..self
        }
    }
}

/// The incarnation that owned this data directory until it was found to be outdated (G8).
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    pub peer_addresses: Vec<String>,
}

impl Identity {
    pub async fn read_file(runtime: &Runtime) -> io::Result<Option<Self>> {
        FORMAT.read_file(runtime, Path::new(PATH)).await
    }

    pub async fn write_file(&self, runtime: &Runtime) -> io::Result<()> {
        let version = match self {
            Self::Joining(_) => runtime.get_cluster_version(),
            Self::Member { initial_map, .. } => initial_map.cluster_version,
        };
        self.write_with_version(runtime, version).await
    }

    /// Never lowers the version, because the command for a higher one may still commit.
    pub async fn raise_file_version(runtime: &Runtime, version: ClusterVersion) -> io::Result<()> {
        let (file_version, identity) = Self::read_with_version(runtime).await?;
        let version = version.max(file_version);
        identity.write_with_version(runtime, version).await
    }

    /// No command for a version above `version` may be able to commit.
    pub async fn lower_file_version(runtime: &Runtime, version: ClusterVersion) -> io::Result<()> {
        let (file_version, identity) = Self::read_with_version(runtime).await?;
        if file_version > version {
            identity.write_with_version(runtime, version).await?;
            tracing::info!(%version, "the data directory has returned to the cluster version");
        }
        Ok(())
    }

    pub async fn read_with_version(runtime: &Runtime) -> io::Result<(ClusterVersion, Self)> {
        let content = runtime.get_disk().read_file(Path::new(PATH)).await?;
        FORMAT.decode_by_version(&content, |version, body| {
            Ok((ClusterVersion(version), postcard::from_bytes::<Self>(body)?))
        })
    }

    async fn write_with_version(
        &self,
        runtime: &Runtime,
        version: ClusterVersion,
    ) -> io::Result<()> {
        let format = FORMAT.with_version(version.0);
        format.write_file(runtime, Path::new(PATH), self).await
    }

    /// Durably replaces the identity by that of a new incarnation.
    pub async fn begin_incarnation(
        runtime: &Runtime,
        predecessor: Option<Predecessor>,
    ) -> io::Result<Self> {
        let join_token = JoinToken(runtime.generate_random_u64());
        let identity = Self::Joining(JoinIntent {
            join_token,
            predecessor,
        });
        identity.write_file(runtime).await?;
        Ok(identity)
    }
}
