//! Finding loopback ports that will stay free.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Blocks lie below the ephemeral range, where no outgoing connection takes a node's port.
const BLOCKS: Range<u16> = 10_240 / BLOCK_PORTS..32_768 / BLOCK_PORTS;
const BLOCK_PORTS: u16 = 32;

/// A claim on loopback ports, which lasts until it is dropped.
///
/// A port that is free now may be taken before its node binds it, or while the node is down.
/// So ports come in blocks, and whoever listens on the first port of a block owns the rest.
#[derive(Debug, Default)]
pub struct Ports {
    claims: Vec<TcpListener>,
    unused: Range<u16>,
}

impl Ports {
    /// A loopback `HOST:PORT` on which nothing listens.
    pub fn take(&mut self) -> io::Result<String> {
        loop {
            match self.unused.find(|&port| listen(port).is_ok()) {
                Some(port) => return Ok(loopback(port)),
                None => self.claim_another_block()?,
            }
        }
    }

    /// Claims the block of a port that was chosen earlier, if it is still to be had.
    pub(crate) fn reclaim(&mut self, port: u16) {
        self.claims.extend(listen(port - port % BLOCK_PORTS));
    }

    fn claim_another_block(&mut self) -> io::Result<()> {
        let start = rand::random_range(BLOCKS);
        let mut firsts =
            (start..BLOCKS.end).chain(BLOCKS.start..start).map(|block| block * BLOCK_PORTS);
        let (first, claim) = firsts
            .find_map(|first| Some((first, listen(first).ok()?)))
            .ok_or_else(|| io::Error::other("no loopback ports are free; stop another cluster"))?;
        self.claims.push(claim);
        self.unused = first + 1..first + BLOCK_PORTS;
        Ok(())
    }
}

fn listen(port: u16) -> io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

pub fn loopback(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}
