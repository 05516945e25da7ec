//! The first exchange on every connection. Its encoding is the same in all protocol versions, so
//! that any two releases either agree on a version or name their mismatch.

use std::{io, ops::RangeInclusive, time::Duration};

use liveshard_model::{ClusterId, ClusterVersion, NodeId};
use liveshard_runtime::Connection;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout},
};

use crate::{
    Lineage, TrafficClass, frame::encode_frame, process_token::ProcessToken, transport::Shared,
};

const MAX_HANDSHAKE_BYTES: u32 = 4096;
/// Follows a probe and its reply, so that they fail on a link that drops large packets. Every
/// release ignores it.
pub(crate) const PROBE_PADDING: &[u8] = &[0; 4000];
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit on the age of a cached lookup result, for a hello that does not name its receiver.
const MAX_UNVERIFIED_LOOKUP_AGE: Duration = Duration::from_secs(30);
const MISMATCH_WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Hello {
    Member {
        from: NodeId,
        to: Identity,
        class: TrafficClass,
    },
    /// The caller knows only the address, and makes one call to a join handler.
    Join,
    /// Asks the receiver to open a `Member` connection for the caller, and to forward its bytes.
    Relay {
        from: NodeId,
        to: Identity,
        class: TrafficClass,
    },
    /// Tests the link to the given node. The connection closes after the reply.
    Probe(Identity),
}

/// The acceptance of a [`Hello`], or the reason for its refusal.
pub(crate) type HelloReply = Result<(), String>;

/// Returns the class of the unencrypted connection that starts with `frame`, so that a simulated
/// network can stall one class.
pub fn parse_traffic_class(frame: &[u8]) -> Option<TrafficClass> {
    match postcard::from_bytes::<(RangeInclusive<u32>, Hello)>(frame.get(size_of::<u32>()..)?) {
        Ok((_, Hello::Member { class, .. })) => Some(class),
        _ => None,
    }
}

/// Protocol versions are cluster versions, and a peer must support that of this node's cluster.
fn get_protocol_versions(shared: &Shared) -> RangeInclusive<u32> {
    shared.runtime.get_cluster_version().0..=ClusterVersion::LATEST.0
}

/// Connects, completes the handshake, and returns the highest version that both sides support.
/// A refusal has the kind `PermissionDenied`.
pub(crate) async fn open_connection(
    shared: &Shared,
    address: &str,
    hello: Hello,
) -> io::Result<(Box<dyn Connection>, ClusterVersion)> {
    timeout(HANDSHAKE_TIMEOUT, async {
        let mut connection = connect_socket(shared, address, &hello).await?;
        // A relay has already admitted the caller for which it connects.
        let token = match hello {
            Hello::Member { from, .. } if from != shared.get_identity().node_id => None,
            _ => Some(shared.process_token),
        };
        match hello {
            Hello::Probe(_) => {
                write_handshake(shared, &mut connection, &(&hello, token, PROBE_PADDING)).await?
            }
            _ => {
                let node_id = shared.identity.get().map(|identity| identity.node_id);
                let lineage = shared.lineage.lock().to_summary(node_id);
                write_handshake(shared, &mut connection, &(&hello, token, lineage)).await?
            }
        }
        let frame = read_handshake(&mut connection).await?;
        let (reply, version, _) = decode_handshake::<HelloReply>(shared, &frame)?;
        reply.map_err(|reason| io::Error::new(io::ErrorKind::PermissionDenied, reason))?;
        // A member probes joining nodes, and those of release 0.3.0 announce version 1.
        if !matches!(hello, Hello::Join) || shared.identity.get().is_none() {
            check_minimum_version(*frame.versions.start())?;
        }
        Ok((connection, version))
    })
    .await?
    .inspect_err(|error| report_mismatch(shared, address, error))
}

async fn connect_socket(
    shared: &Shared,
    address: &str,
    hello: &Hello,
) -> io::Result<Box<dyn Connection>> {
    let max_age = match hello {
        Hello::Join => MAX_UNVERIFIED_LOOKUP_AGE,
        _ => Duration::MAX,
    };
    let (runtime, mut last_error) = (&shared.runtime, io::ErrorKind::AddrNotAvailable.into());
    for endpoint in shared
        .resolver
        .resolve_address(runtime, address, max_age)
        .await?
    {
        match runtime.get_network().connect(&endpoint).await {
            Err(error) if error.kind() != io::ErrorKind::InvalidData => last_error = error,
            result => return result,
        }
    }
    Err(last_error)
}

