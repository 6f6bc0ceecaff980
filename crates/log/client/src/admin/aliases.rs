//! Finds out whether a host is one of the cluster's machines under another name or address.
//!
//! The leader learns that only from a node that runs there, which is too late for the guard of a move.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};

use futures_util::stream::{self, StreamExt};
use gridlog_cluster::hosts::split_address;
use gridlog_protocol::wire::frontend::{Admin, Request, Response};
use gridlog_protocol::{LogFormat, Member, NodeId, Tag};
use gridlog_transport::names::Names;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{PATIENCE, SEEDS_AT_ONCE, Survey, ask, order};
use crate::{ClusterWith, Routes};

/// Hosts of servers, as the membership names them.
#[derive(Debug, Default)]
pub struct Aliases<'a> {
    /// These are the same machine as the host in question.
    pub certain: Vec<&'a str>,
    /// These may be: none of their nodes answers, or no machine answers at the address in question.
    pub possible: Vec<&'a str>,
}

/// Leaves out the names that the membership already counts as one with the host of `moved`.
pub async fn aliases_of<'a>(
    moved: &Member,
    cluster: &ClusterWith<impl Routes>,
    survey: &'a Survey,
) -> Aliases<'a> {
    let (membership, host) = (&*survey.membership, moved.host());
    // One server speaks for each machine, and it is one that is up if any is.
    let all = membership.nodes.iter().map(|(&id, member)| (id, member));
    let servers =
        all.chain(survey.up().map(|(id, it, _)| (id, it))).filter(|(_, it)| it.is_trusted());
    let mut machines =
        BTreeMap::from_iter(servers.map(|(id, it)| (membership.machine_key(it.host()), id)));
    machines.remove(&membership.machine_key(host));

    let addresses = &addresses_of(host).await;
    let answers = stream::iter(machines.into_values()).map(|node| async move {
        (membership.nodes[&node].host(), runs_on(node, host, addresses, cluster, survey).await)
    });
    let answers: Vec<_> = answers.buffered(SEEDS_AT_ONCE).collect().await;
    let with = |answer| Vec::from_iter(answers.iter().filter(|it| it.1 == answer).map(|it| it.0));
    // A cluster that is all on one machine is a rehearsal of one on the hosts that it names.
    match with(Some(true)) {
        certain if certain.len() > 1 && with(Some(false)).is_empty() => Aliases::default(),
        certain if has_machine(&moved.address).await => Aliases { certain, possible: with(None) },
        // Any machine may yet be given that address.
        certain => Aliases { certain, possible: [with(None), with(Some(false))].concat() },
    }
}

/// Whether some machine accepts or refuses a call to `address`.
async fn has_machine(address: &str) -> bool {
    let found = Names::system().resolve(address).await.unwrap_or_default();
    let calls = stream::iter(found).map(|it| timeout(PATIENCE * 5, TcpStream::connect(it)));
    let answers = calls.buffer_unordered(SEEDS_AT_ONCE).map(|outcome| match outcome {
        Ok(Ok(_)) => true,
        Ok(Err(error)) => error.kind() == ErrorKind::ConnectionRefused,
        Err(_) => false,
    });
    answers.any(std::future::ready).await
}

/// Whether `node` runs on `host`, which has these `addresses`, if that can be told.
async fn runs_on(
    node: NodeId,
    host: &str,
    addresses: &[IpAddr],
    cluster: &ClusterWith<impl Routes>,
    survey: &Survey,
) -> Option<bool> {
    let member = &survey.membership.nodes[&node];
    if addresses_of(member.host()).await.iter().any(|it| addresses.contains(it)) {
        return Some(true);
    }
    if addresses.is_empty() || survey.nodes[&node].status.is_err() {
        return None;
    }
    // A machine behind NAT does not know its public address, but its nodes answer there.
    let (_, port) = split_address(&member.address)?;
    let (there, request) = (format!("{host}:{port}"), Request::Membership { tag: Tag(0) });
    let answers_there = ask(cluster, &there, Some(node), &request, PATIENCE).await.is_ok();
    if answers_there || survey.membership.format < LogFormat::V5 {
        return Some(answers_there);
    }
    let question = Admin::HasAddress(addresses.into());
    match order(cluster, &survey.membership, node, question, PATIENCE * 5).await {
        Ok(Response::Done { outcome, .. }) => Some(outcome.is_ok()),
        _ => None,
    }
}

async fn addresses_of(host: &str) -> Vec<IpAddr> {
    let found = Names::system().resolve(&format!("{host}:0")).await;
    found.iter().flatten().map(SocketAddr::ip).collect()
}
