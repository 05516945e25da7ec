//! Lets a removed node learn of its removal although its release no longer has a protocol version in
//! common with the cluster. Several such nodes could otherwise continue as a second cluster.

use std::time::Duration;

use liveshard_model::ClusterVersion;
use tokio::time::Instant;

use crate::{
    handshake::{HandshakeFrame, Hello},
    transport::Shared,
};

/// Exceeds the longest interval between two connection attempts of a peer.
const CONTACT_LIFETIME: Duration = Duration::from_secs(15);

/// Returns the version in which to accept the otherwise refused `frame`. A `Hello::Join` does not
/// name its sender, so it is accepted only while a removed node tries to connect. At other times, a
/// new node of that release learns of the mismatch.
pub(crate) fn accept_outdated_hello(
    shared: &Shared,
    frame: &HandshakeFrame,
) -> Option<ClusterVersion> {
    let version = ClusterVersion(*frame.versions.end());
    if version >= shared.runtime.get_cluster_version() {
        return None;
    }
    match postcard::from_bytes(&frame.body).ok()? {
        Hello::Member { from, to, .. }
            if shared.identity.get()?.cluster_id == to.cluster_id
                && shared.is_node_removed(from) =>
        {
            *shared.outdated_contact_time.lock() = Some(Instant::now());
            None
        }
        Hello::Join => {
            let contact_time = (*shared.outdated_contact_time.lock())?;
            (contact_time.elapsed() < CONTACT_LIFETIME).then_some(version)
        }
        _ => None,
    }
}
