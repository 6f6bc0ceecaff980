//! A [`Snapshot`] in Prometheus's words. docs/metrics.md lists them.

use std::fmt;

use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::planner::{PlannerCounts, PlannerStatus};
use gridlog_protocol::wire::status::{
    AcceptorStatus, LeaderStatus, ProcessStatus, ReplicaStatus, TenantUsage,
};
use prometheus_client::encoding::EncodeMetric;
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::exposition::{self, Page, escape};
use crate::snapshot::Snapshot;

pub fn render(snapshot: Snapshot) -> String {
    let name = snapshot.member.name.clone();
    exposition::render(&[("node", &name)], move |page| snapshot.draw(page))
}

impl Snapshot {
    fn draw(&self, page: &mut Page) -> fmt::Result {
        let status = &self.status;
        page.roles(self)?;
        page.build()?;
        page.gauge("ready", "Whether the node is doing its job.", self.troubles().is_empty())?;
        page.gauge("epoch", "The latest membership that the node knows of.", status.epoch.0)?;
        page.gauge("log_format", "The log's format in that membership.", status.format.0)?;
        for (note, &count) in &status.counts {
            page.note(note, count)?;
        }
        status.latencies.iter().try_for_each(|(stage, times)| page.latency(stage, times))?;
        if let Some(limit) = self.state_limit_bytes.filter(|_| status.replica.is_some()) {
            page.gauge("replica_state_limit_bytes", "Its shard refuses to grow from here.", limit)?;
        }
        if let Some(left) = status.replica.as_ref().and_then(|replica| replica.positions_left) {
            page.gauge(
                "replica_positions_left",
                "Writes stop when the generation has none.",
                left,
            )?;
        }
        if status.acceptor.is_some() || status.replica.is_some() {
            let help = "When it was last told of a finished backup, since 1970, or zero.";
            page.gauge("last_backup_seconds", help, status.process.last_backup_s.unwrap_or(0))?;
        }
        self.tls.iter().try_for_each(|tls| page.certificates(tls))?;
        page.requests("gridlog_requests", &self.requests)?;
        page.network(self)?;
        page.process(&status.process)?;
        status.leader.iter().try_for_each(|leader| page.leader(leader))?;
        status.planner.iter().try_for_each(|planner| page.planner(planner))?;
        status.acceptor.iter().try_for_each(|acceptor| page.acceptor(acceptor))?;
        status.replica.iter().try_for_each(|replica| page.replica(replica))
    }
}

