//! Loopback port reservations that hold across processes and across restarts of a node.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result};

/// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
const PORT_RANGE: Range<u16> = 12_000..32_000;
const MAX_ATTEMPT_COUNT: usize = 1_000;

/// Excludes other harnesses from a TCP port by holding the UDP port with the same number.
pub struct PortReservation {
    pub address: SocketAddr,
    _lock: UdpSocket,
}

impl PortReservation {
    pub fn reserve_port(port: u16) -> Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let lock = UdpSocket::bind(address)
            .and_then(|lock| TcpListener::bind(address).map(|_| lock))
            .with_context(|| format!("address {address} is not available"))?;
        Ok(Self {
            address,
            _lock: lock,
        })
    }

    pub fn reserve_free_port() -> Result<Self> {
        (0..MAX_ATTEMPT_COUNT)
            .find_map(|_| Self::reserve_port(rand::random_range(PORT_RANGE)).ok())
            .with_context(|| {
                format!("no free port in {PORT_RANGE:?} after {MAX_ATTEMPT_COUNT} attempts")
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_reserved_and_listening_ports() {
        let reservation = PortReservation::reserve_free_port().unwrap();
        assert!(PortReservation::reserve_port(reservation.address.port()).is_err());
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        assert!(PortReservation::reserve_port(listener.local_addr().unwrap().port()).is_err());
    }
}
