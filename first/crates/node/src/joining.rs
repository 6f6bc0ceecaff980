//! How a starting node finds a membership that it is part of.

use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlog_client::{Cluster, admin};
use gridlog_cluster::Config;
use gridlog_protocol::{Membership, NodeId};
use gridlog_storage::DataDir;
use gridlog_transport::tls::Tls;
use tokio::runtime::Runtime;

use crate::NodeError;

/// A new node may be started just before it is added, or ask a node that has not yet heard.
const JOIN_WAIT: Duration = Duration::from_secs(5);

/// Any membership will do, since peers pass on later ones. It is cached before it is used, which
/// ties the folder to one node ID even if the name is later given to another.
pub fn join(
    config: &Config,
    name: &str,
    dir: &DataDir,
    tls: Option<&Tls>,
    runtime: &Runtime,
) -> Result<(NodeId, Arc<Membership>), NodeError> {
    let membership = match dir.cached_membership().map_err(NodeError::Cache)? {
        Some(cached) if cached.epoch > config.first.epoch => Arc::new(cached),
        Some(_) => config.membership(),
        None => {
            let found = runtime.block_on(ask_around(config, name, tls))?;
            dir.cache_membership(&found).map_err(NodeError::Cache)?;
            found
        }
    };
    let me = membership.id_of(name).ok_or_else(|| NodeError::Removed(name.into()))?;
    Ok((me, membership))
}

async fn ask_around(
    config: &Config,
    name: &str,
    tls: Option<&Tls>,
) -> Result<Arc<Membership>, NodeError> {
    let cluster = Cluster::with_tls(config, tls.cloned());
    let (patience, deadline) = (config.settings().patience, Instant::now() + JOIN_WAIT);
    let is_first = config.first.id_of(name).is_some();
    // A first member must be able to start when nobody else is up.
    let wait = if is_first { patience * 3 } else { JOIN_WAIT };
    loop {
        let answer = tokio::time::timeout(wait, admin::membership(&cluster)).await;
        let failure = match answer.ok().and_then(Result::ok) {
            Some(found) if found.id_of(name).is_some() => return Ok(found),
            Some(_) if is_first => NodeError::Removed,
            Some(_) => NodeError::NotAMember,
            None if is_first => return Ok(config.membership()),
            None => NodeError::NobodyToAsk,
        };
        if Instant::now() >= deadline {
            return Err(failure(name.into()));
        }
        tokio::time::sleep(patience).await;
    }
}
