//! Deciding how much of the log the acceptors may forget.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::membership::{CopyRule, Flag};
use crate::timeouts::{DISK_FULL_REPORT, DURABILITY_REPORT};
use crate::wire::message::{Dispute, Progress};
use crate::{Context, Membership, NodeId, Role, Slot, Time};

pub(super) struct Checkpoints {
    /// The rule of each shard that holds or follows any partition.
    rules: Vec<CopyRule>,
    reports: BTreeMap<NodeId, Report>,
    /// The replicas that have reported a dispute, and no sound copy since, until the log records it.
    disputing: BTreeSet<NodeId>,
    /// What was safe to trim at recent times, oldest first.
    history: VecDeque<(Time, Slot)>,
    disk_full_at: Option<Time>,
}

/// What a replica last said was durable.
struct Report {
    durable: Slot,
    dispute: Option<Dispute>,
    at: Time,
    /// How far the log had been trimmed when this report came, and when the one before it did.
    trimmed: Slot,
    trimmed_before: Slot,
    /// How far the log had been committed when this report came.
    committed: Slot,
    /// The replica has saved nothing since its report before, though it lacked slots even then.
    is_stuck: bool,
}

impl Checkpoints {
    pub fn new(membership: &Membership) -> Checkpoints {
        let (reports, disputing, history, disk_full_at) = Default::default();
        Checkpoints { rules: rules_in_use(membership), reports, disputing, history, disk_full_at }
    }

    pub fn on_membership(&mut self, membership: &Membership) {
        self.rules = rules_in_use(membership);
        self.disputing.retain(|&it| !membership.has_flag(it, Flag::Diverged));
    }

    /// The latest word counts, not the highest: a disk may have been lost since.
    pub fn on_report(
        &mut self,
        replica: NodeId,
        durable: Slot,
        dispute: Option<Dispute>,
        Progress { trimmed, committed, .. }: Progress,
        cx: &Context,
    ) {
        if dispute.is_some() && !cx.membership.has_flag(replica, Flag::Diverged) {
            self.disputing.insert(replica);
        } else if durable > Slot::default() {
            // A replica that has just started reports nothing saved, before it has read its verdict.
            self.disputing.remove(&replica);
        }
        let last = self.reports.get(&replica);
        let trimmed_before = last.map_or(trimmed, |last| last.trimmed);
        let is_stuck = last.is_some_and(|last| durable <= last.durable && durable < last.committed);
        let report =
            Report { durable, dispute, at: cx.now, trimmed, trimmed_before, committed, is_stuck };
        self.reports.insert(replica, report);
    }

    pub fn on_disk_full(&mut self, cx: &Context) {
        self.disk_full_at = Some(cx.now);
    }

    /// What the replica has on its disk, if it has said so lately.
    pub fn durable(&self, replica: NodeId, cx: &Context) -> Option<Slot> {
        self.recent(replica, cx).map(|report| report.durable)
    }

    /// Whether the replica's disk has all that it holds or follows, as of this epoch or later.
    pub fn is_settled(&self, replica: NodeId, cx: &Context) -> bool {
        self.durable(replica, cx) >= Some(cx.membership.since)
    }

    /// What it has once `next` is the membership, which may decide a dispute for the replica.
    pub fn durable_under(&self, replica: NodeId, next: &Membership, cx: &Context) -> Option<Slot> {
        let report = self.recent(replica, cx)?;
        let won = report.dispute.filter(|dispute| !next.nodes.contains_key(&dispute.opponent));
        Some(won.map_or(report.durable, |dispute| dispute.durable))
    }

    /// Whether `next` removes the replica's opponent, whose disk counts as no copy in any case.
    pub fn wins_dispute(&self, replica: NodeId, next: &Membership, cx: &Context) -> bool {
        self.recent(replica, cx).and_then(|report| report.dispute).is_some_and(|dispute| {
            let leaving = |node: &NodeId| !next.nodes.contains_key(node);
            let is_only_one_leaving =
                cx.membership.nodes.keys().copied().filter(leaving).eq([dispute.opponent]);
            let copy = self.durable(dispute.opponent, cx).unwrap_or_default();
            is_only_one_leaving && copy == Slot::default()
        })
    }

