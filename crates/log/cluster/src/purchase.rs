//! The machines that a layout needs in three zones, for before there is a hosts file.
//!
//! `docs/sizing.md` gives the source of each figure.

use gridlog_protocol::Role;

use crate::sizing::WRITE_SHARE;
use crate::zones::LEAST_ZONES;
use crate::{Layout, LayoutError};

const GIB: f64 = (1u64 << 30) as f64;
const FILE_MEMORY_BYTES: f64 = 75.0;
/// A replica's state may take this share of its machine's memory before `health` warns of it.
const STATE_SHARE: f64 = 0.7 * 0.85;
const WRITE_LOG_BYTES: f64 = 160.0;
/// The log should have room for this long without trimming, which is more than a rebuild takes.
const UNTRIMMED_SECONDS: f64 = 900.0;
const LEAST_MEMORY_GIB: u64 = 16;
const LEAST_DISK_GIB: u64 = 8;
const CALLS_PER_GATEWAY: u64 = 100_000;

/// Like machines, each of which runs one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lot {
    pub role: &'static str,
    pub count: usize,
    pub cores: u64,
    pub memory_gib: u64,
    /// Of local SSD, beyond what the operating system needs.
    pub disk_gib: u64,
}

impl Lot {
    /// The gateways of which any two zones can take that many calls. They are not members of the cluster.
    pub fn of_gateways(calls_per_second: u64) -> Lot {
        let (enough, zones) =
            (calls_per_second.div_ceil(CALLS_PER_GATEWAY), u64::from(LEAST_ZONES));
        let count = (enough.max(1).div_ceil(zones - 1) * zones) as usize;
        Lot { role: "gateway", count, cores: 2, memory_gib: 4, disk_gib: 0 }
    }
}

impl Layout {
    /// The machines of this layout, with disks and memory for that rate and those files.
    pub fn purchase(
        &self,
        operations_per_second: u64,
        files: u64,
    ) -> Result<Vec<Lot>, LayoutError> {
        let first = self.with_zone_defaults().membership()?;
        let count = |role| first.servers_with_role(role).count();
        let stateless = |role, count, cores| Lot { role, count, cores, memory_gib: 4, disk_gib: 0 };
        let disk_gib = |bytes: f64| LEAST_DISK_GIB.max((bytes / GIB).ceil() as u64);

        let writes = operations_per_second as f64 * WRITE_SHARE / first.grid.columns.len() as f64;
        let acceptors = Lot {
            memory_gib: LEAST_MEMORY_GIB,
            // The log may take only a third of the free disk.
            disk_gib: disk_gib(3.0 * writes * WRITE_LOG_BYTES * UNTRIMMED_SECONDS),
            ..stateless("acceptor", count(Role::Acceptor), 4)
        };
        let state_bytes = files as f64 * FILE_MEMORY_BYTES / first.shards().len() as f64;
        let memory_gib = ((state_bytes / STATE_SHARE / GIB).ceil() as u64).next_power_of_two();
        let replicas = Lot {
            memory_gib: memory_gib.max(LEAST_MEMORY_GIB),
            disk_gib: disk_gib(2.0 * state_bytes),
            ..stateless("replica", count(Role::Replica), 8)
        };
        // A spare may come to run an acceptor and a replica at once.
        let spares = Lot {
            role: "spare",
            count: usize::from(LEAST_ZONES) * usize::from(self.spares.unwrap_or(1)),
            cores: acceptors.cores + replicas.cores,
            memory_gib: replicas.memory_gib,
            disk_gib: acceptors.disk_gib + replicas.disk_gib,
        };
        let unbatchers =
            first.with_role(Role::Unbatcher).filter(|&it| !first.has_role(it, Role::Batcher));
        let lots = [
            stateless("batcher", count(Role::Batcher), 3),
            stateless("unbatcher", unbatchers.count(), 3),
            stateless("leader", count(Role::Leader), 1),
            stateless("proxy", count(Role::Proxy), 4),
            acceptors,
            replicas,
            spares,
        ];
        Ok(lots.into_iter().filter(|lot| lot.count > 0).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Loss, Tolerance, hosts};

    #[test]
    fn a_cluster_on_the_machines_that_were_bought_has_one_for_each_node_and_survives_a_zone() {
        for (rate, files) in [(0, 0), (200_000, 50_000_000), (3_900_000, 2_000_000_000)] {
            let mut layout = Layout { spares: Some(1), ..Layout::default() };
            layout.size_for_zones(rate, files);
            let lines = layout.purchase(rate, files).unwrap().into_iter().flat_map(|lot| {
                let (name, role) = (lot.role, lot.role.trim_start_matches("spare"));
                (0..lot.count).map(move |index| format!("{name}{index} z{} {role}\n", index % 3))
            });
            let hosts = hosts::parse(&String::from_iter(lines)).unwrap();
            let first = layout.config_on(&hosts, 7400).unwrap().first;
            assert_eq!(first.nodes.len(), hosts.len() + 3);
            assert_eq!(first.fault_sets().of_kind(crate::Domain::Host).count(), hosts.len());
            assert_eq!(Tolerance::of(&first).zone.unwrap().0, Loss::Nothing);

            let mut enough = Layout::default();
            enough.size_for(rate, files);
            let left =
                |role| first.with_role(role).filter(|it| first.nodes[it].zone != "z0").count();
            assert!(Some(left(Role::Batcher) as u16) >= enough.batchers);
            assert!(Some(left(Role::Proxy) as u16) >= enough.proxies);
        }
    }
}
