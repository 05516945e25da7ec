//! The first exchange on every connection.

use std::{io, time::Duration};

use liveshard_model::{ClusterId, NodeId};
use liveshard_runtime::{Connection, Runtime};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{TrafficClass, frame::encode_frame};

const PROTOCOL_VERSION: u32 = 1;
const MAX_HANDSHAKE_BYTES: u32 = 4096;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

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
}

/// The acceptance of a [`Hello`], or the reason for its refusal.
pub(crate) type HelloReply = Result<(), String>;

/// Connects and completes the handshake. A refusal has the kind `PermissionDenied`.
pub(crate) async fn open_connection(
    runtime: &Runtime,
    address: &str,
    hello: Hello,
) -> io::Result<Box<dyn Connection>> {
    timeout(HANDSHAKE_TIMEOUT, async {
        let mut connection = runtime.get_network().connect(address).await?;
        write_handshake(&mut connection, &hello).await?;
        read_handshake::<HelloReply>(&mut connection)
            .await?
            .map_err(|reason| io::Error::new(io::ErrorKind::PermissionDenied, reason))?;
        Ok(connection)
    })
    .await?
}

pub(crate) async fn write_handshake(
    connection: &mut Box<dyn Connection>,
    content: &impl Serialize,
) -> io::Result<()> {
    let frame = encode_frame(&(PROTOCOL_VERSION, content)).map_err(io::Error::other)?;
    connection.write_all(&frame).await
}

pub(crate) async fn read_handshake<T: DeserializeOwned>(
    connection: &mut Box<dyn Connection>,
) -> io::Result<T> {
    let create_error = |reason: String| io::Error::new(io::ErrorKind::InvalidData, reason);
    let byte_count = connection.read_u32().await?;
    if byte_count > MAX_HANDSHAKE_BYTES {
        return Err(create_error(
            "the other side does not use the liveshard peer protocol".into(),
        ));
    }
    let mut content = vec![0; byte_count as usize];
    connection.read_exact(&mut content).await?;
    let (version, body) = postcard::take_from_bytes::<u32>(&content).map_err(io::Error::other)?;
    if version != PROTOCOL_VERSION {
        return Err(create_error(format!(
            "expected peer protocol version {PROTOCOL_VERSION}, received {version}"
        )));
    }
    postcard::from_bytes(body).map_err(io::Error::other)
}
