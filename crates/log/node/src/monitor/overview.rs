//! The whole cluster as one node sees it, for the status page and the alerts.
//!
//! Nothing happens here until somebody asks. However many then do, one survey runs at a time, over
//! a few connections, and a larger cluster is surveyed less often.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use axum::body::Bytes;
use gridlog_log_client::Cluster;
use gridlog_log_client::admin::health::Health;
use gridlog_log_client::admin::{self, NodeReport, SlowHost, Survey};
use gridlog_protocol::latency::Histogram;
use gridlog_protocol::wire::status::Status;
use gridlog_protocol::{Epoch, Member, NodeId};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::health_metrics;

/// These and the HTTP connections must fit in the file descriptors that a node reserves.
const NODES_AT_ONCE: usize = 64;
const LEAST_REST: Duration = Duration::from_millis(900);
const REST_PER_NODE: Duration = Duration::from_millis(5);
/// How long a caller waits for a survey under way.
const WAIT: Duration = Duration::from_secs(4);
/// How long a finished survey may stand in for one under way. Prometheus keeps a sample as long.
const KEPT: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub struct Overview {
    cluster: Cluster,
    /// The latest survey as JSON, which is empty while it runs. Its sender lives as long as it is fresh.
    latest: Arc<Mutex<watch::Receiver<Option<Bytes>>>>,
    /// The metrics of the last survey that finished, and when it did.
    last_metrics: watch::Sender<Option<(Bytes, Instant)>>,
}

impl Overview {
    pub fn new(cluster: Cluster) -> Overview {
        let (_, stale) = watch::channel(None);
        Overview { cluster, latest: Arc::new(Mutex::new(stale)), last_metrics: Default::default() }
    }

    /// `None` if the survey is taking long, as it does when hundreds of nodes are silent. It carries
    /// on, and a later caller gets it.
    pub async fn json(&self) -> Option<Bytes> {
        let mut survey = self.fresh();
        timeout(WAIT, survey.wait_for(Option::is_some)).await.ok()?.ok()?.clone()
    }

    /// The metrics and their age. They are those of the last survey if this one is taking long. A scraper
    /// does not retry, and by its next call this survey would be too old, so it would never get any.
    pub async fn metrics(&self) -> Option<(Bytes, Duration)> {
        self.json().await;
        let (metrics, finished) = self.last_metrics.borrow().clone()?;
        Some((metrics, finished.elapsed())).filter(|&(_, age)| age < KEPT)
    }

    fn fresh(&self) -> watch::Receiver<Option<Bytes>> {
        let mut latest = self.latest.lock().expect("nothing panics under this lock");
        if latest.has_changed().is_err() {
            let (publish, survey) = watch::channel(None);
            tokio::spawn(survey_and_rest(self.clone(), publish));
            *latest = survey;
        }
        latest.clone()
    }
}

async fn survey_and_rest(overview: Overview, publish: watch::Sender<Option<Bytes>>) {
    let Overview { cluster, last_metrics, .. } = overview;
    let began = Instant::now();
    let Ok(mut survey) = admin::status_in_turns(&cluster, NODES_AT_ONCE).await else { return };
    if cluster.is_secured() {
        // This node may see tenants' paths, but those who read its page may not.
        let statuses = survey.nodes.values_mut().filter_map(|node| node.status.as_mut().ok());
        statuses.flat_map(|status| &mut status.planner).for_each(|planner| planner.hide_paths());
    }
    let rest = LEAST_REST.max(REST_PER_NODE * survey.nodes.len() as u32).max(began.elapsed());
    let health = Health::of(&survey, SystemTime::now());
    let metrics = Bytes::from(health_metrics::render(&health, survey.up().count()));
    last_metrics.send_replace(Some((metrics, Instant::now())));
    let json = serde_json::to_vec(&View::of(survey, health)).expect("every key is a string");
    publish.send_replace(Some(json.into()));
    sleep(rest).await;
}

#[derive(Serialize)]
struct View {
    /// Tells one survey from the next.
    serial: u32,
    health: Health,
    epoch: Epoch,
    leader: Option<NodeId>,
    columns: Vec<Vec<NodeId>>,
    write_quorum: usize,
    latency_bounds_us: Vec<u128>,
    slow_hosts: Vec<SlowHost>,
    nodes: Vec<NodeView>,
}

#[derive(Serialize)]
struct NodeView {
    id: NodeId,
    #[serde(flatten)]
    member: Member,
    #[serde(flatten)]
    report: Report,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Report {
    Status(Box<Status>),
    Error(String),
}

impl View {
    fn of(survey: Survey, health: Health) -> View {
        let (grid, empty) = (&survey.membership.grid, Histogram::default());
        let bounds = empty.buckets().filter_map(|(bound, _)| bound);
        View {
            serial: rand::random(),
            health,
            epoch: survey.membership.epoch,
            leader: survey.leader(),
            columns: grid.columns.clone(),
            write_quorum: grid.write_quorum,
            latency_bounds_us: bounds.map(|bound| bound.as_micros()).collect(),
            slow_hosts: survey.slow_hosts(),
            nodes: survey.nodes.into_iter().map(NodeView::of).collect(),
        }
    }
}

impl NodeView {
    fn of((id, NodeReport { member, status }): (NodeId, NodeReport)) -> NodeView {
        let report = match status {
            Ok(status) => Report::Status(Box::new(abridged(status))),
            Err(error) => Report::Error(error.to_string()),
        };
        NodeView { id, member, report }
    }
}

/// Most of a status is zeros, for the roles that the node does not have.
fn abridged(mut status: Status) -> Status {
    status.lateness.clear();
    status.process.silent_peers.clear();
    status.process.heard_at_ms.clear();
    status.counts.retain(|_, count| *count > 0);
    status.latencies.retain(|_, histogram| histogram.count() > 0);
    status.replica.iter_mut().for_each(|replica| replica.state_hashes.clear());
    status.replica.iter_mut().for_each(|replica| replica.loads.busiest.clear());
    status
}
