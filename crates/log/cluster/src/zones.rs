//! The layout of a cluster on named hosts, which heals itself if they are in three zones or more.

use std::collections::BTreeMap;

use gridlog_protocol::membership::HealingDelays;
use gridlog_protocol::{Member, Membership, Role};

use crate::hosts::{self, Host};
use crate::{Config, Layout, LayoutError, Shape, edit};

/// With fewer zones, no grid serves without each of them.
pub const LEAST_ZONES: u16 = 3;
/// A second column takes the writes if an acceptor fails while the grid is shrunk.
const SHAPE: Shape = Shape { rows: 3, columns: 2 };

impl Layout {
    /// The configuration of a new cluster on `hosts`, whose ports begin at `base_port` on each.
    pub fn config_on(&self, hosts: &[Host], base_port: u16) -> Result<Config, LayoutError> {
        if let Some(servers) = self.servers {
            return self.config_on_servers(servers, hosts, base_port);
        }
        let (working, spare) = set_aside(hosts, self.spares.unwrap_or(0))?;
        let zones = by_zone(&working);
        let is_zoned = are_in_three_zones(&working) && !self.plain;
        let has_room = zones.values().all(|hosts| hosts.len() >= SHAPE.columns.into());
        let layout = if is_zoned { self.with_replicas_for(zones.len()) } else { self.clone() };
        let layout = if is_zoned && has_room { layout.with_zone_defaults() } else { layout };
        layout.config(|first| {
            hosts::spread(first, &working, base_port)?;
            add_spares(first, &spare, base_port)?;
            if is_zoned {
                first.copies = first.copies.or(copies_without_a_zone(first, zones.len()));
            }
            if (is_zoned || !spare.is_empty()) && first.grid.write_quorum > 1 {
                first.healing.delays = Some(HealingDelays::DEFAULT);
            }
            Ok(())
        })
    }

    /// Whether [`config_on`](Self::config_on) turns healing on for a cluster with these nodes.
    pub fn heals_by_default(first: &Membership) -> bool {
        let zones = first.nodes.values().map(|it| &it.zone).filter(|zone| !zone.is_empty());
        let is_zoned = std::collections::BTreeSet::from_iter(zones).len() >= LEAST_ZONES.into()
            && !first.plain;
        (is_zoned || first.nodes.values().any(|it| it.is_blank())) && first.grid.write_quorum > 1
    }

    /// Fills in the counts with which the cluster survives a zone, and then one more node.
    pub(crate) fn with_zone_defaults(&self) -> Layout {
        let one_each = |count: Option<u16>| count.or(Some(LEAST_ZONES));
        Layout {
            batchers: one_each(self.batchers),
            leaders: one_each(self.leaders),
            proxies: one_each(self.proxies),
            unbatchers: one_each(self.unbatchers),
            grid: self.grid.or(Some(SHAPE)),
            ..self.with_replicas_for(LEAST_ZONES.into())
        }
    }

    /// Fills in enough replicas for trimming to have all its copies while one of the zones is down.
    fn with_replicas_for(&self, zones: usize) -> Layout {
        let is_enough = |&count: &u16| outlasting(count.into(), zones) >= self.copies().into();
        let replicas = self.replicas.or((self.replicas()..=u16::MAX).find(is_enough));
        Layout { replicas, ..self.clone() }
    }

