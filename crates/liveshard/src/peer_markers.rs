//! Keeps the [`PeerMarkers`] of a loopback node as empty files in a directory that a reboot preserves.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use liveshard_model::{ClusterId, NodeId};
use liveshard_node::PeerMarkers;

const DIRECTORY: &str = "/var/tmp";

#[derive(Debug)]
pub struct MarkerFiles;

fn get_marker_path(cluster_id: ClusterId, node_id: NodeId) -> PathBuf {
    Path::new(DIRECTORY).join(format!("liveshard-{cluster_id}-peer-{node_id}"))
}

impl PeerMarkers for MarkerFiles {
    fn create_marker(&self, cluster_id: ClusterId, node_id: NodeId) -> io::Result<()> {
        let path = get_marker_path(cluster_id, node_id);
        // Other users can write to the directory, so no existing path is opened.
        match File::create_new(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result.and_then(|_| File::open(DIRECTORY)?.sync_all()),
        }
        .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    fn has_marker(&self, cluster_id: ClusterId, node_id: NodeId) -> bool {
        get_marker_path(cluster_id, node_id).exists()
    }
}
