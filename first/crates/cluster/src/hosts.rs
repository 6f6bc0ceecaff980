//! Spreading a layout over real machines.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};

use crate::LayoutError;

/// One line of a hosts file: `HOST [ZONE [ROLE,ROLE...]]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub zone: String,
    /// The roles that it is kept for. With none, it takes any.
    pub roles: BTreeSet<Role>,
}

/// Reads a hosts file, in which `#` begins a comment.
pub fn parse(text: &str) -> Result<Vec<Host>, String> {
    let mut hosts: Vec<Host> = Vec::new();
    for (line, number) in text.lines().zip(1..) {
        let line = line.split('#').next().unwrap_or_default();
        let parsed = parse_line(line).map_err(|fault| format!("line {number}: {fault}"))?;
        let Some(host) = parsed else { continue };
        if hosts.iter().any(|earlier| earlier.name == host.name) {
            return Err(format!("line {number}: {} is listed twice; keep one", host.name));
        }
        hosts.push(host);
    }
    if hosts.is_empty() {
        return Err("it names no hosts; write one `HOST [ZONE [ROLE,...]]` a line".into());
    }
    Ok(hosts)
}

fn parse_line(line: &str) -> Result<Option<Host>, String> {
    let mut words = line.split_whitespace();
    let Some(name) = words.next() else { return Ok(None) };
    if name.contains(':') && !name.ends_with(']') {
        return Err(format!("{name} must have no port (see --base-port); put IPv6 in [brackets]"));
    }
    let zone = words.next().unwrap_or_default();
    let roles = words.flat_map(|list| list.split(',')).map(parse_role).collect::<Result<_, _>>()?;
    Ok(Some(Host { name: name.into(), zone: zone.into(), roles }))
}

pub fn parse_role(word: &str) -> Result<Role, String> {
    word.parse().map_err(|_| {
        format!(
            "{word:?} is not a role; use batcher, leader, proxy, acceptor, replica or unbatcher"
        )
    })
}

/// A node's name is also that of its folder and its certificate.
pub fn check_name(name: &str) -> Result<(), String> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    if (1..=63).contains(&name.len()) && name.bytes().all(allowed) && !name.starts_with('-') {
        return Ok(());
    }
    Err(format!("{name:?} cannot name a node; use up to 63 letters, digits and inner hyphens"))
}

pub fn check_address(address: &str) -> Result<(), String> {
    match split_address(address) {
        Some(_) => Ok(()),
        None => Err(format!("{address:?} is not an address; write it as HOST:PORT")),
    }
}

pub fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?)).filter(|&(host, port)| !host.is_empty() && port != 0)
}

/// Nodes that stand in for each other, and so should not fail together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Shard(ShardId),
    Column(usize),
    Stateless(Option<Role>),
}

/// Gives each member a host and two ports, so that the members of a column, of a shard or of a
/// role share as few hosts and zones as they can.
pub fn spread(
    membership: &mut Membership,
    hosts: &[Host],
    base_port: u16,
) -> Result<(), LayoutError> {
    let mut groups: BTreeMap<Group, Vec<NodeId>> = BTreeMap::new();
    for (&id, member) in &membership.nodes {
        let stateful =
            membership.grid.column_of(id).map(Group::Column).or(member.shard.map(Group::Shard));
        let group = stateful.unwrap_or(Group::Stateless(member.roles.first().copied()));
        groups.entry(group).or_default().push(id);
    }
    let mut sites: Vec<_> = hosts.iter().map(|host| Site { host, nodes: 0, peers: 0 }).collect();
    for (group, ids) in groups {
        sites.iter_mut().for_each(|site| site.peers = 0);
        let mut zones: BTreeMap<&str, usize> = BTreeMap::new();
        for id in ids {
            let member = membership.nodes.get_mut(&id).expect("the groups hold only members");
            let peers_in_zone = |site: &Site| zones.get(&*site.host.zone).copied().unwrap_or(0);
            let site = (sites.iter_mut().filter(|site| site.takes(member)))
                .min_by_key(|site| site.cost(group, peers_in_zone(site)))
                .ok_or_else(|| LayoutError::NoHost(member.name.clone()))?;
            site.house(member, base_port)?;
            *zones.entry(&site.host.zone).or_default() += 1;
        }
    }
    Ok(())
}

struct Site<'a> {
    host: &'a Host,
    nodes: u16,
    /// How many of its nodes are of the group being placed.
    peers: usize,
}

impl Site<'_> {
    fn takes(&self, member: &Member) -> bool {
        self.host.roles.is_empty() || !self.host.roles.is_disjoint(&member.roles)
    }

    fn cost(&self, group: Group, peers_in_zone: usize) -> impl Ord + use<> {
        // Quorums need an even spread over zones. Other roles need only be present in each.
        let crowding = match group {
            Group::Stateless(_) => peers_in_zone.min(1),
            Group::Column(_) | Group::Shard(_) => peers_in_zone,
        };
        (self.peers, crowding, self.nodes, self.host.roles.is_empty(), peers_in_zone)
    }

    fn house(&mut self, member: &mut Member, base_port: u16) -> Result<(), LayoutError> {
        let http = base_port.checked_add(2 * self.nodes + 1).ok_or(LayoutError::PortsExhausted)?;
        member.address = format!("{}:{}", self.host.name, http - 1);
        member.http = format!("{}:{http}", self.host.name);
        member.zone = self.host.zone.clone();
        self.nodes += 1;
        self.peers += 1;
        Ok(())
    }
}
