//! A [`Snapshot`] in Prometheus's words. docs/metrics.md lists them.

use std::fmt;

use gridlog_protocol::grid::Standing;
use gridlog_protocol::status::{AcceptorStatus, LeaderStatus, ProcessStatus, ReplicaStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::Snapshot;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn render(snapshot: Snapshot) -> String {
    let mut registry =
        Registry::with_labels([("node".into(), snapshot.member.name.clone().into())].into_iter());
    registry.register_collector(Box::new(snapshot));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a string takes any text");
    page
}

impl Collector for Snapshot {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (mut page, status) = (Page(encoder), &self.status);
        page.roles(self)?;
        page.gauge("ready", "Whether the node is doing its job.", self.troubles().is_empty())?;
        page.gauge("epoch", "The latest membership that the node knows of.", status.epoch.0)?;
        for (note, &count) in &status.counts {
            page.counter(note, &format!("Count of {}.", note.replace('_', " ")), count)?;
        }
        if let Some(expiry) = self.certificate_expiry_s {
            page.gauge("certificate_expiry_seconds", "When it runs out, since 1970.", expiry)?;
        }
        page.network(self)?;
        page.process(&status.process)?;
        status.leader.iter().try_for_each(|leader| page.leader(leader))?;
        status.acceptor.iter().try_for_each(|acceptor| page.acceptor(acceptor))?;
        status.replica.iter().try_for_each(|replica| page.replica(replica))
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn roles(&mut self, Snapshot { member, .. }: &Snapshot) -> fmt::Result {
        let help = "One for each role that the node hosts.";
        let mut family = self.0.encode_descriptor("gridlog_role", help, None, MetricType::Gauge)?;
        let shard = member.shard.map(|shard| shard.to_string()).unwrap_or_default();
        for role in &member.roles {
            let labels = [("role", &*role.to_string()), ("zone", &member.zone), ("shard", &shard)];
            ConstGauge::new(1i64).encode(family.encode_family(&labels)?)?;
        }
        Ok(())
    }

    fn network(&mut self, Snapshot { traffic, requests_denied, .. }: &Snapshot) -> fmt::Result {
        let counters = [
            ("network_received_bytes", "Bytes from nodes and clients.", traffic.bytes_in),
            ("network_sent_bytes", "Bytes to nodes and clients.", traffic.bytes_out),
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
            ("requests_denied", "Requests beyond a client's certificate.", *requests_denied),
        ];
        counters.into_iter().try_for_each(|(name, help, count)| self.counter(name, help, count))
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

    fn acceptor(&mut self, acceptor: &AcceptorStatus) -> fmt::Result {
        let voting = acceptor.standing == Standing::Voter;
        self.gauge("acceptor_voting", "Whether it has been admitted to vote.", voting)?;
        self.gauge("acceptor_watermark_slot", "Its highest vote.", acceptor.watermark.0)?;
        self.gauge("acceptor_trimmed_slot", "Votes up to here are deleted.", acceptor.trimmed.0)?;
        self.gauge("acceptor_votes", "Votes that it holds.", acceptor.votes)
    }

    fn replica(&mut self, replica: &ReplicaStatus) -> fmt::Result {
        self.gauge("replica_serving", "Whether it answers.", replica.serving)?;
        self.gauge("replica_diverged", "Whether it disagreed with its peers.", replica.diverged)?;
        self.gauge("replica_applied_slot", "The last slot applied.", replica.applied.0)?;
        self.gauge("replica_durable_slot", "The last slot on its own disk.", replica.durable.0)?;
        self.gauge("replica_state_bytes", "The memory that its state takes.", replica.state_bytes)
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) -> fmt::Result {
        self.metric(&format!("gridlog_{name}"), help, ConstGauge::new(value.into() as f64))
    }

    fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        self.metric(&format!("gridlog_{name}"), help, ConstCounter::new(count))
    }

    fn metric(&mut self, name: &str, help: &str, metric: impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }
}
