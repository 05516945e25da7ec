//! Finds the process at the other end of a loopback connection. All nodes have one IP address and
//! encrypt their traffic, so only the kernel can tell them apart.

use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use procfs::process::{FDTarget, Process};
use rustix::net::{AddressFamily, SocketFlags, SocketType, netlink, socket_with};
use tokio::net::TcpStream;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const REQUEST_BYTES: u32 = 72;
/// The offset of `inet_diag_msg::idiag_inode` in a response.
const INODE_OFFSET: usize = 84;

/// Uses `sock_diag(7)`. Reading `/proc/net/tcp` visits every socket of the machine, which under load
/// takes longer than a node's connection timeout.
pub fn find_remote_inode(stream: &TcpStream) -> Result<u64> {
    let address = [&Ipv4Addr::LOCALHOST.octets()[..], &[0; 12]].concat();
    let request = [
        // `nlmsghdr`, without a sequence number or port id.
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        // `inet_diag_req_v2`, for any state, interface and cookie.
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &[u8::MAX; 4],
        &stream.peer_addr()?.port().to_be_bytes(),
        &stream.local_addr()?.port().to_be_bytes(),
        &address,
        &address,
        &[0; 4],
        &[u8::MAX; 8],
    ];
    let socket = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    rustix::io::write(&socket, &request.concat())?;
    let mut response = [0; INODE_OFFSET + 4];
    rustix::io::read(&socket, &mut response)?;
    ensure!(
        response[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        "the kernel reports no remote socket for {stream:?}"
    );
    Ok(u32::from_ne_bytes(response[INODE_OFFSET..].try_into()?).into())
}

pub fn has_socket(pid: u32, inode: u64) -> bool {
    let descriptors = Process::new(pid as i32).and_then(|process| process.fd());
    (descriptors.into_iter().flatten().flatten())
        .any(|descriptor| matches!(descriptor.target, FDTarget::Socket(other) if other == inode))
}
