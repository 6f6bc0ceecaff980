//! Carrying out a change of membership.
//!
//! Acceptors that gain a seat copy the chosen votes while the log runs on. Then the log pauses for
//! the few slots that they still lack, and the new membership takes the next slot. Until that slot
//! is chosen, nothing has changed.
//!
//! If a replica is leaving, the pause also lasts until the others of its shard have every slot on
//! disk. Any leader of this epoch, even one that is deposed and does not know it, may still trim
//! the log on the strength of the one that leaves. The same goes for a shard that is about to be
//! given its first partitions, which such a leader does not wait for at all, and for every shard if
//! the write quorum rises, since such a leader waits for fewer copies than the new grid promises.
//!
//! The first pause is short, so that a node which has failed holds up no writes. If it runs out, the
//! log runs on while the leader times how long the others take to hold that pause's last slot. The
//! next pause may last twice as long as that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::election::Probe;
use super::flags::flags_of;
use super::term::Term;
use super::trim::Checkpoints;
use super::vet::Copies;
use crate::grid::Standing;
use crate::membership::{CopyRule, Repair};
use crate::wire::frontend::Response;
use crate::wire::message::{Message, ToAcceptor, ToReplica};
use crate::{
    Ballot, ConnId, Context, Epoch, Grid, Incarnation, Membership, NodeId, ShardId, Slot, Tag,
    Ticket, Time, timeouts,
};

/// The log pauses once the copies are within this many slots of it, or have stopped gaining on it.
const CLOSE_ENOUGH_SLOTS: u64 = 128;
/// A repair gets only one pause, so it also waits for a round of copying that takes half of that or
/// less. It stops waiting after this many rounds that have not gained on the log.
const MOST_ROUNDS_WITHOUT_GAIN: u32 = 8;

pub(super) struct Change {
    pub next: Arc<Membership>,
    /// The next epoch begins with an election, so the change waits until one could be won.
    pub probe: Probe,
    asker: Asker,
    ticket: Ticket,
    heirs: BTreeMap<NodeId, Heir>,
    copies: Copies,
    /// Those of the next membership.
    rules: BTreeMap<ShardId, CopyRule>,
    /// How far the heirs have been asked to copy.
    target: Slot,
    phase: Phase,
    /// How long the next pause may last.
    pause: Duration,
    /// What is left of [`MOST_ROUNDS_WITHOUT_GAIN`]. Zero unless this is a repair.
    rounds_left: u32,
    resend: Time,
    /// When to ask the replicas that stay how far they are.
    next_roll_call: Time,
    /// When the heirs last reached a target.
    advanced: Time,
    /// Since when the next grid has lacked an election quorum.
    unelectable_since: Option<Time>,
}

pub(super) enum Asker {
    Operator((ConnId, Tag)),
    Upgrade,
    /// See [`places`](super::places) and [`flags`](super::flags).
    Correction,
    Healer(Repair),
}

#[derive(Clone, Copy)]
enum Phase {
    /// The log runs. It was `gap_slots` ahead when the heirs last reached their target.
    Copying { gap_slots: u64 },
    /// No slot is given out. The heirs had them all at `copied`, and the replicas are awaited.
    Paused { since: Time, copied: Option<Time> },
    /// The log runs again after a pause that began at `since`, and had `last` as its last slot.
    Timing { since: Time, last: Slot },
}

impl Phase {
    const FIRST: Phase = Phase::Copying { gap_slots: u64::MAX };
}

#[derive(Default)]
struct Heir {
    columns: Vec<usize>,
    copied: Option<Copied>,
    /// For how long it has been asked without answering. Nobody is asked during an election.
    silence: Duration,
    has_restarted: bool,
}

/// An heir's report. See [`ToLeader::Inherited`](crate::wire::message::ToLeader::Inherited).
#[derive(Clone, Copy)]
pub(super) struct Copied {
    pub run: Incarnation,
    pub copier: Incarnation,
    pub through: Slot,
}

