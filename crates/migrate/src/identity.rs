//! Checks that the target is a collection of liveshard, and not the source under another name.

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::{aliases::Aliases, collection::RemoteCollection, marker::Marker, schema::list_entries};

pub async fn check_target_server(target: &RemoteCollection) -> Result<()> {
    let client = target.get_client();
    ensure!(
        client
            .is_liveshard()
            .await
            .context("cannot identify the target server")?,
        "the target {} is not a liveshard server. --url or LIVESHARD_URL names liveshard, and --source-url names Qdrant",
        client.get_origin()
    );
    Ok(())
}

/// Both collections exist, and both servers are liveshard.
pub async fn check_distinct_collections(
    source: &RemoteCollection,
    target: &RemoteCollection,
) -> Result<()> {
    let (source_identity, target_identity) =
        tokio::try_join!(fetch_identity(source), fetch_identity(target))?;
    ensure!(
        !source_identity.may_equal(&target_identity),
        "the source and the target are both the collection {:?}: {} and {} list the same peer",
        source_identity.collection_name,
        source.get_client().get_origin(),
        target.get_client().get_origin()
    );
    Ok(())
}

struct Identity {
    /// Never an alias.
    collection_name: String,
    marker: Option<Marker>,
    /// The id and the address of each peer.
    peers: Vec<(String, Value)>,
}

impl Identity {
    /// One common peer suffices, because a node can have an older map.
    fn may_equal(&self, other: &Self) -> bool {
        (&self.collection_name, &self.marker) == (&other.collection_name, &other.marker)
            && self.peers.iter().any(|peer| other.peers.contains(peer))
    }
}

async fn fetch_identity(collection: &RemoteCollection) -> Result<Identity> {
    let (client, name) = (collection.get_client(), collection.get_name());
    let aliases = Aliases::from_cluster_of(collection).await?;
    let cluster: Value = client.fetch_resource(&["cluster"]).await?;
    Ok(Identity {
        collection_name: aliases.resolve_name(name).to_owned(),
        marker: Marker::from_info(&collection.fetch_info().await?),
        peers: list_entries(&cluster["peers"])
            .map(|(id, peer)| (id.to_owned(), peer["uri"].clone()))
            .collect(),
    })
}
