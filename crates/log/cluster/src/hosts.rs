//! Spreading a layout over real machines.

use std::collections::{BTreeMap, BTreeSet};

use gridlog_protocol::{Member, Membership, NodeId, Role, ShardId};
use strum::VariantArray;

use crate::LayoutError;
use crate::spelling::check_host;
pub use crate::spelling::{
    check_new_address, check_spellings, check_zone, host_key, is_placeholder, names_loopback,
    zone_key,
};

/// Words that head a column of hosts, and that nobody calls a machine.
const HOST_HEADINGS: [&str; 10] = [
    "address",
    "fqdn",
    "hostname",
    "hostnames",
    "hosts",
    "ip",
    "machines",
    "name",
    "nodes",
    "servers",
];
/// Words that may head that column, or name a machine.
const VAGUE_HEADINGS: [&str; 4] = ["host", "machine", "node", "server"];
const ZONE_HEADINGS: [&str; 7] = ["az", "datacenter", "rack", "region", "role", "roles", "zone"];

/// One line of a hosts file: `HOST [ZONE] [ROLE,ROLE...]`. A zone cannot have a role's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub zone: String,
    /// The roles that it is kept for. With none, it takes any but a sidecar.
    pub roles: BTreeSet<Role>,
}

/// Reads a hosts file, in which `#` begins a comment.
pub fn parse(text: &str) -> Result<Vec<Host>, String> {
    let (mut hosts, mut first_unzoned) = (Vec::<Host>::new(), None);
    for (number, line) in gridlog_text::numbered_lines(text) {
        let line = line.split('#').next().unwrap_or_default();
        let at_line = |fault| format!("line {number}: {fault}");
        let Some(host) = parse_line(line).map_err(at_line)? else { continue };
        host.check_after(&hosts).map_err(at_line)?;
        if host.is_server() && host.zone.is_empty() {
            first_unzoned.get_or_insert((number, host.name.clone()));
        }
        hosts.push(host);
    }
    if let Some((number, name)) = first_unzoned
        && hosts.iter().any(|host| host.is_server() && !host.zone.is_empty())
    {
        return Err(format!(
            "line {number}: {name} has no zone, though other hosts do; give every host its zone, or none"
        ));
    }
    if hosts.is_empty() {
        return Err("it names no hosts; write one `HOST [ZONE] [ROLE,...]` a line".into());
    }
    Ok(hosts)
}

fn parse_line(line: &str) -> Result<Option<Host>, String> {
    let mut words = line.split_whitespace().peekable();
    let Some(name) = words.next() else { return Ok(None) };
    if name.contains(':') && !name.ends_with(']') {
        return Err(format!("{name} must have no port (see --base-port); put IPv6 in [brackets]"));
    }
    check_host(name).map_err(|fault| {
        format!("{fault}. A line is `HOST [ZONE] [ROLE,ROLE...]`, with spaces between them")
    })?;
    if ["0.0.0.0", "::"].contains(&&*host_key(name)) {
        return Err(format!(
            "{name} is no machine's address; give one at which others can call it"
        ));
    }
    let is_zone = |word: &&str| !word.contains(',') && parse_role(word).is_err();
    let zone = words.next_if(is_zone).unwrap_or_default();
    check_zone(zone)?;
    if let Some(role) =
        Role::VARIANTS.iter().chain(&[Role::Sidecar]).find(|&&role| resembles(zone, role))
    {
        return Err(format!(
            "{zone:?} looks like the role `{role}`; write that, or give the zone another name"
        ));
    }
    let roles = words.flat_map(|list| list.split_terminator(','));
    let roles = roles.map(parse_role).collect::<Result<_, _>>()?;
    Ok(Some(Host { name: name.into(), zone: zone.into(), roles }))
}

/// Whether `zone` is `role` in another case, in the plural, or with one slip of the hand.
fn resembles(zone: &str, role: Role) -> bool {
    let zone = zone.to_lowercase();
    let singular = zone.strip_suffix("ies").map_or_else(|| zone.clone(), |stem| format!("{stem}y"));
    let is_numbered = zone.ends_with(|it: char| it.is_ascii_digit());
    !is_numbered && strsim::osa_distance(&singular, &role.to_string()) <= 1
}

