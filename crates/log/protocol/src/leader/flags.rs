//! Keeps the membership's [`Flag`]s up to date.
//!
//! Every change of membership carries the flags as the leader knows them. When they cannot wait for the
//! next change, the leader makes one that alters nothing else.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use super::Leader;
use super::change::{Asker, Change};
use super::trim::Checkpoints;
use super::vet::Copies;
use crate::membership::{Flag, HealingDelays};
use crate::wire::message::Dispute;
use crate::{Context, LogFormat, Membership, NodeId, Role, Slot};

pub(super) fn flags_of(
    next: &Membership,
    checkpoints: &Checkpoints,
    cx: &Context,
) -> BTreeSet<(Flag, NodeId)> {
    if next.format < LogFormat::V5 {
        return BTreeSet::new();
    }
    let (now, diverged) = (&cx.membership, checkpoints.diverged(cx));
    let flag_of = |node| {
        let is_new = !now.nodes.contains_key(&node) || now.has_flag(node, Flag::Unstarted);
        match diverged.contains(&node) {
            true => Some((Flag::Diverged, node)),
            false => (is_new && !checkpoints.has_heard(node)).then_some((Flag::Unstarted, node)),
        }
    };
    next.with_role(Role::Replica).filter_map(flag_of).collect()
}

impl Leader {
    /// A change that is under way was judged without the news of a divergence, so it is given up.
    pub(super) fn on_checkpointed(
        &mut self,
        replica: NodeId,
        durable: Slot,
        dispute: Option<Dispute>,
        cx: &mut Context,
    ) {
        let known = self.checkpoints.diverged(cx);
        self.checkpoints.on_report(replica, durable, dispute, self.progress, cx);
        if !self.checkpoints.diverged(cx).is_subset(&known)
            && self.term.as_ref().is_some_and(|term| !term.is_ending())
            && let Some(change) = self.change.take()
        {
            let name = cx.membership.name_of(replica);
            change
                .finish(Err(format!("{name} has turned out to differ from its peers; retry")), cx);
        }
    }

    pub(super) fn poll_flags(&mut self, cx: &mut Context) {
        let has_started =
            cx.membership.with_flag(Flag::Unstarted).any(|it| self.checkpoints.has_heard(it));
        // The command that added a replica often makes another change soon, which logs its start too.
        let delays = cx.membership.healing.delays.unwrap_or(HealingDelays::DEFAULT);
        let wait = Duration::from_millis(delays.absence_ms);
        self.log_starts_at = has_started.then(|| self.log_starts_at.unwrap_or(cx.now + wait));
        if self.log_starts_at.as_mut().is_some_and(|at| cx.every(at, wait))
            || cx.membership.format >= LogFormat::V5
                && !cx.membership.with_flag(Flag::Diverged).eq(self.checkpoints.diverged(cx))
        {
            self.log_flags(cx);
        }
    }

    fn log_flags(&mut self, cx: &mut Context) {
        if self.change.is_none() && self.is_in_office() && !cx.awaits_upgrade() {
            tracing::info!("logging which replicas have diverged or have yet to start");
            let mut next = Membership::clone(&cx.membership);
            next.epoch.0 += 1;
            self.change = Some(Change::new(Arc::new(next), Copies::new(), Asker::Correction, cx));
        }
    }
}
