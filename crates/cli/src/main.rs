//! The `gridlog` program: the log's command line, with the services that are built in and their
//! commands.

mod commands;
mod errors;
mod json;
mod session;
mod signals;

use std::pin::Pin;
use std::process::ExitCode;

use anyhow::Context;
use gridlog_client::routing::RouteCache;
use gridlog_log_client::Cluster;
use gridlog_node::Publish;
use gridlog_planner::Live;
use gridlog_program::{Machine, Program, common, escape, heap, logging, mover, operator, table};

const ABOUT: &str = "A replicated command log, and a file-metadata service on top of it";
const FIRST_STEPS: &str =
    "Try `gridlog demo`. To keep a cluster, run `gridlog up` and use it from another terminal.";

fn main() -> ExitCode {
    let description = clap::Command::new("gridlog").version(gridlog_program::release());
    let description = description.about(ABOUT).long_about(format!("{ABOUT}.\n\n{FIRST_STEPS}"));
    let files = Machine::of::<gridlog_metadata::Namespace>();
    let files = files
        .with_gate(gridlog_metadata::permits)
        .with_renewals(gridlog_metadata::is_renewal)
        .with_later_gate(gridlog_protocol::LogFormat::V5, gridlog_metadata::permits_in_format_5);
    Program::new(files.with_planner(plan).after_upgrade(refresh_holders))
        .with(Machine::of::<gridlog_kv::Store>())
        .with(Machine::of::<gridlog_stream::Store>().with_gate(gridlog_stream::permits))
        .described_by(description)
        .main::<commands::Command>()
}

fn plan(cluster: Cluster, publish: Publish) -> Pin<Box<dyn Future<Output = ()>>> {
    let cluster = cluster.with_routes(RouteCache::default());
    Box::pin(async { gridlog_planner::run(&Live::reporting(cluster, publish)).await })
}

fn refresh_holders(cluster: Cluster) -> Pin<Box<dyn Future<Output = anyhow::Result<()>>>> {
    Box::pin(async {
        let live = Live::new(cluster.with_routes(RouteCache::default()));
        let refreshed = gridlog_planner::refresh_holders(&live).await;
        live.close().await;
        refreshed.context("a first delete in a split volume may still need the shard of its home")
    })
}

#[cfg(test)]
mod tests {
    use gridlog_cluster::stock;
    use gridlog_protocol::MachineId;

    /// The `cluster` crate depends on no machine, so it repeats their names and versions.
    #[test]
    fn configurations_name_the_machines_as_they_name_themselves() {
        assert_eq!(stock::METADATA, MachineId::of::<gridlog_metadata::Namespace>());
        assert_eq!(stock::KV, MachineId::of::<gridlog_kv::Store>());
        assert_eq!(stock::STREAM, MachineId::of::<gridlog_stream::Store>());
    }
}