impl Host {
    /// Whether it is not just a frontend's host.
    pub(crate) fn is_server(&self) -> bool {
        self.roles != [Role::Sidecar].into()
    }

    /// Refuses what would make one machine or one zone count as two, or a heading as a machine.
    fn check_after(&self, earlier: &[Host]) -> Result<(), String> {
        let Host { name, zone, .. } = self;
        if earlier.is_empty() && self.is_heading() {
            return Err(format!(
                "{name:?} looks like a heading; remove the line, or begin it with #"
            ));
        }
        let (own_host, own_zone) = (host_key(name), zone_key(zone));
        for other in earlier {
            if other.zone != *zone && zone_key(&other.zone) == own_zone {
                let other = &other.zone;
                return Err(format!("zone {zone} is spelled {other} above; spell it one way"));
            }
            if host_key(&other.name) == own_host {
                return Err(format!("{name} is listed twice; keep one"));
            }
        }
        Ok(())
    }

    fn is_heading(&self) -> bool {
        let is_in = |words: &[&str], word: &str| words.contains(&&*word.to_lowercase());
        let is_emphasized = self.name.starts_with(char::is_uppercase);
        is_in(&HOST_HEADINGS, &self.name)
            || is_in(&VAGUE_HEADINGS, &self.name)
                && (is_emphasized || is_in(&ZONE_HEADINGS, &self.zone))
    }
}

pub fn parse_role(word: &str) -> Result<Role, String> {
    word.parse().map_err(|_| {
        format!(
            "{word:?} is not a role; use batcher, leader, proxy, acceptor, replica, unbatcher or \
             sidecar"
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

/// This asks only for a port, so that every file which an earlier release took still opens.
/// [`check_new_address`] is for what a person gives now.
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

/// Where a node at `address` serves HTTP, unless it is told otherwise.
pub fn next_port(address: &str) -> Option<String> {
    let (host, port) = split_address(address)?;
    Some(format!("{host}:{}", port.checked_add(1)?))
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
        let role = member.roles.get(&Role::Sidecar).or(member.roles.first());
        let group = stateful.unwrap_or(Group::Stateless(role.copied()));
        groups.entry(group).or_default().push(id);
    }
    let is_second = second_of_two(hosts);
    let site = |host| Site { host, is_second_of_two: is_second(host), nodes: 0, peers: 0 };
    let mut sites = Vec::from_iter(hosts.iter().map(site));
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

/// Tells whether a host is in the second of just two zones, or is the second of just two hosts.
///
/// One of two places must hold most of each column and shard. If that is always the first, the
/// cluster serves and trims its log without the second.
fn second_of_two(hosts: &[Host]) -> impl Fn(&Host) -> bool {
    let takes_data = |host: &&Host| {
        host.roles.is_empty() || !host.roles.is_disjoint(&[Role::Acceptor, Role::Replica].into())
    };
    let hosts = Vec::from_iter(hosts.iter().filter(takes_data));
    let zones = BTreeSet::from_iter(hosts.iter().map(|host| &host.zone)).len();
    move |host| match zones {
        2 => host.zone != hosts[0].zone,
        _ => hosts.len() == 2 && host != hosts[0],
    }
}

struct Site<'a> {
    host: &'a Host,
    is_second_of_two: bool,
    nodes: u16,
    /// How many of its nodes are of the group being placed.
    peers: usize,
}

impl Site<'_> {
    fn takes(&self, member: &Member) -> bool {
        if member.roles.contains(&Role::Sidecar) {
            return self.host.roles.contains(&Role::Sidecar);
        }
        self.host.roles.is_empty() || !self.host.roles.is_disjoint(&member.roles)
    }

    fn cost(&self, group: Group, peers_in_zone: usize) -> impl Ord + use<> {
        // Quorums need an even spread over zones. Other roles need only be present in each.
        let crowding = match group {
            Group::Stateless(_) => (peers_in_zone.min(1), false),
            Group::Column(_) | Group::Shard(_) => (peers_in_zone, self.is_second_of_two),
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
