//! Keeps the `OriginFiles` of a running replica current.

use std::{convert::Infallible, io, path::Path};

use liveshard_cluster::OriginFiles;
use liveshard_model::ClusterVersion;
use liveshard_replica::{ShardReplica, to_member};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Replica, ReplicaOrigin};

use crate::context::Context;

pub(crate) struct OriginRecorder<'a> {
    context: &'a Context,
    replica: &'a ShardReplica,
    member: Replica,
    files: OriginFiles,
    /// The durable content of `files`, if it is known.
    stored_origin: Option<ReplicaOrigin>,
    is_stored_as_only_voter: Option<bool>,
}

impl<'a> OriginRecorder<'a> {
    pub fn new(context: &'a Context, replica: &'a ShardReplica, member: Replica) -> Self {
        Self {
            files: OriginFiles::new(&context.runtime, Path::new(""), member.replica_id),
            context,
            replica,
            member,
            stored_origin: None,
            is_stored_as_only_voter: None,
        }
    }

    pub async fn follow_changes(&mut self) -> Infallible {
        let mut maps = self.context.cluster.subscribe_map();
        let mut statuses = self.replica.get_group().subscribe_status();
        loop {
            self.update_with_retries(|_| true).await;
            tokio::select! {
                biased;
                _ = maps.changed() => {}
                _ = statuses.changed() => {}
            }
        }
    }

    /// Gives up on a full disk, on which a replica must still open and must still be deleted.
    pub async fn record_current_state(&mut self) {
        self.update_with_retries(|error| error.kind() != io::ErrorKind::StorageFull)
            .await;
    }

    async fn update_with_retries(&mut self, is_retried: fn(&io::Error) -> bool) {
        let mut backoff = Backoff::for_background();
        while let Err(error) = self.update_files().await
            && is_retried(&error)
        {
            tracing::warn!(%error, "cannot record the origin of the replica");
            backoff.wait_for_retry().await;
        }
    }

    async fn update_files(&mut self) -> io::Result<()> {
        let configuration = self
            .replica
            .get_group()
            .get_status()
            .effective_configuration;
        // A sealed replica has no write, and the children of a retired parent have all of its writes.
        let is_split = self.replica.get_cutover().is_some()
            && (self
                .context
                .cluster
                .load_map()
                .get_shard(self.replica.get_key()))
            .is_none();
        let is_only_voter = configuration.list_voters().eq([to_member(self.member)])
            && self.replica.get_seal().is_none()
            && !is_split;
        if self.is_stored_as_only_voter.take() != Some(is_only_voter) {
            self.files.set_only_voter(is_only_voter).await?;
            if self.context.cluster.load_map().cluster_version < ClusterVersion::V4 {
                self.files.mark_as_tracked().await?;
            }
        }
        self.is_stored_as_only_voter = Some(is_only_voter);

        let origin = Some(self.context.cluster.load_map())
            .filter(|map| map.cluster_version >= ClusterVersion::V4)
            .and_then(|map| map.describe_origin(self.replica.get_key(), self.member));
        let Some(origin) = origin else {
            return Ok(());
        };
        let stored_origin = match self.stored_origin.take() {
            None => self.files.read_origin().await,
            stored_origin => stored_origin,
        };
        let is_current = stored_origin.is_some_and(|mut stored_origin| {
            stored_origin.map_version = origin.map_version;
            stored_origin == origin
        });
        if !is_current {
            self.files.write_origin(&origin).await?;
        }
        self.stored_origin = Some(origin);
        Ok(())
    }
}
