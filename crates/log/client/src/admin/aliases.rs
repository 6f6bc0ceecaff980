//! Finds out whether a host is a node's own machine under another name or address.
//!
//! Nothing shows which machine any other host is until a node runs there, since an address can pass
//! from one machine to another.

use std::net::{IpAddr, SocketAddr};

use gridlog_protocol::wire::frontend::{Admin, Response};
use gridlog_protocol::{Membership, NodeId};
use gridlog_transport::names::Names;

use super::{Error, PATIENCE, order};
use crate::{ClusterWith, Routes};

/// Whether `host` has addresses, and each is one of the machine on which `node` runs.
/// The node is asked about those that its present host does not stand for.
pub async fn is_machine_of(
    node: NodeId,
    host: &str,
    cluster: &ClusterWith<impl Routes>,
    membership: &Membership,
) -> Result<bool, Error> {
    let (present, new) = (addresses_of(membership.nodes[&node].host()), addresses_of(host));
    let (present, new) = tokio::join!(present, new);
    for &address in new.iter().filter(|it| !present.contains(it)) {
        let question = Admin::HasAddress(vec![address]);
        let answer = order(cluster, membership, node, question, PATIENCE * 5).await?;
        if !matches!(answer, Response::Done { outcome: Ok(_), .. }) {
            return Ok(false);
        }
    }
    Ok(!new.is_empty())
}

async fn addresses_of(host: &str) -> Vec<IpAddr> {
    let found = Names::system().resolve(&format!("{host}:0")).await;
    found.iter().flatten().map(SocketAddr::ip).collect()
}
