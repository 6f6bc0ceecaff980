//! Finds the present membership for a node whose own is too old to be mended by gossip.
//!
//! A node believes only the servers of its own membership, and it needs an address to hear them at.
//! While it was down, all of them may have been replaced, or it may have been moved.
//!
//! Any node's key can answer at a seed's address. So a node asks only the `seeds` that the operator has
//! listed, never the first members that have since left, and it stops for good once its own acceptors
//! have confirmed its membership. Otherwise every outage would open a running node to a removed key.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::{Membership, NodeId};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::inbox::{News, Post};

const ASKING_PERIOD: Duration = Duration::from_secs(2);

/// Asks the `seeds` for a later membership until the node's own is confirmed.
pub async fn follow(cluster: Cluster, seeds: Vec<String>, me: NodeId, post: Post) {
    loop {
        sleep(ASKING_PERIOD).await;
        let (asker, answer) = oneshot::channel();
        post.send(News::ShowMembership(asker));
        let Ok(own) = answer.await else { return };
        if is_confirmed(&cluster, &own).await {
            return;
        }
        if let Some(later) =
            latest_for(me, &own, admin::memberships_at(&cluster, seeds.clone()).await)
        {
            post.send(News::MembershipFound(later));
        }
    }
}

/// Whether a write quorum of the acceptors of `own` is in that same epoch.
async fn is_confirmed(cluster: &Cluster, own: &Membership) -> bool {
    let answers = join_all(own.grid.acceptors().map(|acceptor| async move {
        let theirs = admin::node_membership(cluster, own, acceptor).await.ok()?;
        ((theirs.log, theirs.epoch) == (own.log, own.epoch)).then_some(acceptor)
    }))
    .await;
    own.grid.is_write_quorum(|acceptor| answers.contains(&Some(acceptor)))
}

/// For a node that cannot listen: a later membership that has moved it, if its servers or the `seeds`
/// have one.
pub async fn find_move(
    cluster: &Cluster,
    seeds: &[String],
    me: NodeId,
    own: &Membership,
) -> Option<Arc<Membership>> {
    let servers = own.nodes.iter().filter(|&(&id, member)| id != me && member.is_trusted());
    let addresses = servers.map(|(_, member)| &member.address).chain(seeds).cloned().collect();
    let later = latest_for(me, own, admin::memberships_at(cluster, addresses).await)?;
    let (was, is) = (&own.nodes[&me], &later.nodes[&me]);
    (was.address != is.address || was.http != is.http).then_some(later)
}

/// The latest of `found` that follows `own` in its log, and in which this node is who it was.
fn latest_for(
    me: NodeId,
    own: &Membership,
    found: Vec<Arc<Membership>>,
) -> Option<Arc<Membership>> {
    let name = &own.nodes.get(&me)?.name;
    let follows = |it: &Arc<Membership>| {
        let is_of_same_log = it.log.is_some() && own.log.is_none_or(|log| it.log == Some(log));
        it.epoch > own.epoch && is_of_same_log && it.id_of(name) == Some(me) && it.check().is_ok()
    };
    found.into_iter().filter(follows).max_by_key(|it| it.epoch)
}

#[cfg(test)]
mod tests {
    use gridlog_cluster::Layout;
    use gridlog_protocol::{Ballot, Epoch, LogId};

    use super::*;

    #[test]
    fn only_a_later_membership_of_the_same_log_with_the_same_id_is_taken() {
        let first = Layout::default().membership().unwrap();
        let me = first.id_of("proxy-0").unwrap();
        let log = |round| Some(LogId::begun_by(Ballot { round, ..Ballot::default() }));
        let at = |epoch, log| Membership { epoch: Epoch(epoch), log, ..first.clone() };
        let mut renumbered = at(9, log(1));
        let member = renumbered.nodes.remove(&me).unwrap();
        renumbered.nodes.insert(first.next_id, member);

        let (own, unfit) = (at(2, log(1)), [at(2, log(1)), at(9, log(2)), at(9, None), renumbered]);
        assert_eq!(latest_for(me, &own, unfit.map(Arc::new).into()), None);
        let later = [3, 5, 4].map(|epoch| Arc::new(at(epoch, log(1))));
        for own in [&own, &first] {
            assert_eq!(latest_for(me, own, later.clone().into()), Some(later[1].clone()));
        }
    }
}
