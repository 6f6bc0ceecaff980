//! Finding out, before an acceptor is formatted, whether it has run before.
//!
//! Formatting says that an acceptor has never voted, and saying so falsely can lose acknowledged
//! writes. So this asks every node that answers, and looks in the folders beside the acceptor's.
//! If nothing can be learned the operator is believed, and `gridlog_protocol::disk_history` is the
//! remaining defence.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::thread;

use gridlog_cluster::Config;
use gridlog_log_client::Cluster;
use gridlog_log_client::admin::{self, NodeReport, Survey};
use gridlog_protocol::NodeId;
use gridlog_protocol::wire::status::Status;
use gridlog_storage::{DataDir, checkpoint};
use gridlog_transport::handshake::{Rejection, WireError};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{NodeError, Options, REPLICA_FOLDER};

/// How often to ask while the answers are inconclusive.
const SURVEY_ATTEMPTS: usize = 3;

/// Why an acceptor may be formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstStart {
    /// Elections have been held, and the acceptors that answered know that this one was in none.
    Late,
    /// Nothing shows that the cluster has run. Nodes that are down may know better.
    Assumed,
}

/// Why an acceptor may not be formatted.
#[derive(Debug, thiserror::Error)]
pub enum Evidence {
    #[error("{0} remembers that it has run before")]
    RememberedBy(String),
    #[error("the membership shows that it has copied votes and taken a seat")]
    Seated,
    #[error("{0} shows that the cluster has run, and no acceptor confirms that this one never has")]
    LogOnNode(String),
    #[error("{0} shows that the cluster has run, and no acceptor confirms that this one never has")]
    LogInFolder(PathBuf),
    #[error("{0} may show that the cluster has run, but cannot be read ({1})")]
    UnreadableFolder(PathBuf, io::Error),
}

/// Fails if the acceptor has run before, or may have. It changes nothing, and blocks for up to a
/// few seconds.
pub fn check_first_start(config: &Config, options: &Options) -> Result<FirstStart, NodeError> {
    let name = &options.name;
    let me = config.first.id_of(name).ok_or_else(|| NodeError::NotFirst(name.clone()))?;
    // First, so that an election which wrote to the sibling also shows in the survey.
    let sibling = sibling_with_log(config, &options.data);
    // On a thread of its own, since the caller may be inside another runtime.
    let survey = thread::scope(|scope| scope.spawn(|| ask_nodes(config, name)).join());
    let survey = survey.expect("asking does not panic")?;
    if !survey.membership.nodes.contains_key(&me) {
        return Err(NodeError::Removed(name.clone()));
    }
    judge(config, me, &survey, sibling)
        .map_err(|evidence| NodeError::HasRun { name: name.clone(), evidence })
}

fn judge(
    config: &Config,
    me: NodeId,
    survey: &Survey,
    sibling: Option<Evidence>,
) -> Result<FirstStart, Evidence> {
    if let Some(node) = node_that(survey, |status| acceptors_seen(status).contains(&me)) {
        return Err(Evidence::RememberedBy(node));
    }
    if survey.membership.grid.seated.contains_key(&me) {
        return Err(Evidence::Seated);
    }
    if has_seen_an_election(survey) {
        return Ok(FirstStart::Late);
    }
    match (node_with_log(config, survey), sibling) {
        (Some(node), _) => Err(Evidence::LogOnNode(node)),
        (None, Some(evidence)) => Err(evidence),
        (None, None) => Ok(FirstStart::Assumed),
    }
}

fn node_that(survey: &Survey, shows: impl Fn(&Status) -> bool) -> Option<String> {
    survey.up().find(|(.., status)| shows(status)).map(|(_, member, _)| member.name.clone())
}

/// A node which knows that some slot has been chosen in this cluster.
fn node_with_log(config: &Config, survey: &Survey) -> Option<String> {
    node_that(survey, |status| {
        let applied = status.replica.as_ref().map(|replica| replica.applied);
        let committed = status.leader.as_ref().map(|leader| leader.progress.committed);
        status.epoch > config.first.epoch || applied.max(committed) > Some(config.restored_at())
    })
}

