//! The production settings, under which a cluster is measured as an operator would run it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use gridlog_bench::workload::Workload;
use gridlog_cluster::stock;
use gridlog_metadata::api::MAX_PAGE_ENTRIES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::rig::{Plan, Rig};

/// More often than Prometheus would, so that every trigger meets some reads.
const READ_METRICS_EVERY: Duration = Duration::from_secs(1);

/// Puts the files in one volume, and asks for pages as long as the client library's.
pub fn adjust_workload(workload: &mut Workload) {
    // A workload that is about moving directories between volumes needs a second one.
    let crosses = workload.renames.directories_cross_volumes
        || workload.large_directories.as_ref().is_some_and(|large| large.across_volumes);
    workload.namespace.volumes = if crosses { 2 } else { 1 };
    workload.reads.page_entries = MAX_PAGE_ENTRIES;
}

/// Turns TLS on, and leaves the nodes' tuning and the planner as they are by default.
pub fn adjust_plan(plan: &mut Plan, workload: &Workload) {
    plan.hurried = false;
    plan.layout.tls = true;
    if !plan.layout.plain {
        // With a second shard, the planner has somewhere to spread the volume.
        plan.layout.shards.get_or_insert(2);
    }
    if workload.keys.is_some() {
        plan.layout.machine.get_or_insert(stock::KV);
        // The recorded clients speak only to the metadata service.
        plan.load.teams = 0;
    }
}

/// Reads `/metrics` from every node, again and again, until it is stopped or dropped.
pub struct MetricsReader {
    _tasks: JoinSet<()>,
    pages: Arc<AtomicU64>,
}

impl MetricsReader {
    pub fn start(rig: &Rig) -> MetricsReader {
        let (mut tasks, pages) = (JoinSet::new(), Arc::new(AtomicU64::new(0)));
        for member in rig.nodes.membership().nodes.values() {
            let (address, pages) = (member.http.clone(), pages.clone());
            let reading = async move {
                loop {
                    // A read may fail, because its node is being restarted.
                    pages.fetch_add(read_metrics(&address).await.is_ok().into(), Relaxed);
                    tokio::time::sleep(READ_METRICS_EVERY).await;
                }
            };
            tasks.spawn_on(reading, rig.runtime.handle());
        }
        MetricsReader { _tasks: tasks, pages }
    }

    /// Fails if no page was ever read, since the run then lacked one of the production settings.
    pub fn stop(self) -> Result<()> {
        ensure!(self.pages.load(Relaxed) > 0, "no node answered a request for /metrics");
        Ok(())
    }
}

async fn read_metrics(address: &str) -> Result<()> {
    let (mut socket, mut response) = (TcpStream::connect(address).await?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await?;
    socket.read_to_string(&mut response).await?;
    ensure!(response.split(' ').nth(1) == Some("200"), "the request was refused");
    Ok(())
}
