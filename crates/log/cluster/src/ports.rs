//! Finding loopback ports that will stay free.
//!
//! A port that is free now may be taken before its node binds it, or while the node is down. So
//! launchers divide ports into blocks, and claim a block by binding the *UDP* port with its first
//! number. Nodes use only TCP, so a claim never stands in the way of any node of any cluster. Each
//! port that a node has is also bound, which keeps outgoing connections off it.
//!
//! A stopped cluster has no launcher to hold its claim, and may be about to resume. The kernel
//! remembers its connections for a minute (TIME_WAIT), so blocks without any are chosen first.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::ops::Range;

use gridlog_protocol::Membership;
use socket2::{Domain, Socket, Type};

use crate::hosts::split_address;

/// From here up, Linux gives ports to outgoing connections, unless it is configured otherwise.
pub const FIRST_EPHEMERAL_PORT: u16 = 32_768;
/// The blocks that [`Ports::take`] chooses from.
const BLOCKS: Range<u16> = 10_240 / BLOCK_PORTS..FIRST_EPHEMERAL_PORT / BLOCK_PORTS;
const BLOCK_PORTS: u16 = 32;

/// A claim on loopback ports, which lasts until it is dropped. It never listens on a TCP port.
#[derive(Debug, Default)]
pub struct Ports {
    claims: Vec<UdpSocket>,
    /// A TCP socket for each claimed port, bound but not listening. A node can still listen there,
    /// but the kernel no longer gives the port to outgoing connections, whatever its range for them.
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

    /// The first two ports in a row, from `base` up, that are free and that no member has.
    pub fn take_pair_from(&mut self, base: u16, of: &Membership) -> io::Result<(String, String)> {
        let used = of.nodes.values().flat_map(|member| [&member.address, &member.http]);
        let used: BTreeSet<_> = used.filter_map(|it| Some(split_address(it)?.1)).collect();
        let is_free = |port| !used.contains(&port) && probe(&loopback(port)).is_ok();
        let port = ((base..u16::MAX).find(|&port| is_free(port) && is_free(port + 1)))
            .ok_or_else(|| io::Error::other("no ports above the cluster's base port are free"))?;
        [port, port + 1].into_iter().for_each(|port| self.claim(port));
        Ok((loopback(port), loopback(port + 1)))
    }

    /// Keeps others away from a port that has already been chosen, as far as that is possible.
    /// Two clusters with chosen ports may share a block, which the first of them then claims.
    pub(crate) fn claim(&mut self, port: u16) {
        if port < FIRST_EPHEMERAL_PORT {
            self.claims.extend(claim_block(port - port % BLOCK_PORTS));
        }
        if let Ok(socket) = bind_without_listening(&loopback(port)) {
            self.reservations.insert(port, socket);
        }
    }

    fn claim_another_block(&mut self) -> io::Result<()> {
        let start = rand::random_range(BLOCKS);
        let firsts =
            (start..BLOCKS.end).chain(BLOCKS.start..start).map(|block| block * BLOCK_PORTS);
        let block = (firsts.clone().find_map(Ports::idle_block))
            .or_else(|| firsts.clone().find_map(Ports::free_block))
            .ok_or_else(|| io::Error::other("no loopback ports are free; stop another cluster"))?;
        _ = leave_a_connection(block.unused.start);
        self.claims.extend(block.claims);
        self.unused = block.unused;
        Ok(())
    }

    /// Claims the block that begins at `first`, if it is free and has not been used lately.
    pub fn idle_block(first: u16) -> Option<Ports> {
        // Looking for connections takes each port for a moment, or for longer if another thread is
        // starting a process. So the block is claimed before that, and probed again after it.
        let block = Ports::free_block(first)?;
        (!block.unused.clone().any(has_connections) && are_free(&block.unused)).then_some(block)
    }

    fn free_block(first: u16) -> Option<Ports> {
        let unused = BLOCKS.contains(&(first / BLOCK_PORTS)).then(|| first..first + BLOCK_PORTS)?;
        // A block in which something listens may be that of a cluster with no launcher.
        let claim = are_free(&unused).then(|| claim_block(first))?.ok()?;
        Some(Ports { claims: vec![claim], unused, ..Ports::default() })
    }
}

fn are_free(ports: &Range<u16>) -> bool {
    ports.clone().all(|port| probe(&loopback(port)).is_ok())
}

/// Without `SO_REUSEADDR`, even a connection that was closed in the last minute prevents a bind.
fn has_connections(port: u16) -> bool {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into();
    Socket::new(Domain::IPV4, Type::STREAM, None).and_then(|socket| socket.bind(&address)).is_err()
}

/// Connects a port to itself and hangs up. This keeps the block of a cluster that has never run,
/// such as one that has just been restored, until its launcher starts.
fn leave_a_connection(port: u16) -> io::Result<()> {
    let socket = bind_without_listening(&loopback(port))?;
    socket.connect(&socket.local_addr()?)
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
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_block_that_has_just_been_given_up_is_only_a_last_resort() {
        let address: SocketAddr = Ports::default().take().unwrap().parse().unwrap();
        assert!(Ports::idle_block(address.port() - address.port() % BLOCK_PORTS).is_none());
        TcpListener::bind(address).expect("its node can still listen there");
    }

    #[test]
    fn a_claimed_port_below_the_usual_ephemeral_ones_is_kept_for_its_node() {
        let mut ports = Ports::default();
        let address: SocketAddr = ports.take().unwrap().parse().unwrap();
        ports.claim(address.port());
        let outgoing = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        assert_eq!(outgoing.bind(&address.into()).unwrap_err().kind(), io::ErrorKind::AddrInUse);
        assert!(ports.reservations.contains_key(&address.port()));
        TcpListener::bind(address).unwrap();
    }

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
