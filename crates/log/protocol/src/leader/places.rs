//! Logs what the leader learns of where the nodes are: which names of hosts stand for one machine,
//! and which zones an operator has corrected in the configuration.
//!
//! Both then count in the membership's fault sets, for every later leader and while the nodes are down.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Leader;
use super::change::{Asker, Change};
use super::vet::Copies;
use crate::timeouts::DURABILITY_REPORT;
use crate::{Context, HostId, Membership, NodeId, Time};

#[derive(Default)]
pub(super) struct Places {
    /// The machine that each node has named in this epoch, and when it last did.
    reports: BTreeMap<NodeId, (HostId, Time)>,
    /// The membership was found to need no correction, and nothing has been learnt since.
    is_checked: bool,
}

impl Places {
    /// Returns whether the report is news.
    fn on_report(&mut self, node: NodeId, machine: HostId, cx: &Context) -> bool {
        let last = self.reports.insert(node, (machine, cx.now));
        let is_news = last.is_none_or(|(known, at)| known != machine || !is_recent(at, cx));
        self.is_checked &= !is_news;
        is_news
    }

    /// The next membership, if the present one has a node in the wrong place.
    fn correction(&mut self, cx: &Context) -> Option<Membership> {
        if self.is_checked {
            return None;
        }
        let recent = self.reports.iter().filter(|&(_, &(_, at))| is_recent(at, cx));
        let machines = recent.filter_map(|(node, &(machine, _))| {
            Some((cx.membership.nodes.get(node)?.host(), machine))
        });
        let mut next = Membership::clone(&cx.membership);
        update_aliases(&mut next, &machines.collect());
        cx.readdressing.edit_zones(&mut next);
        self.is_checked = next == *cx.membership;
        next.epoch.0 += 1;
        (!self.is_checked).then_some(next)
    }
}

/// An ID changes when its machine starts again, so only those of one moment can be compared.
fn is_recent(reported: Time, cx: &Context) -> bool {
    cx.now.since(reported) < DURABILITY_REPORT.lifetime(cx.settings.patience)
}

/// Joins the hosts that are one machine, and parts those that no longer are. Others keep their aliases.
fn update_aliases(next: &mut Membership, machines: &BTreeMap<&str, HostId>) {
    // A cluster that is all on one machine is a rehearsal of one on the hosts that it names.
    if machines.values().all(|machine| Some(machine) == machines.values().next()) {
        return;
    }
    let mut by_key = BTreeMap::new();
    for (host, machine) in machines {
        let key = next.machine_key(host);
        if *by_key.entry(key.clone()).or_insert(machine) != machine {
            next.aliases.retain(|_, stands_for| *stands_for != key);
        }
    }
    let mut by_machine = BTreeMap::new();
    for (&host, machine) in machines {
        next.join_hosts(by_machine.entry(machine).or_insert(host), host);
    }
}

impl Leader {
    /// A change that is under way was judged without this news, so it is given up.
    pub(super) fn on_runs_on(&mut self, node: NodeId, machine: HostId, cx: &mut Context) {
        if self.places.on_report(node, machine, cx)
            && self.change.is_some()
            && self.term.as_ref().is_some_and(|term| !term.is_ending())
            && self.places.correction(cx).is_some()
            && let Some(change) = self.change.take()
        {
            change.finish(Err("two hosts have turned out to be one machine; retry".into()), cx);
        }
    }

    pub(super) fn correct_places(&mut self, cx: &mut Context) {
        if self.change.is_none()
            && self.is_in_office()
            && !cx.awaits_upgrade()
            && let Some(next) = self.places.correction(cx)
        {
            tracing::warn!(aliases = ?next.aliases, "correcting the nodes' hosts and zones");
            self.change = Some(Change::new(Arc::new(next), Copies::new(), Asker::Correction, cx));
        }
    }
}