fn acceptors_seen(status: &Status) -> &[NodeId] {
    status.acceptor.as_ref().map_or(&[], |acceptor| &acceptor.acceptors_seen)
}

fn has_seen_an_election(survey: &Survey) -> bool {
    survey.up().any(|(.., status)| !acceptors_seen(status).is_empty())
}

/// Looks beside `data` for a replica of this cluster that has applied slots, or may have.
fn sibling_with_log(config: &Config, data: &Path) -> Option<Evidence> {
    let siblings = config.first.nodes.values().map(|member| data.with_file_name(&member.name));
    let mut ours = siblings
        .filter(|folder| DataDir::owner(folder).is_some_and(|it| it.cluster == config.cluster));
    ours.find_map(|folder| match checkpoint::has_journal(&folder.join(REPLICA_FOLDER)) {
        Ok(has_journal) => has_journal.then_some(Evidence::LogInFolder(folder)),
        Err(cause) => Some(Evidence::UnreadableFolder(folder, cause)),
    })
}

fn ask_nodes(config: &Config, name: &str) -> Result<Survey, NodeError> {
    // Certificates may be issued after formatting. A node that is already up then demands one.
    let tls = crate::start::load_certificate(config, name).ok().flatten();
    let cluster = Cluster::with_tls(config, tls);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let survey = runtime.block_on(survey_patiently(config, &cluster));
    let frozen = survey.as_ref().ok().and_then(|it| runtime.block_on(find_frozen_node(it)));
    // A name lookup that hangs must not be waited for.
    runtime.shutdown_background();

    let cannot_ask = |cause: String| NodeError::CannotAsk { name: name.into(), cause };
    let survey = survey.map_err(|error| cannot_ask(error.to_string()))?;
    let refusal = survey.nodes.values().find_map(|NodeReport { member, status }| {
        let error = status.as_ref().err().filter(|error| is_refusal(error))?;
        Some(format!("{} is running, but: {error}", member.name))
    });
    match refusal.or(frozen.map(|it| format!("{it} accepts connections, but does not answer"))) {
        Some(cause) if !has_seen_an_election(&survey) => Err(cannot_ask(cause)),
        _ => Ok(survey),
    }
}

/// Asks again if a node was slow, or if the first election may have fallen between two answers.
async fn survey_patiently(config: &Config, cluster: &Cluster) -> Result<Survey, admin::Error> {
    let is_slow = |node: &NodeReport| matches!(node.status, Err(admin::Error::TimedOut));
    for _ in 1..SURVEY_ATTEMPTS {
        let survey = admin::status(cluster).await?;
        let is_doubtful =
            survey.nodes.values().any(is_slow) || node_with_log(config, &survey).is_some();
        if has_seen_an_election(&survey) || !is_doubtful {
            return Ok(survey);
        }
    }
    admin::status(cluster).await
}

/// A server that timed out though its process is there. A machine that is down times out too.
async fn find_frozen_node(survey: &Survey) -> Option<String> {
    let mut calls = JoinSet::new();
    for NodeReport { member, status } in survey.nodes.values() {
        let is_silent = member.is_trusted() && matches!(status, Err(admin::Error::TimedOut));
        if is_silent && !has_seen_an_election(survey) {
            let (name, address) = (member.name.clone(), member.address.clone());
            calls.spawn(async move {
                let call = timeout(admin::PATIENCE, TcpStream::connect(address)).await;
                matches!(call, Ok(Ok(_))).then_some(name)
            });
        }
    }
    calls.join_all().await.into_iter().flatten().min()
}

/// Whether a node that may be of this cluster is up, and would not answer.
fn is_refusal(error: &admin::Error) -> bool {
    match error {
        admin::Error::Wire(WireError::NotGridlog) => false,
        admin::Error::Wire(WireError::Rejected(Rejection::OtherCluster(_))) => false,
        admin::Error::Wire(_) | admin::Error::Refused(_) => true,
        // This is how a failed TLS handshake is reported.
        admin::Error::Io(error) => error.kind() == ErrorKind::InvalidData,
        _ => false,
    }
}
