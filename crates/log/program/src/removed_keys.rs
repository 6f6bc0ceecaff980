//! Revokes the keys of the nodes that a command has removed, in the caller's `ca.pem`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;
use gridlog_cluster::{Config, certificates};
use gridlog_log_client::Cluster;
use gridlog_log_client::admin::{self, NodeReport, Survey};
use gridlog_protocol::Member;
use gridlog_protocol::wire::status::RevokedNames;
use gridlog_transport::tls::{self, Kind, TlsFiles};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::common::eprintln;
use crate::operator::{POLL, SETTLING};
use crate::table::some_of;

/// The removals stand whatever happens here, so a failure is only a warning. `health` repeats it.
pub async fn revoke(removed: &[Member], cluster: &Cluster, config: &Config) {
    let Some(tls) = config.tls.as_ref().filter(|_| !removed.is_empty()) else { return };
    let patience = config.settings().patience;
    // A node that is not told in time ends once its own file revokes it.
    let exits = join_all(removed.iter().map(|member| wait_for_exit(member, patience)));
    _ = timeout(patience + SETTLING, exits).await;

    _ = admin::membership(cluster).await;
    let present = cluster.directory().membership();
    let mut revoked = Vec::new();
    for Member { name, .. } in removed {
        // Another command may have given the name to a new member, which then has the same key.
        if present.as_ref().is_some_and(|it| it.id_of(name).is_some()) {
            eprintln!("warning: {name} is a member again, so the removed node's key is still good");
            continue;
        }
        match revoke_node(&tls.dir, name, tls.client()) {
            Ok(()) => revoked.push(name),
            Err(error) => eprintln!(
                "warning: the key of {name} is not revoked: {error:#}. Mend that, and run `gridlog \
                 certs revoke {name}`"
            ),
        }
    }
    if !revoked.is_empty() {
        eprintln!("revoked {} in {}", some_of(&revoked), tls.dir.join("ca.pem").display());
        if let Ok(survey) = survey_once_informed(config).await {
            compare_lists(&survey);
        }
        eprintln!(
            "a key works until every node, gateway and client has this file, so copy it to all"
        );
    }
}

/// A removed node exits once it has been told, and a revoked one could not be told any more.
/// Its status cannot be asked for, since a client refuses a removed node's key.
async fn wait_for_exit(member: &Member, patience: Duration) {
    while let Ok(Ok(_)) = timeout(patience, TcpStream::connect(&member.address)).await {
        sleep(POLL).await;
    }
}

/// A line ends every certificate of the name, so no other kind of holder may have it.
pub fn revoke_node(folder: &Path, name: &str, caller: &str) -> anyhow::Result<()> {
    let holder = |file| tls::holder_in(&TlsFiles::in_folder(folder, file).identity);
    let mut holders = [name, caller].into_iter().filter_map(holder);
    ensure!(
        !holders.any(|it| it.name == name && it.kind != Kind::Node),
        "a client, gateway or administrator has the same name, and needs another first"
    );
    if tls::revoke(folder, name)? {
        certificates::record(folder, format!("revoke {name}"))?;
    }
    Ok(())
}

/// Nodes that read the caller's own file get a moment to take it up.
async fn survey_once_informed(config: &Config) -> anyhow::Result<Survey> {
    let (cluster, deadline) = (Cluster::new(config)?, Instant::now() + 2 * tls::READING_PERIOD);
    loop {
        let survey = admin::status(&cluster).await?;
        let are_informed = survey.up().all(|(.., status)| status.process.revoked == survey.revoked);
        if are_informed || Instant::now() >= deadline {
            return Ok(survey);
        }
        sleep(POLL).await;
    }
}

fn compare_lists(survey: &Survey) {
    let list = |node: &NodeReport| node.status.as_ref().ok().map(|it| it.process.revoked);
    let others = || survey.nodes.values().filter(|it| list(it) != Some(survey.revoked));
    let hosts = |nodes: Vec<&NodeReport>| {
        Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(|it| it.member.host().to_owned())))
    };
    let differing = hosts(others().collect());
    if !differing.is_empty() {
        eprintln!("these hosts have another ca.pem, or do not answer: {}", some_of(&differing));
    }
    // Another list of at least the same length has a line of its own.
    let length = |names: RevokedNames| names.list().map(|it| it.count);
    let has_more = |node: &&NodeReport| list(node).and_then(length) >= length(survey.revoked);
    let ahead = hosts(others().filter(has_more).collect());
    if !ahead.is_empty() {
        eprintln!(
            "warning: the ca.pem of {} has `revoked:` or `granted:` lines that yours lacks. Add those \
             to yours first",
            some_of(&ahead)
        );
    }
}