pub(super) enum Step {
    Wait,
    Propose(Box<Membership>),
    Fail(String),
}

impl Change {
    pub fn new(next: Arc<Membership>, copies: Copies, asker: Asker, cx: &mut Context) -> Change {
        let (old, new) = (&cx.membership.grid, &next.grid);
        let heirs = new.acceptors().filter_map(|node| {
            let columns = old.inheritance(new, node);
            let moves = old.column_of(node) != new.column_of(node) || !columns.is_empty();
            moves.then_some((node, Heir { columns, ..Heir::default() }))
        });
        let heirs = heirs.collect();
        let (ticket, target, now) = (cx.ticket(), Slot::default(), cx.now);
        Change {
            rules: next.copy_rules(),
            next,
            probe: Probe::new(cx),
            asker,
            ticket,
            heirs,
            copies,
            target,
            phase: Phase::FIRST,
            pause: timeouts::change_pause(cx),
            rounds_left: 0,
            resend: now,
            next_roll_call: now,
            advanced: now,
            unelectable_since: None,
        }
    }

    /// The change that raises the format to the oldest that this release serves, and alters nothing else.
    ///
    /// It needs no operator: a release that lacks the new format cannot connect to this one, so every
    /// node that hears of the change can follow it. Its slot is the *seam*, at which replicas change rules.
    pub fn upgrade(cx: &mut Context) -> Change {
        let (format, epoch) = (cx.formats.oldest, Epoch(cx.membership.epoch.0 + 1));
        tracing::info!(from = %cx.membership.format, to = %format, "raising the log's format");
        let next = Membership { format, epoch, ..Membership::clone(&cx.membership) };
        Change::new(Arc::new(next), Copies::new(), Asker::Upgrade, cx)
    }

    /// A repair gets one pause of the log, which is the first pause with so many `doublings`.
    pub fn of_healer(
        next: Arc<Membership>,
        copies: Copies,
        repair: Repair,
        doublings: u32,
        cx: &mut Context,
    ) -> Change {
        let change = Change::new(next, copies, Asker::Healer(repair), cx);
        let pause = change.pause * (1 << doublings);
        Change { pause, rounds_left: MOST_ROUNDS_WITHOUT_GAIN, ..change }
    }

    pub fn repair(&self) -> Option<&Repair> {
        if let Asker::Healer(repair) = &self.asker { Some(repair) } else { None }
    }

    /// Whether another change may take its place: it has not yet paused the log, and is a repair, or a
    /// correction that waits for a quorum which the other change may bring.
    pub fn gives_way(&self) -> bool {
        let is_stuck = matches!(self.asker, Asker::Correction) && self.unelectable_since.is_some();
        (self.repair().is_some() || is_stuck) && matches!(self.phase, Phase::Copying { .. })
    }

    pub fn pauses_log(&self) -> bool {
        matches!(self.phase, Phase::Paused { .. })
    }

    pub fn on_inherited(&mut self, from: NodeId, ticket: Ticket, copied: Copied) {
        if let Some(heir) = self.heirs.get_mut(&from).filter(|_| ticket == self.ticket) {
            heir.has_restarted |= heir.copied.is_some_and(|it| it.run != copied.run);
            (heir.copied, heir.silence) = (Some(copied), Duration::ZERO);
        }
    }

