//! Communication between nodes: typed calls, one-way messages and failure detection.
//!
//! A node opens one connection per peer and [`TrafficClass`], so bulk data never delays a query,
//! and neither delays a heartbeat. Responses return on the connection of their request. The
//! handshake names the cluster and both node ids, so a frame never reaches another cluster or a
//! new incarnation at the same address. While the link to a peer fails, its connections pass
//! through a third node.

mod batch_execution;
mod batch_queue;
mod call_group;
mod frame;
mod handlers;
mod handshake;
mod heartbeat;
mod heartbeat_schedule;
mod inbound;
mod lineage;
mod outbound;
mod peer;
mod process_token;
mod protocol;
mod reconnection;
mod relay;
mod removed_peers;
mod replica_lags;
mod request_memory;
mod resolver;
mod route;
mod running_calls;
mod send_queue;
mod slowness;
mod streams;
mod transport;

pub use batch_queue::FrameBudget;
pub use call_group::CallGroup;
pub use handshake::{OutdatedPeerError, parse_traffic_class};
pub use heartbeat::{DiskStall, Gauges, HEARTBEAT_INTERVAL};
pub use lineage::Lineage;
pub use peer::PeerStatus;
pub use protocol::{MAX_FRAME_BYTES, Message, Rpc, RpcError, TrafficClass};
pub use slowness::RoundTripTimes;
pub use streams::Backlog;
pub use transport::Transport;
