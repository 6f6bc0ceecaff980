//! Finding loopback ports that will stay free.
//!
//! A port that is free now may be taken before its node binds it, or while the node is down. So
//! launchers divide ports into blocks, and claim a block by binding the *UDP* port with its first
//! number. Nodes use only TCP, so a claim never stands in the way of any node of any cluster.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, ToSocketAddrs, UdpSocket};
use std::ops::Range;

use socket2::{Domain, Socket, Type};

/// From here up, Linux gives ports to outgoing connections, unless it is configured otherwise.
pub const FIRST_EPHEMERAL_PORT: u16 = 32_768;
/// The blocks that [`Ports::take`] chooses from.
const BLOCKS: Range<u16> = 10_240 / BLOCK_PORTS..FIRST_EPHEMERAL_PORT / BLOCK_PORTS;
const BLOCK_PORTS: u16 = 32;

/// A claim on loopback ports, which lasts until it is dropped. It never listens on a TCP port.
#[derive(Debug, Default)]
pub struct Ports {
    claims: Vec<UdpSocket>,
    /// A TCP socket for each claimed ephemeral port, bound but not listening. A node can still
    /// listen there, but the kernel no longer gives the port to outgoing connections.
    reservations: BTreeMap<u16, Socket>,
    unused: Range<u16>,
}

impl Ports {
    /// A loopback `HOST:PORT` on which nothing listens.
    pub fn take(&mut self) -> io::Result<String> {
        loop {
            match self.unused.find(|&port| probe(&loopback(port)).is_ok()) {
                Some(port) => return Ok(loopback(port)),
                None => self.claim_another_block()?,
            }
        }
    }

    /// Keeps others away from a port that has already been chosen, as far as that is possible.
    /// Two clusters with chosen ports may share a block, which the first of them then claims.
    pub(crate) fn claim(&mut self, port: u16) {
        if port < FIRST_EPHEMERAL_PORT {
            self.claims.extend(claim_block(port - port % BLOCK_PORTS));
        } else if let Ok(socket) = bind_without_listening(&loopback(port)) {
            self.reservations.insert(port, socket);
        }
    }

    fn claim_another_block(&mut self) -> io::Result<()> {
        let start = rand::random_range(BLOCKS);
        let firsts =
            (start..BLOCKS.end).chain(BLOCKS.start..start).map(|block| block * BLOCK_PORTS);
        // A block in which something listens may be that of a cluster with no launcher.
        let is_quiet =
            |&first: &u16| (first..first + BLOCK_PORTS).all(|port| probe(&loopback(port)).is_ok());
        let (first, claim) = firsts
            .filter(is_quiet)
            .find_map(|first| Some((first, claim_block(first).ok()?)))
            .ok_or_else(|| io::Error::other("no loopback ports are free; stop another cluster"))?;
        self.claims.push(claim);
        self.unused = first..first + BLOCK_PORTS;
        Ok(())
    }
}

/// Fails if a node could not listen at `address`.
///
/// It binds without listening. A process that another thread is starting holds a copy of every
/// socket for a moment, and a copy of a listener would keep the port taken.
pub(crate) fn probe(address: &str) -> io::Result<()> {
    bind_without_listening(address).map(drop)
}

fn bind_without_listening(address: &str) -> io::Result<Socket> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map(|()| socket)
}

fn claim_block(first_port: u16) -> io::Result<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, first_port))
}

pub fn loopback(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener};

    use super::*;

    #[test]
    fn a_claimed_ephemeral_port_is_kept_for_its_node() {
        let (node, mut ports) = (bind_without_listening(&loopback(0)).unwrap(), Ports::default());
        let address: SocketAddr = node.local_addr().unwrap().as_socket().unwrap();
        let address = SocketAddr::new(address.ip(), address.port().max(FIRST_EPHEMERAL_PORT));
        ports.claim(address.port());
        drop(node);

        let outgoing = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        assert_eq!(outgoing.bind(&address.into()).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        TcpListener::bind(address).unwrap();
    }
}
