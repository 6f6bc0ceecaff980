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
        let (working, spare) = set_aside(hosts, self.spares.unwrap_or(0))?;
        let zones = by_zone(&working);
        let is_zoned = are_in_three_zones(&working) && !self.plain;
        let has_room = zones.values().all(|hosts| hosts.len() >= SHAPE.columns.into());
        let layout = if is_zoned && has_room { self.with_zone_defaults() } else { self.clone() };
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

    /// Fills in the counts with which the cluster survives a zone, and then one more node.
    pub(crate) fn with_zone_defaults(&self) -> Layout {
        let one_each = |count: Option<u16>| count.or(Some(LEAST_ZONES));
        Layout {
            batchers: one_each(self.batchers),
            leaders: one_each(self.leaders),
            proxies: one_each(self.proxies),
            unbatchers: one_each(self.unbatchers),
            grid: self.grid.or(Some(SHAPE)),
            ..self.clone()
        }
    }

    /// The hosts of `gridlog up --zones`. Zone `z1` has 127.0.1.1, 127.0.1.2 and so on.
    pub(crate) fn loopback_hosts(&self, zones: u8) -> Vec<Host> {
        let count = SHAPE.columns.max(self.grid.unwrap_or(SHAPE).columns);
        let count = count.saturating_add(self.spares.unwrap_or(0));
        let host = |zone: u8, index: u16| Host {
            name: format!("127.{}.{zone}.{}", index / 250, index % 250 + 1),
            zone: format!("z{zone}"),
            roles: Default::default(),
        };
        (1..=zones).flat_map(|zone| (0..count).map(move |index| host(zone, index))).collect()
    }
}

/// Whether every server names its zone, and there are three zones or more.
pub fn are_in_three_zones(hosts: &[Host]) -> bool {
    let zones = by_zone(hosts);
    zones.len() >= LEAST_ZONES.into() && !zones.contains_key("")
}

fn by_zone(hosts: &[Host]) -> BTreeMap<&str, Vec<&Host>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    let servers = hosts.iter().filter(|host| host.roles != [Role::Sidecar].into());
    servers.for_each(|host| zones.entry(&*host.zone).or_default().push(host));
    zones
}

/// Divides the hosts into working ones and spares. The spares are each zone's last that name no role.
fn set_aside(hosts: &[Host], count: u16) -> Result<(Vec<Host>, Vec<Host>), LayoutError> {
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
fn add_spares(first: &mut Membership, hosts: &[Host], base_port: u16) -> Result<(), LayoutError> {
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
/// quorum. It is never one, since a single bad disk would then lose data.
fn copies_without_a_zone(first: &Membership, zones: usize) -> Option<usize> {
    let replicas = first.replicas_by_shard().values().map(Vec::len).min()?;
    Some((replicas - replicas.div_ceil(zones)).max(2)).filter(|&it| it < first.grid.write_quorum)
}