    pub fn poll(&mut self, term: &Term, checkpoints: &Checkpoints, cx: &mut Context) -> Step {
        if let Some(reason) = self.obstacle(cx) {
            return Step::Fail(reason);
        }
        if !(self.probe.poll(cx) && self.could_elect(cx)) {
            return self.wait_for_quorum(cx);
        }
        self.unelectable_since = None;
        // A new ballot may have dropped that slot, and a full log would not give it out again.
        if let Phase::Timing { last, .. } = &mut self.phase {
            *last = term.last().min(*last);
        }
        if self.slow_heir(self.target).is_none() {
            let began = std::mem::replace(&mut self.advanced, cx.now);
            self.set_next_target(cx.now.since(began), term, cx);
        }
        let step = match self.phase {
            Phase::Copying { .. } => Step::Wait,
            Phase::Paused { since, copied } => {
                self.poll_pause(since, copied, term, checkpoints, cx)
            }
            Phase::Timing { since, last } => self.poll_timing(since, last, term, checkpoints, cx),
        };
        if matches!(step, Step::Wait) {
            self.ask_heirs(cx);
        }
        step
    }

    /// The heirs have reached their target, in a round that `took` so long. This pauses the log if they
    /// are close to it.
    fn set_next_target(&mut self, took: Duration, term: &Term, cx: &Context) {
        let committed = term.committed();
        if let Phase::Copying { gap_slots: before } = self.phase {
            let gap_slots = committed.since(self.target);
            let is_close = gap_slots < CLOSE_ENOUGH_SLOTS || gap_slots > before - before / 8;
            self.rounds_left = self.rounds_left.saturating_sub((gap_slots >= before).into());
            let may_fit = took <= self.pause / 2 || self.rounds_left == 0;
            self.phase = match is_close && may_fit || self.heirs.is_empty() {
                true => Phase::Paused { since: cx.now, copied: None },
                false => Phase::Copying { gap_slots },
            };
        }
        let target = match self.phase {
            Phase::Copying { .. } => committed,
            // Each round of copying costs syncs, so the heirs wait for all the slots that matter.
            Phase::Paused { .. } if committed == term.last() => committed,
            Phase::Timing { last, .. } if committed >= last => last,
            Phase::Paused { .. } | Phase::Timing { .. } => return,
        };
        if target > self.target {
            (self.target, self.resend) = (target, cx.now);
        }
    }

    /// Proposes the entry, once the heirs and the replicas that stay hold every slot before it.
    fn poll_pause(
        &mut self,
        since: Time,
        mut copied: Option<Time>,
        term: &Term,
        checkpoints: &Checkpoints,
        cx: &mut Context,
    ) -> Step {
        let last = term.last();
        if term.committed() == last && self.slow_heir(last).is_none() {
            if self.slow_shard(last, checkpoints, cx).is_none() {
                return Step::Propose(Box::new(self.entry(term, checkpoints, cx)));
            }
            copied.get_or_insert(cx.now);
            self.call_roll(term, cx);
        }
        let saved_by = copied.map(|at| at + timeouts::change_save_wait(cx)).unwrap_or_default();
        if !cx.due(saved_by.max(since + self.pause)) {
            self.phase = Phase::Paused { since, copied };
            return Step::Wait;
        }
        if self.repair().is_some() {
            return Step::Fail("the last slots took too long to reach the disks".into());
        }
        self.phase = Phase::Timing { since, last };
        self.poll_timing(since, last, term, checkpoints, cx)
    }

    /// Sets the length of the next pause, once the last one's slots are where they had to be.
    fn poll_timing(
        &mut self,
        since: Time,
        last: Slot,
        term: &Term,
        checkpoints: &Checkpoints,
        cx: &mut Context,
    ) -> Step {
        let longest = timeouts::longest_change_pause(cx);
        // A replica that does not report at all is down, and not slow.
        let silent_shard = self.slow_shard(Slot::default(), checkpoints, cx);
        let trouble = if let Some(shard) = silent_shard.or(self.slow_shard(last, checkpoints, cx)) {
            self.call_roll(term, cx);
            format!("the replicas of shard {shard} lag too far; check their disks, and retry")
        } else if let Some(heir) = self.slow_heir(last) {
            let name = self.next.name_of(heir);
            format!("{name} copies votes too slowly; check the acceptors' disks, and retry")
        } else if term.committed() < last || self.pause >= longest {
            "the last slots took too long to reach the disks; check those, and retry".into()
        } else {
            self.pause = (cx.now.since(since).max(self.pause) * 2).min(longest);
            self.phase = Phase::FIRST;
            cx.wake_soon();
            return Step::Wait;
        };
        if silent_shard.is_some() || cx.due(since + longest) {
            Step::Fail(trouble)
        } else {
            Step::Wait
        }
    }

