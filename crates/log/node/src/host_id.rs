//! Finds out which machine a node runs on, so that two names of one machine count once.

use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;

use gridlog_protocol::HostId;

/// A machine is a network namespace of one running kernel. Each loopback address counts as a machine
/// of its own, since a local cluster uses those to stand for hosts.
pub fn find(listening_at: SocketAddr) -> Option<HostId> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let namespace = fs::metadata("/proc/self/ns/net").ok()?.ino();
    let loopback = Some(listening_at.ip().to_canonical()).filter(|it| it.is_loopback());
    Some(HostId::of(&format!("{boot} {namespace} {loopback:?}")))
}

/// Whether `ip` is an address of this machine, other than a loopback one. This sends no packet.
pub fn has_address(ip: IpAddr) -> bool {
    // With `ip_nonlocal_bind`, any IPv4 address can be bound, but no route starts at a foreign one.
    let route = UdpSocket::bind((ip, 0)).and_then(|it| it.connect(it.local_addr()?));
    route.is_ok() && !ip.to_canonical().is_loopback()
}
