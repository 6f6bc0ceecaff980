//! Nodes that fall silent with their connections open, and come back with old news.

use gridlog_check::rig::network::End;
use gridlog_cluster::Layout;
use gridlog_protocol::Role;
use strum::VariantArray;

use crate::trial::{leader, one_with, relayed_trial, status_of, trial};

#[test]
fn a_leader_and_proxies_that_wake_after_a_takeover_do_no_harm() {
    trial(Layout { proxies: Some(3), ..Layout::default() }, |rig| {
        for spared in rig.nodes.names_with(Role::Proxy) {
            let old = leader(rig)?;
            rig.nodes.pause(&old);
            for proxy in rig.nodes.names_with(Role::Proxy).iter().filter(|&it| *it != spared) {
                rig.nodes.pause(proxy);
            }
            rig.wait_for_progress()?;
            rig.heal()?;
            rig.wait_for("a single leader", |survey| {
                status_of(survey, &old)?;
                let leaders = survey.up().filter_map(|(.., status)| status.leader.as_ref());
                (leaders.filter(|leader| leader.leading).count() == 1).then_some(())
            })?;
            rig.recover()?;
        }
        Ok(())
    });
}

#[test]
fn the_cluster_serves_while_any_one_role_is_frozen() {
    trial(Layout::default(), |rig| {
        for &role in Role::VARIANTS {
            let name = one_with(rig, role)?;
            rig.nodes.pause(&name);
            rig.wait_for_progress()
                .map_err(|error| error.context(format!("with {name} frozen")))?;
            rig.recover()?;
        }
        Ok(())
    });
}

#[test]
fn the_cluster_serves_while_any_one_role_cannot_hear_or_cannot_speak_to_the_other_nodes() {
    relayed_trial(Layout::default(), |rig| {
        for (&role, is_deaf) in Role::VARIANTS.iter().flat_map(|role| [(role, true), (role, false)])
        {
            let (name, membership) = (one_with(rig, role)?, rig.nodes.membership().clone());
            let victim = End::Node(membership.id_of(&name).unwrap());
            for other in membership.nodes.keys().map(|&id| End::Node(id)) {
                if is_deaf {
                    rig.network.cut(other, victim)
                } else {
                    rig.network.cut(victim, other)
                }
            }
            let context = format!("with {name} {}", if is_deaf { "deaf" } else { "mute" });
            rig.wait_for_progress().map_err(|error| error.context(context))?;
            rig.recover()?;
        }
        Ok(())
    });
}
