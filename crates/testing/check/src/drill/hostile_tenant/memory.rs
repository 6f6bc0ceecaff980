//! Compares each node's resident memory with the bound that the documents state for it.

use std::fs;

use anyhow::{Context, Result};
use gridlog_cluster::memory::{Hostile, most_resident_bytes};

use crate::rig::Rig;

/// The most memory that one node has had resident.
pub struct Peak {
    pub node: String,
    pub bytes: u64,
    pub bound_bytes: u64,
}

impl Peak {
    pub fn share_of_bound(&self) -> f64 {
        self.bytes as f64 / self.bound_bytes as f64
    }
}

/// The peak since the last call of the node that came closest to its bound, or went furthest over.
/// No node has had more than `connections` clients.
pub fn take_worst_peak(rig: &Rig, connections: usize) -> Result<Peak> {
    let (settings, mut peaks) = (rig.nodes.config().settings(), Vec::new());
    for member in rig.nodes.membership().nodes.values() {
        let pid = rig.nodes.pid(&member.name).context("a node is not running")?;
        let (node, bytes) = (member.name.clone(), take_peak_bytes(pid)?);
        let bound_bytes = most_resident_bytes(member, &settings, Hostile::OneTenant, connections);
        peaks.push(Peak { node, bytes, bound_bytes });
    }
    let worst = peaks.into_iter().max_by(|a, b| a.share_of_bound().total_cmp(&b.share_of_bound()));
    worst.context("the cluster has no nodes")
}

/// The kernel keeps each process's peak, so none is missed between two samples.
fn take_peak_bytes(pid: u32) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    let kib: u64 = line.context("a node has exited")?.trim_end_matches("kB").trim().parse()?;
    // Writing 5 resets the peak. Where that is not allowed, later peaks include this one.
    _ = fs::write(format!("/proc/{pid}/clear_refs"), "5");
    Ok(kib << 10)
}
