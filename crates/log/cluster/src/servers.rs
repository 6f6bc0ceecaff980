//! The layout of a few large servers, each of which runs every role.

use std::net::IpAddr;

use gridlog_protocol::membership::HealingDelays;

use crate::hosts::{self, Host};
use crate::zones::{add_spares, are_in_three_zones, set_aside};
use crate::{Config, Layout, LayoutError};

/// A batcher that is also an unbatcher keeps about three lanes busy.
const CORES_PER_BATCHER: u16 = 4;
const LANES_IN_EIGHT_CORES: u16 = 5;
/// Every lane passes through every slot, so more must be asked for.
const MOST_LANES: u16 = 16;

impl Layout {
    /// The cores of each server. On one machine, the clients are given as many as one of them.
    fn server_cores(&self, servers: u16, is_one_machine: bool) -> u16 {
        let here = std::thread::available_parallelism().map_or(1, usize::from);
        let parts = if is_one_machine { usize::from(servers) + 1 } else { 1 };
        self.cores.unwrap_or((here / parts).min(1024) as u16)
    }

    /// The configuration of a new cluster on as many `hosts` as there are `servers`, and their spares.
    pub(crate) fn config_on_servers(
        &self,
        servers: u16,
        hosts: &[Host],
        base_port: u16,
    ) -> Result<Config, LayoutError> {
        let (working, spare) = set_aside(hosts, self.spares.unwrap_or(0))?;
        let found = Vec::from_iter(working.iter().filter(|host| host.is_server()));
        if found.len() != usize::from(servers) || found.iter().any(|host| !host.roles.is_empty()) {
            return Err(LayoutError::OtherServers(servers));
        }
        let is_one_machine =
            found.iter().all(|it| it.name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()));
        let cores = self.server_cores(servers, is_one_machine);
        let lanes =
            (cores * LANES_IN_EIGHT_CORES / 8 / self.shards.unwrap_or(1)).clamp(1, MOST_LANES);
        let batchers = (cores / CORES_PER_BATCHER).max(1).saturating_mul(servers);
        let layout = Layout {
            lanes: self.lanes.or(Some(lanes)),
            batchers: self.batchers.or(Some(batchers)),
            ..self.clone()
        };
        let mut config = layout.config(|first| {
            hosts::spread(first, &working, base_port)?;
            add_spares(first, &spare, base_port)?;
            if (are_in_three_zones(&working) || !spare.is_empty()) && first.grid.write_quorum > 1 {
                first.healing.delays = Some(HealingDelays::DEFAULT);
            }
            Ok::<_, LayoutError>(())
        })?;
        config.tuning.share_process = true;
        Ok(config)
    }
}
