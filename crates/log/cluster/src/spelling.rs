//! How hosts and zones may be spelled, and when two spellings mean the same.
//!
//! A cluster's tolerance is counted in hosts and zones, so a second spelling would overstate it.
//! Only new names are checked. Those in an existing configuration or membership stay as they are.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

pub use gridlog_protocol::membership::{host_key, zone_key};
use gridlog_protocol::{Member, Membership};

use crate::hosts::{check_address, split_address};

/// Whether a host's name, with or without a port, means loopback on every machine.
pub fn names_loopback(host: &str) -> bool {
    let words = ["localhost", "localhost4", "localhost6", "ip6-localhost", "ip6-loopback"];
    host.to_lowercase().split(['.', ':']).any(|label| words.contains(&label))
}

fn in_brackets(host: &str) -> Option<&str> {
    host.strip_prefix('[')?.strip_suffix(']')
}

pub fn check_host(host: &str) -> Result<(), String> {
    let is_valid = match in_brackets(host) {
        Some(scoped) => scoped.split('%').next().is_some_and(|it| it.parse::<Ipv6Addr>().is_ok()),
        // Resolvers read `10.1` as 10.0.0.1, and `10.0.0.010` as 10.0.0.8.
        None if host.bytes().all(|it| it.is_ascii_digit() || it == b'.') => {
            host.parse::<Ipv4Addr>().is_ok()
        }
        None => host.strip_suffix('.').unwrap_or(host).split('.').all(is_label),
    };
    let fault = || format!("{host:?} is not a host name, an IPv4 address or an [IPv6] address");
    is_valid.then_some(()).ok_or_else(fault)
}

fn is_label(label: &str) -> bool {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    (1..=63).contains(&label.len()) && label.bytes().all(allowed) && !label.starts_with('-')
}

/// Checks the host's syntax as well as the port's.
pub fn check_new_address(address: &str) -> Result<(), String> {
    check_address(address)?;
    check_host(split_address(address).unwrap_or_default().0)
}

/// Whether `zone` is what a script or a spreadsheet writes for a value that is missing.
pub fn is_placeholder(zone: &str) -> bool {
    let words = "false missing na nan nil none null tbd undef undefined unknown unset";
    let letters = zone.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
    !zone.is_empty() && (letters.is_empty() || words.split(' ').any(|word| word == letters))
}

/// The empty zone is that of a node which has none.
pub fn check_zone(zone: &str) -> Result<(), String> {
    if zone.parse::<IpAddr>().is_ok() {
        return Err(format!("{zone} is an address, where a zone was expected"));
    }
    if is_placeholder(zone) {
        return Err(format!(
            "{zone:?} stands for a missing value, and would count as a zone of its own; give the \
             machine's true zone, or another name to a zone that is really called so"
        ));
    }
    let allowed = |it: char| it.is_alphanumeric() || "-_./: ".contains(it);
    let is_valid = zone.chars().all(allowed) && zone == zone.trim();
    let fault = || format!("{zone:?} cannot name a zone; use letters, digits and any of - _ . / :");
    is_valid.then_some(()).ok_or_else(fault)
}

/// Refuses a change that brings in a second spelling of a host or a zone.
pub fn check_spellings(present: &Membership, next: &Membership) -> Result<(), String> {
    let check = |kind: &str, name_of: fn(&Member) -> &str, key: fn(&str) -> String| {
        let [known, all]: [BTreeSet<_>; 2] =
            [present, next].map(|it| it.nodes.values().map(name_of).collect());
        for new in all.difference(&known) {
            if let Some(other) = all.iter().find(|&it| it != new && key(it) == key(new)) {
                return Err(format!(
                    "{kind} {new} is spelled {other} for another node; spell it one way"
                ));
            }
        }
        Ok(())
    };
    check("host", Member::host, host_key)?;
    check("zone", |member| &member.zone, zone_key)
}
