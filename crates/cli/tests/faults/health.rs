//! What `gridlog health` says of faults in the network.

use anyhow::ensure;
use gridlog_check::rig::Rig;
use gridlog_check::rig::network::End;
use gridlog_cluster::Layout;
use gridlog_protocol::Role;

use crate::trial::{gridlog, idle_relayed_trial, relayed_trial};

/// Neither of these two pings the other, and an acceptor's votes go only one way.
#[test]
fn a_link_that_is_cut_one_way_is_named_until_it_heals() {
    relayed_trial(Layout { tls: true, ..Layout::default() }, |rig| {
        let end = |name| End::Node(rig.nodes.membership().id_of(name).unwrap());
        rig.network.cut(end("acceptor-0-1"), end("replica-0-2"));
        let health = |rig: &Rig| gridlog(rig, &["health"]).unwrap();
        rig.wait_until("the link to be named", |rig| {
            let (output, line) =
                (health(rig), "replica-0-2: a link is cut: nothing arrives from acceptor-0-1\n");
            output.status.code() == Some(1)
                && String::from_utf8_lossy(&output.stdout).contains(line)
        })?;
        rig.heal()?;
        rig.wait_until("all to be well", |rig| health(rig).status.success())
    });
}

/// No client sends a read, so no batcher has found out for itself.
#[test]
fn batchers_that_are_cut_from_the_acceptors_of_an_idle_cluster_are_an_outage() {
    idle_relayed_trial(Layout::default(), |rig| {
        let (membership, health) =
            (rig.nodes.membership().clone(), |rig: &Rig| gridlog(rig, &["health"]).unwrap());
        rig.wait_until("all to be well", |rig| health(rig).status.success())?;
        for batcher in membership.with_role(Role::Batcher).map(End::Node) {
            for acceptor in membership.with_role(Role::Acceptor).map(End::Node) {
                rig.network.cut(acceptor, batcher);
            }
        }
        rig.wait_until("the batchers to be down", |rig| {
            let output = health(rig);
            output.status.code() == Some(2)
                && String::from_utf8_lossy(&output.stdout).contains("critical: the batchers")
        })?;
        rig.heal()?;
        rig.wait_until("all to be well", |rig| health(rig).status.success())
    });
}

#[test]
fn a_batcher_is_not_removed_while_the_others_are_up_but_cut_off() {
    relayed_trial(Layout { batchers: Some(3), ..Layout::default() }, |rig| {
        let membership = rig.nodes.membership().clone();
        let cut_off = Vec::from_iter(membership.with_role(Role::Batcher).skip(1));
        for (&batcher, proxy) in cut_off
            .iter()
            .flat_map(|it| membership.with_role(Role::Proxy).map(move |proxy| (it, proxy)))
        {
            rig.network.cut(End::Node(batcher), End::Node(proxy));
        }
        rig.wait_for("the batchers to notice", |survey| {
            (survey.up().filter(|(id, _, it)| cut_off.contains(id) && it.is_cut_off).count() == 2)
                .then_some(())
        })?;
        let said = gridlog(rig, &["member", "remove", "batcher-0"])?.stderr;
        let said = String::from_utf8_lossy(&said);
        ensure!(said.contains("no running batcher would be left"), "{said}");
        Ok(())
    });
}

#[test]
fn replicas_that_are_cut_from_any_roles_that_they_need_are_an_outage_until_that_heals() {
    relayed_trial(Layout::default(), |rig| {
        let (membership, health) =
            (rig.nodes.membership().clone(), |rig: &Rig| gridlog(rig, &["health"]).unwrap());
        let log = [Role::Leader, Role::Proxy, Role::Acceptor];
        for roles in [&log[..], &[Role::Batcher], &[Role::Unbatcher]] {
            rig.wait_until("all to be well", |rig| health(rig).status.success())?;
            for peer in roles.iter().flat_map(|&role| membership.with_role(role)).map(End::Node) {
                for replica in membership.with_role(Role::Replica).map(End::Node) {
                    rig.network.cut(peer, replica);
                    rig.network.cut(replica, peer);
                }
            }
            rig.wait_until(&format!("the shard to be down without {roles:?}"), |rig| {
                let output = health(rig);
                output.status.code() == Some(2)
                    && String::from_utf8_lossy(&output.stdout).contains("critical: shard 0")
            })?;
            rig.heal()?;
        }
        rig.wait_until("all to be well", |rig| health(rig).status.success())
    });
}