    /// An heir that has not copied all the votes up to `slot`.
    fn slow_heir(&self, slot: Slot) -> Option<NodeId> {
        let lacks = |heir: &Heir| heir.copied.is_none_or(|it| it.through < slot);
        self.heirs.iter().find(|(_, heir)| lacks(heir)).map(|(&node, _)| node)
    }

    /// A shard of which too few of the replicas that stay have lately reported `slot` as durable.
    fn slow_shard(&self, slot: Slot, checkpoints: &Checkpoints, cx: &Context) -> Option<ShardId> {
        let holds = |node| checkpoints.durable_under(node, &self.next, cx) >= Some(slot);
        let is_short = |&(shard, needed): &_| match needed {
            1 => !self.next.replicas_of(shard).any(holds),
            _ => !self.rules[&shard].saved_by_enough(holds),
        };
        self.copies.iter().copied().find(is_short).map(|(shard, _)| shard)
    }

    fn ask_heirs(&mut self, cx: &mut Context) {
        let period = timeouts::request_resend(cx);
        if cx.every(&mut self.resend, period) {
            for (&node, Heir { columns, silence, .. }) in &mut self.heirs {
                let (ticket, columns, through) = (self.ticket, columns.clone(), self.target);
                cx.send(node, Message::Acceptor(ToAcceptor::Inherit { ticket, columns, through }));
                *silence += period;
            }
        }
    }

    /// Has the replicas that stay report at once.
    fn call_roll(&mut self, term: &Term, cx: &mut Context) {
        if cx.every(&mut self.next_roll_call, timeouts::change_save_poll(cx)) {
            for replica in self.copies.iter().flat_map(|&(shard, _)| self.next.replicas_of(shard)) {
                let slot = term.committed();
                cx.send(replica, Message::Replica(ToReplica::Committed { slot }));
            }
        }
    }

    /// Whether the next grid has an election quorum, once the heirs are seated. An acceptor whose
    /// address changes does not count, since it must restart there.
    fn could_elect(&self, cx: &Context) -> bool {
        let stays = |node| cx.membership.nodes[&node].address == self.next.nodes[&node].address;
        let seated = |node| self.heirs.contains_key(&node).then_some(Standing::Voter);
        let standing =
            |node| seated(node).or(self.probe.standing_after_change(node)).filter(|_| stays(node));
        self.next.grid.is_election_quorum(standing)
    }

    fn wait_for_quorum(&mut self, cx: &mut Context) -> Step {
        if self.pauses_log() {
            self.phase = Phase::FIRST;
        }
        let since = *self.unelectable_since.get_or_insert(cx.now);
        if !cx.due(since + timeouts::change_quorum_wait(cx)) {
            return Step::Wait;
        }
        let why = self.probe.obstacle(cx).unwrap_or("too few of its acceptors are voting".into());
        Step::Fail(format!("the new membership could elect no leader: {why}"))
    }

    fn obstacle(&self, cx: &Context) -> Option<String> {
        let silent =
            self.heirs.iter().find(|(_, h)| h.silence > timeouts::vote_transfer_silence(cx));
        if let Some((&node, _)) = silent {
            let name = self.next.name_of(node);
            return Some(format!(
                "{name} must be running and caught up to take its new seat, on a working disk with room"
            ));
        }
        // A spare times its own copy, so one that keeps crashing would never find that it is stalled.
        let is_spare = |node| cx.membership.grid.column_of(node).is_none();
        let restarted = self.heirs.iter().find(|&(&node, it)| it.has_restarted && is_spare(node));
        if let Some((&node, _)) = restarted.filter(|_| self.repair().is_some()) {
            return Some(format!("{} restarted while it copied votes", self.next.name_of(node)));
        }
        (cx.now.since(self.advanced) > timeouts::vote_transfer_limit(cx))
            .then(|| "the votes could not be copied: check that every column has a quorum".into())
    }