    /// The members whose state differs from a peer's, by their own reports or by the log.
    pub fn diverged(&self, cx: &Context) -> BTreeSet<NodeId> {
        let logged = cx.membership.with_flag(Flag::Diverged).filter(|&it| !self.is_settled(it, cx));
        let all = logged.chain(self.disputing.iter().copied());
        all.filter(|it| cx.membership.nodes.contains_key(it)).collect()
    }

    pub fn has_heard(&self, replica: NodeId) -> bool {
        self.reports.contains_key(&replica)
    }

    /// The slot after which a diverged replica needs the log. One whose disputed files have been moved
    /// aside is rebuilt from its peers like any other, and needs none.
    fn needs_log_after(&self, replica: NodeId, trimmed: Slot) -> Option<Slot> {
        match self.reports.get(&replica) {
            None => Some(Slot::default()),
            Some(Report { dispute: Some(dispute), .. }) => Some(dispute.durable),
            Some(report) => Some(report.durable).filter(|&it| it >= trimmed.max(Slot(1))),
        }
    }

    fn recent(&self, replica: NodeId, cx: &Context) -> Option<&Report> {
        let lifetime = DURABILITY_REPORT.lifetime(cx.settings.patience);
        self.reports.get(&replica).filter(|report| cx.now.since(report.at) < lifetime)
    }

    /// Whether the replica keeps up with trimming. It is given one period of its reports to do so,
    /// since the log may be trimmed on the strength of peers that report or save just before it.
    pub fn keeps_up(&self, replica: NodeId, next: &Membership, cx: &Context) -> bool {
        let durable = self.durable_under(replica, next, cx);
        durable.is_some_and(|slot| slot >= self.reports[&replica].trimmed_before)
    }

    /// Whether the replica keeps up and goes on saving, so that it helps the log to be trimmed.
    pub fn is_saving(&self, replica: NodeId, cx: &Context) -> bool {
        let advances = |report: &Report| report.durable > Slot::default() && !report.is_stuck;
        self.keeps_up(replica, &cx.membership, cx) && advances(&self.reports[&replica])
    }

    /// How many shards have the replicas that a trim needs reporting to this node.
    pub fn reporting_shards(&self, cx: &Context) -> usize {
        let reports = |node| self.recent(node, cx).is_some();
        self.rules.iter().filter(|rule| rule.saved_by_enough(reports)).count()
    }

    /// How far the log may be trimmed now.
    ///
    /// It never passes a replica that has diverged, even if the acceptors' disks are full. If that one is
    /// right, only the log can bring it up to date.
    pub fn trim_point(&mut self, trimmed: Slot, cx: &Context) -> Slot {
        let point = self.trim_point_by_copies(trimmed, cx);
        self.diverged(cx)
            .into_iter()
            .filter_map(|it| self.needs_log_after(it, trimmed))
            .fold(point, Slot::min)
    }

    /// This trails what is safe while any replica still needs the slots, for a limited time, since
    /// catching up from the log is far cheaper than being rebuilt.
    fn trim_point_by_copies(&mut self, trimmed: Slot, cx: &Context) -> Slot {
        let membership = &cx.membership;
        let durable = |node| self.durable(node, cx).unwrap_or_default();
        let saved = self.rules.iter().map(|rule| rule.saved_by_enough(durable));
        let safe = saved.min().unwrap_or_default();
        self.history.push_back((cx.now, safe));
        let mut overdue = Slot::default();
        let expired = |(at, _): &mut (Time, Slot)| cx.now.since(*at) >= cx.settings.trim_slack;
        while let Some((_, slot)) = self.history.pop_front_if(expired) {
            overdue = slot;
        }
        let lifetime = DISK_FULL_REPORT.lifetime(cx.patience());
        if self.disk_full_at.is_some_and(|at| cx.now.since(at) < lifetime) {
            return safe;
        }
        let last_word = |node| self.reports.get(&node).map_or(Slot::default(), |it| it.durable);
        // The acceptors can no longer help a silent replica that the trim point has passed.
        let is_lost = |node| {
            self.recent(node, cx).is_none()
                && self.reports.get(&node).is_some_and(|it| it.durable < trimmed)
        };
        let slowest =
            membership.with_role(Role::Replica).filter(|&it| !is_lost(it)).map(last_word).min();
        slowest.unwrap_or_default().max(overdue).min(safe)
    }
}

fn rules_in_use(membership: &Membership) -> Vec<CopyRule> {
    let mut rules = membership.copy_rules();
    membership.placement.shards().iter().filter_map(|shard| rules.remove(shard)).collect()
}