    /// The hosts of `gridlog up --zones` or `--servers`. Zone `z1` has 127.0.1.1, 127.0.1.2 and so on.
    /// Each sidecar has a host of its own, from 127.255.0.1.
    pub(crate) fn loopback_hosts(&self) -> Option<Vec<Host>> {
        let (zones, count) = match self.servers {
            Some(servers) => (u8::try_from(servers).unwrap_or(u8::MAX), 1),
            None => (self.zones?, SHAPE.columns.max(self.grid.unwrap_or(SHAPE).columns)),
        };
        let count = count.saturating_add(self.spares.unwrap_or(0));
        let host = |zone: u8, index: u16| Host {
            name: format!("127.{}.{zone}.{}", index / 250, index % 250 + 1),
            zone: format!("z{zone}"),
            roles: Default::default(),
        };
        let frontends_host = |index: u16| Host {
            name: format!("127.{}.0.{}", 255 - index / 250 % 250, index % 250 + 1),
            zone: format!("z{}", index % u16::from(zones) + 1),
            roles: [Role::Sidecar].into(),
        };
        let servers = (1..=zones).flat_map(|zone| (0..count).map(move |index| host(zone, index)));
        Some(servers.chain((0..self.sidecars.unwrap_or(0)).map(frontends_host)).collect())
    }
}

/// Whether every server names its zone, and there are three zones or more.
pub fn are_in_three_zones(hosts: &[Host]) -> bool {
    let zones = by_zone(hosts);
    zones.len() >= LEAST_ZONES.into() && !zones.contains_key("")
}

/// The zone that the members on `host` are in, which a node that is put there takes too. A cluster
/// on one machine has none, since its zones are only labels.
pub fn zone_of_host<'a>(membership: &'a Membership, host: &str) -> Option<&'a str> {
    let machine = membership.machine_key(host);
    let is_here = |member: &&Member| membership.machine_key(member.host()) == machine;
    let zoned = membership.nodes.values().filter(|it| !it.zone.is_empty()).find(is_here)?;
    (!membership.fault_sets().is_one_machine()).then_some(&zoned.zone)
}

fn by_zone(hosts: &[Host]) -> BTreeMap<&str, Vec<&Host>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    let servers = hosts.iter().filter(|host| host.is_server());
    servers.for_each(|host| zones.entry(&*host.zone).or_default().push(host));
    zones
}

/// Divides the hosts into working ones and spares. The spares are each zone's last that name no role.
pub(crate) fn set_aside(hosts: &[Host], count: u16) -> Result<(Vec<Host>, Vec<Host>), LayoutError> {
    let mut spare = Vec::new();
    for (zone, all) in by_zone(hosts) {
        let free = Vec::from_iter(all.iter().copied().filter(|host| host.roles.is_empty()));
        if free.len() < count.into() || all.len() <= count.into() {
            return Err(LayoutError::TooFewForSpares(zone.into(), count));
        }
        spare.extend(free.into_iter().rev().take(count.into()));
    }
    Ok(hosts.iter().cloned().partition(|host| !spare.contains(&host)))
}

/// A spare host runs an acceptor without a seat, and a blank node that may become a replica.
pub(crate) fn add_spares(
    first: &mut Membership,
    hosts: &[Host],
    base_port: u16,
) -> Result<(), LayoutError> {
    for (index, host) in hosts.iter().enumerate() {
        let kinds = [("acceptor-spare", Some(Role::Acceptor), 1), ("spare", None, 3)];
        for (stem, role, offset) in kinds {
            let http = base_port.checked_add(offset).ok_or(LayoutError::PortsExhausted)?;
            let member = Member {
                name: format!("{stem}-{index}"),
                address: format!("{}:{}", host.name, http - 1),
                http: format!("{}:{http}", host.name),
                zone: host.zone.clone(),
                roles: role.into_iter().collect(),
                shard: None,
            };
            edit::add(first, member);
        }
    }
    Ok(())
}

/// The most copies for which trimming can wait while a zone is down, if that is below the write
/// quorum, as it is only if the user has asked for few replicas. It is never one, since
/// a single bad disk would then lose data.
fn copies_without_a_zone(first: &Membership, zones: usize) -> Option<usize> {
    let replicas = first.replicas_by_shard().values().map(Vec::len).min()?;
    Some(outlasting(replicas, zones).max(2)).filter(|&it| it < first.grid.write_quorum)
}

/// How many of a shard's replicas are left without the zone that has most of them.
fn outlasting(replicas: usize, zones: usize) -> usize {
    replicas - replicas.div_ceil(zones)
}