/// Warns if `error` is a mismatch of protocol, version or cluster secret, which only the operator
/// can fix. Peers retry continuously, so the warnings are rate-limited.
pub(crate) fn report_mismatch(shared: &Shared, peer_description: &str, error: &io::Error) {
    let mut last_time = shared.last_mismatch_warning_time.lock();
    if error.kind() == io::ErrorKind::InvalidData
        && last_time.is_none_or(|time| time.elapsed() >= MISMATCH_WARNING_INTERVAL)
    {
        *last_time = Some(Instant::now());
        tracing::warn!("the peer handshake with {peer_description} failed: {error}");
    }
}

pub(crate) async fn write_handshake(
    shared: &Shared,
    connection: &mut Box<dyn Connection>,
    content: &impl Serialize,
) -> io::Result<()> {
    write_with_versions(connection, get_protocol_versions(shared), content).await
}

pub(crate) async fn write_with_versions(
    connection: &mut Box<dyn Connection>,
    versions: RangeInclusive<u32>,
    content: &impl Serialize,
) -> io::Result<()> {
    let frame = encode_frame(&(versions, content)).map_err(io::Error::other)?;
    connection.write_all(&frame).await?;
    connection.flush().await
}

pub(crate) struct HandshakeFrame {
    pub versions: RangeInclusive<u32>,
    pub body: Vec<u8>,
}

/// Whether the hello in `frame` has a lineage that diverges from that of this node. The
/// lineage follows the token. Release 0.3.0 sends none, and ignores it.
pub(crate) fn has_diverged_lineage(shared: &Shared, frame: &HandshakeFrame) -> bool {
    postcard::from_bytes::<(Hello, Option<ProcessToken>, Lineage)>(&frame.body).is_ok_and(
        |(hello, _, lineage)| {
            // A probe has its padding there.
            !matches!(hello, Hello::Probe(_)) && lineage.diverges_from(&shared.lineage.lock())
        },
    )
}

fn create_error(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

pub(crate) async fn read_handshake(
    connection: &mut Box<dyn Connection>,
) -> io::Result<HandshakeFrame> {
    let byte_count = connection.read_u32().await?;
    if byte_count > MAX_HANDSHAKE_BYTES {
        let reason = match byte_count.to_be_bytes() {
            // The start of a TLS alert or handshake record.
            [0x15 | 0x16, 0x03, ..] => {
                "the other side has a cluster secret, but this node has none"
            }
            _ => "the other side does not use the liveshard peer protocol",
        };
        return Err(create_error(reason.into()));
    }
    let mut content = vec![0; byte_count as usize];
    connection.read_exact(&mut content).await?;
    let (versions, body): (RangeInclusive<u32>, _) =
        postcard::take_from_bytes(&content).map_err(io::Error::other)?;
    Ok(HandshakeFrame {
        versions,
        body: body.to_vec(),
    })
}

#[derive(Debug, thiserror::Error)]
#[error(
    "a node at cluster version {0} cannot run beside this release, which needs cluster version {minimum}. \
     Stop all nodes of the cluster, and then start them with this release",
    minimum = ClusterVersion::MINIMUM
)]
pub struct OutdatedPeerError(ClusterVersion);

fn check_minimum_version(peer_version: u32) -> io::Result<()> {
    if peer_version < ClusterVersion::MINIMUM.0 {
        let error = OutdatedPeerError(ClusterVersion(peer_version));
        return Err(io::Error::new(io::ErrorKind::InvalidData, error));
    }
    Ok(())
}

/// The lowest version of a member is that of its shard map. The sender of a `Hello::Join` may have no map.
pub(crate) fn decode_hello(
    shared: &Shared,
    frame: &HandshakeFrame,
) -> io::Result<(Hello, Option<ProcessToken>)> {
    let (hello, _, token) = decode_handshake(shared, frame)?;
    if !matches!(hello, Hello::Join) {
        check_minimum_version(*frame.versions.start())?;
    }
    Ok((hello, token))
}

/// A token follows a `Hello`, but not every `HelloReply`.
fn decode_handshake<T: DeserializeOwned>(
    shared: &Shared,
    HandshakeFrame { versions, body }: &HandshakeFrame,
) -> io::Result<(T, ClusterVersion, Option<ProcessToken>)> {
    check_minimum_version(*versions.end())?;
    let own_versions = get_protocol_versions(shared);
    let common_version = *versions.end().min(own_versions.end());
    if common_version < *versions.start().max(own_versions.start()) {
        return Err(create_error(format!(
            "this node supports the peer protocol versions {own_versions:?} and the other side \
             {versions:?}; upgrade a cluster by one release at a time"
        )));
    }
    let (content, suffix) = postcard::take_from_bytes(body).map_err(io::Error::other)?;
    let token = postcard::from_bytes(suffix).unwrap_or_default();
    Ok((content, ClusterVersion(common_version), token))
}
