//! Finds out which machine a node runs on, so that two names of one machine count once.

use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;

use gridlog_protocol::{HostId, LogFormat};

/// A machine is one running kernel, with all its containers. Each loopback address counts as a machine
/// of its own, since a local cluster uses those to stand for hosts.
///
/// Returns its ID from each format on. All nodes must reckon alike, or the leader would
/// take one machine for two. The entry for format 5 can go with that format.
pub fn find(listening_at: SocketAddr) -> Option<BTreeMap<LogFormat, HostId>> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let namespace = fs::metadata("/proc/self/ns/net").ok()?.ino();
    let loopback = Some(listening_at.ip().to_canonical()).filter(|it| it.is_loopback());
    Some(BTreeMap::from([
        (LogFormat::V5, HostId::of(&format!("{boot} {namespace} {loopback:?}"))),
        (LogFormat::V6, HostId::of(&format!("{boot} {loopback:?}"))),
    ]))
}

/// Whether `ip` is an address of this machine, other than a loopback one. This sends no packet.
pub fn has_address(ip: IpAddr) -> bool {
    // With `ip_nonlocal_bind`, any IPv4 address can be bound, but no route starts at a foreign one.
    let route = UdpSocket::bind((ip, 0)).and_then(|it| it.connect(it.local_addr()?));
    route.is_ok() && !ip.to_canonical().is_loopback()
}