    fn entry(&self, term: &Term, checkpoints: &Checkpoints, cx: &Context) -> Membership {
        let mut next = Membership {
            log: cx.log,
            since: term.committed().next(),
            former_names: cx.membership.names_missing_from(&self.next),
            moved: cx.membership.members_moved_by(&self.next),
            flags: flags_of(&self.next, checkpoints, cx),
            ..Membership::clone(&self.next)
        };
        next.carry_unseated(&cx.membership);
        let (mut seated, mut known_runs) =
            (cx.membership.grid.seated.clone(), cx.membership.grid.known_runs.clone());
        seated.retain(|&node, _| next.grid.column_of(node).is_some());
        known_runs.retain(|node, _| seated.contains_key(node));
        // A run that merely answered the probe may be one that has been replaced.
        let mut roster = term.roll.roster.clone();
        roster.keep_seats_of(&next.grid);
        for (&node, heir) in &self.heirs {
            let Copied { run, copier, .. } =
                heir.copied.expect("every heir has reached the target");
            seated.insert(node, (next.epoch, copier));
            known_runs.insert(node, run);
            roster.enter(node, Ballot::opening(next.epoch));
        }
        next.grid = Grid { seated, known_runs, roster, ..next.grid };
        next
    }

    /// The epoch has changed, so this tells the operator what became of the change. Only the
    /// membership of the change's own epoch shows that: a later one may have undone it.
    pub fn on_membership(self, cx: &mut Context) {
        if cx.membership.epoch != self.next.epoch {
            self.abandon(cx);
        } else if self.became(&cx.membership) {
            self.finish(Ok(()), cx);
        } else {
            self.finish(Err("another change came first; retry".into()), cx);
        }
    }

    /// Whether `membership` is what the operator asked for.
    fn became(&self, membership: &Membership) -> bool {
        let &Membership { log, since, .. } = membership;
        let mut asked = Membership { log, since, ..Membership::clone(&self.next) };
        asked.grid.seated = membership.grid.seated.clone();
        asked.grid.known_runs = membership.grid.known_runs.clone();
        asked.grid.roster = membership.grid.roster.clone();
        asked.former_names = membership.former_names.clone();
        asked.moved = membership.moved.clone();
        asked.flags = membership.flags.clone();
        if asked.is_shrunk() && membership.is_shrunk() {
            asked.healing.unseated = membership.healing.unseated.clone();
        }
        asked == *membership
    }

    /// The leader cannot know the outcome. Another leader may find the entry and have it chosen.
    pub fn abandon(self, cx: &mut Context) {
        if let Asker::Operator((conn, tag)) = self.asker {
            cx.answer(conn, &Response::InDoubt { tag });
        }
    }

    /// An error promises that the change has not been made and never will be.
    pub fn finish(self, outcome: Result<(), String>, cx: &mut Context) {
        match (self.asker, outcome) {
            (Asker::Operator((conn, tag)), outcome) => {
                cx.answer(conn, &Response::Done { tag, outcome })
            }
            (Asker::Healer(_) | Asker::Correction, Ok(())) => {}
            (Asker::Correction, Err(why)) => tracing::warn!("the correction was not made: {why}"),
            (Asker::Healer(_), Err(why)) => tracing::warn!("healing: the attempt failed: {why}"),
            (Asker::Upgrade, Ok(())) => {
                tracing::info!(to = %self.next.format, "raised the log's format")
            }
            (Asker::Upgrade, Err(why)) => {
                tracing::warn!("the log's format was not raised this time: {why}")
            }
        }
    }
}