impl Page<'_> {
    fn roles(&mut self, Snapshot { member, .. }: &Snapshot) -> fmt::Result {
        let help = "One for each role that the node hosts.";
        let mut family = self.0.encode_descriptor("gridlog_role", help, None, MetricType::Gauge)?;
        let shard = member.shard.map(|shard| shard.to_string()).unwrap_or_default();
        let zone = escape(&member.zone);
        for role in &member.roles {
            let labels = [("role", &*role.to_string()), ("zone", &zone), ("shard", &shard)];
            ConstGauge::new(1i64).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }

    fn network(&mut self, Snapshot { traffic, .. }: &Snapshot) -> fmt::Result {
        let counters = [
            ("network_received_bytes", "Bytes from nodes and clients.", traffic.bytes_in),
            ("network_sent_bytes", "Bytes to nodes and clients.", traffic.bytes_out),
            (
                "network_cross_zone_bytes",
                "Bytes to nodes in other zones.",
                traffic.bytes_to_other_zones,
            ),
            ("network_reads", "Reads of sockets.", traffic.reads),
            ("network_writes", "Writes to sockets.", traffic.writes),
            ("network_received_messages", "Messages from other nodes.", traffic.messages_in),
            ("network_sent_messages", "Messages queued for other nodes.", traffic.messages_out),
            (
                "network_dropped_messages",
                "Messages that met a full link.",
                traffic.messages_dropped,
            ),
            ("network_link_failures", "Links lost, and calls that failed.", traffic.link_failures),
            ("network_dropped_callers", "Callers turned away or cut off.", traffic.callers_dropped),
        ];
        counters.into_iter().try_for_each(|(name, help, count)| self.counter(name, help, count))
    }

    /// A time is given in seconds, which is the base unit of Prometheus.
    fn note(&mut self, name: &str, count: u64) -> fmt::Result {
        let Some(name) = name.strip_suffix("_microseconds") else {
            return self.counter(name, &format!("Count of {}.", name.replace('_', " ")), count);
        };
        let help = format!("Working time of the {}.", name.replace('_', " "));
        let seconds = ConstCounter::new(count as f64 / 1e6);
        self.metric(&format!("gridlog_{name}_seconds"), &help, seconds)
    }

    fn process(&mut self, process: &ProcessStatus) -> fmt::Result {
        let cpu = ConstCounter::new(process.cpu_ms as f64 / 1e3);
        self.metric("process_cpu_seconds", "CPU time used.", cpu)?;
        let resident = ConstGauge::new(process.resident_bytes);
        self.metric("process_resident_memory_bytes", "Memory in use.", resident)?;
        let busy = ConstGauge::new(f64::from(process.busy));
        self.metric("gridlog_busy_ratio", "The load of the busiest thread, from 0 to 1.", busy)?;
        self.gauge("uptime_seconds", "Time since the process started.", process.uptime_ms / 1000)?;
        self.gauge("clients", "Open connections from clients.", process.clients)
    }

    fn leader(&mut self, leader: &LeaderStatus) -> fmt::Result {
        let committed = leader.progress.committed.0;
        self.gauge("leader_leading", "Whether this is the active leader.", leader.leading)?;
        self.gauge("leader_round", "The round of its ballot.", leader.ballot.round)?;
        self.gauge("leader_committed_slot", "Every slot up to here is chosen.", committed)
    }

    fn planner(&mut self, planner: &PlannerStatus) -> fmt::Result {
        let PlannerCounts { splits, merges, transfers, moved_bytes, unfinished_moves } =
            planner.counts;
        let PlannerStatus { split_volumes, split_directories, .. } = *planner;
        self.gauge("planner_paused", "Whether automatic moves are paused.", planner.is_paused)?;
        self.gauge("planner_split_volumes", "Volumes that have split directories.", split_volumes)?;
        self.gauge(
            "planner_split_directories",
            "Entries in all routing tables.",
            split_directories,
        )?;
        self.counter("planner_splits", "Directories that it has split.", splits)?;
        self.counter("planner_merges", "Directories that it has merged.", merges)?;
        self.counter("planner_transfers", "Range transfers that it has made.", transfers)?;
        self.counter("planner_moved_bytes", "Encoded entries that those moved.", moved_bytes)?;
        self.counter("planner_unfinished_moves", "Moves that it gave up.", unfinished_moves)
    }

    fn acceptor(&mut self, acceptor: &AcceptorStatus) -> fmt::Result {
        let voting = acceptor.standing == Standing::Voter;
        self.gauge("acceptor_voting", "Whether it has been admitted to vote.", voting)?;
        self.gauge("acceptor_watermark_slot", "Its highest vote.", acceptor.watermark.0)?;
        self.gauge("acceptor_trimmed_slot", "Votes up to here are deleted.", acceptor.trimmed.0)?;
        self.gauge("acceptor_votes", "Votes that it holds.", acceptor.votes)
    }

    fn replica(&mut self, replica: &ReplicaStatus) -> fmt::Result {
        let busiest = replica.loads.busiest.first().map_or(0.0, |(_, load)| load.sum());
        let help = "The estimated share of a thread that its busiest partition takes.";
        self.metric(
            "gridlog_replica_busiest_partition_ratio",
            help,
            ConstGauge::new(f64::from(busiest)),
        )?;
        self.gauge("replica_serving", "Whether it answers.", replica.serving)?;
        self.gauge("replica_diverged", "Whether it disagreed with its peers.", replica.diverged)?;
        let help = "Whether its state comes from another log than the cluster's.";
        self.gauge("replica_of_another_log", help, replica.of_another_log)?;
        self.gauge("replica_known_slot", "The last slot that it knows chosen.", replica.known.0)?;
        let backlog = ConstGauge::new(replica.backlog.as_secs_f64());
        self.metric("gridlog_replica_backlog_seconds", "How far behind its work it is.", backlog)?;
        self.gauge("replica_applied_slot", "The last slot applied.", replica.applied.0)?;
        self.gauge("replica_durable_slot", "The last slot on its own disk.", replica.durable.0)?;
        self.gauge("replica_state_bytes", "The memory that its state takes.", replica.state_bytes)?;
        self.tenants(&replica.tenants)
    }

    fn tenants(&mut self, usage: &TenantUsage) -> fmt::Result {
        self.gauge("replica_sessions", "Sessions in the table.", usage.sessions)?;
        let help = "The size of the session table. A tenant may hold as many as are free.";
        self.gauge("replica_session_capacity", help, usage.session_capacity)?;
        let help = "Sessions refused because a tenant had its share, since the log began.";
        self.counter("replica_sessions_refused", help, usage.sessions_refused)?;
        let help = "The memory that stored results and queued commands take.";
        self.gauge("replica_result_bytes", help, usage.result_bytes)?;
        let help = "Tenants whose writes are refused until they hold fewer results.";
        self.gauge("replica_tenants_over_budget", help, usage.over_budget.len() as u64)
    }
}
