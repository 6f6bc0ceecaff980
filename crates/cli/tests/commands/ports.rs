//! Clusters on ports that the user chose.

use std::path::Path;

use gridlog_cluster::{FIRST_EPHEMERAL_PORT, Layout, LocalCluster, LocalError, Ports};
use rustix::process::Signal;

use crate::harness::{Shell, eventually};

const GRIDLOG: &str = env!("CARGO_BIN_EXE_gridlog");
/// Launchers claim ports in blocks of this many.
const BLOCK_PORTS: u16 = 32;
/// Three nodes take two ports each.
const CLUSTER_PORTS: u16 = 6;

/// The port at which two blocks meet, and the claims that keep other tests out of both.
fn boundary_between_blocks() -> (u16, [Ports; 2]) {
    let claim_both =
        |at| Some((at, [Ports::idle_block(at - BLOCK_PORTS)?, Ports::idle_block(at)?]));
    let boundaries = (BLOCK_PORTS..FIRST_EPHEMERAL_PORT).step_by(BLOCK_PORTS.into());
    boundaries.cycle().find_map(claim_both).unwrap()
}

#[test]
fn two_clusters_side_by_side_resume_wherever_their_ports_fall_in_a_block() {
    let (boundary, _claims) = boundary_between_blocks();
    let layout = Layout { plain: true, lanes: Some(1), ..Layout::default() };
    let shell = Shell::new();
    let launch = |dir: &Path, base| {
        let mut cluster = LocalCluster::open(GRIDLOG, dir, &layout, Some(base))?;
        cluster.start_all()?;
        // The launcher itself may be what listens at an address, so ask who is there.
        let status = || shell.run(&format!("status --config {}", cluster.config_path().display()));
        eventually("every node answers", || status().contains("3 of 3 nodes up"));
        Ok::<_, LocalError>(cluster)
    };
    for base in boundary - 2 * CLUSTER_PORTS..=boundary + 1 {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (lower, upper) = ((dirs[0].path(), base), (dirs[1].path(), base + CLUSTER_PORTS));
        for (round, order) in [[lower, upper], [upper, lower]].into_iter().enumerate() {
            let _running = order.map(|(dir, base)| {
                launch(dir, base).unwrap_or_else(|why| panic!("base {base}, round {round}: {why}"))
            });
        }
    }
}

#[test]
fn up_resumes_a_cluster_that_was_made_or_restored_with_a_base_port() {
    let (boundary, _claims) = boundary_between_blocks();
    let mut shell = Shell::with_cluster(&format!("--plain --base-port {}", boundary - 2));
    shell.run("mkdir /kept");
    shell.end_up(Signal::TERM);
    resume(&mut shell, "gridlog-data");
    shell.run("backup --to copy");
    shell.end_up(Signal::TERM);

    shell.run(&format!(
        "restore --from copy --dir new --plain --base-port {boundary} --generation 1"
    ));
    resume(&mut shell, "new");
}

/// Does not wait for `ready`, which a cluster that is short of an acceptor would never print.
fn resume(shell: &mut Shell, dir: &str) {
    shell.up_unheard(&format!("--dir {dir}"));
    let mut list = shell.command(&format!("ls --config {dir}/cluster.toml"));
    eventually("it serves its files", || list.output().unwrap().stdout == b"kept/\n");
}

#[test]
fn nodes_that_are_added_take_the_next_free_ports_from_the_base_port_up() {
    let (boundary, _claims) = boundary_between_blocks();
    let base = boundary - BLOCK_PORTS;
    let shell = Shell::with_cluster(&format!("--lanes 1 --replicas 2 --base-port {base}"));
    shell.run("shard add --replicas 2");
    shell.run("member add proxy");
    let port = |node: &serde_json::Value| -> u16 {
        node["address"].as_str().unwrap().rsplit(':').next().unwrap().parse().unwrap()
    };
    let mut ports: Vec<_> = shell.nodes().iter().map(port).collect();
    ports.sort_unstable();
    assert_eq!(ports, (base..).step_by(2).take(ports.len()).collect::<Vec<_>>());
}
