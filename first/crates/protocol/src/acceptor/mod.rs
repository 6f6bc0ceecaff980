//! The acceptor promises and votes, and remembers both on disk before it says so.
//!
//! It cannot tell from inside whether its disk is the one that it last wrote to. So it starts as a
//! witness, which takes part in elections but gives no vote and no watermark, and becomes a voter
//! when an election has admitted it and it has caught up.

mod catch_up;
mod ledger;

use std::collections::BTreeMap;

use self::catch_up::{CatchUp, Goal, Outcome};
use self::ledger::Ledger;
use crate::disk::{DiskEvent, DiskJob, Record, Recovered, Vote};
use crate::grid::Standing;
use crate::message::{
    Found, Listing, Message, Progress, Report, ToAcceptor, ToBatcher, ToLeader, ToProxy,
};
use crate::status::{AcceptorStatus, Status};
use crate::{
    Ballot, Context, Effect, Epoch, Incarnation, NodeId, Note, Role, ShardId, Slot, Ticket, Time,
};

const HEADERS_PER_PAGE: usize = 4096;
const MAX_LOADS: usize = 16;

pub(crate) struct Acceptor {
    standing: Standing,
    ledger: Ledger,
    /// When the promised ballot last showed a sign of life.
    last_heard: Option<Time>,
    disk_full: bool,
    loads: BTreeMap<Ticket, Load>,
    catch_up: Option<CatchUp>,
    /// How far it has copied for the change of grid with this ticket.
    inherited: (Ticket, Slot),
    next_plea: Time,
}

/// A fetch that is waiting for the disk.
#[derive(PartialEq)]
struct Load {
    from: NodeId,
    asker: Role,
    ticket: Ticket,
    shard: Option<ShardId>,
}

impl Acceptor {
    pub fn new(disk: Recovered, cx: &Context) -> Acceptor {
        let standing = match (disk.whole, cx.settings.trust_disks) {
            (false, _) => Standing::Lost,
            (true, false) => Standing::Restarted,
            (true, true) => Standing::Vouched,
        };
        Acceptor {
            standing,
            ledger: Ledger::new(disk),
            last_heard: None,
            disk_full: false,
            loads: BTreeMap::new(),
            catch_up: None,
            inherited: Default::default(),
            next_plea: Time::default(),
        }
    }

    pub fn on_message(&mut self, from: NodeId, message: ToAcceptor, cx: &mut Context) {
        match message {
            ToAcceptor::Accept { vote, progress } => {
                self.ledger.advance(progress, cx);
                self.on_accept(from, vote, cx);
            }
            ToAcceptor::Watermark { ticket } => self.on_watermark(from, ticket, cx),
            ToAcceptor::Progress(progress) => self.ledger.advance(progress, cx),
            ToAcceptor::Ping { sent } => self.on_ping(from, sent, cx),
            ToAcceptor::Probe { ticket } => self.on_probe(from, ticket, cx),
            ToAcceptor::Prepare { ballot, incarnation, promised } => {
                self.on_prepare(from, ballot, (incarnation, promised), cx);
            }
            ToAcceptor::Admit { ballot, incarnation, sources } => {
                self.on_admit(ballot, incarnation, sources, cx);
            }
            ToAcceptor::Inherit { ticket, columns, through } => {
                self.on_inherit(from, ticket, columns, through, cx);
            }
            ToAcceptor::List { asker, ticket, from: first, through } => {
                let listing = self.list(ticket, first, through, cx);
                cx.send(from, Message::Found(asker, Found::Listing(listing)));
            }
            ToAcceptor::Fetch { asker, ticket, slots, shard } => {
                self.on_fetch(Load { from, asker, ticket, shard }, slots, cx);
            }
        }
    }

    /// Votes unless a higher ballot has been promised. The reply leaves once the vote is on disk.
    fn on_accept(&mut self, from: NodeId, vote: Vote, cx: &mut Context) {
        let Vote { ballot, slot, .. } = vote;
        if ballot < self.ledger.promised() {
            cx.note(Note::MessagesFenced);
            return cx.send(from, Message::Proxy(ToProxy::Ballot(self.ledger.promised())));
        }
        if self.standing != Standing::Voter || self.ledger.is_congested() {
            return;
        }
        // No-ops still pass, so that a leader stays in office and trimming can make room.
        if self.disk_full && !vote.value.batches().is_empty() {
            return cx.note(Note::VotesRefusedForSpace);
        }
        cx.note(Note::VotesCast);
        self.last_heard = Some(cx.now);
        self.ledger.vote(vote);
        self.ledger.reply_once_synced(from, Message::Proxy(ToProxy::Accepted { ballot, slot }));
    }

    fn on_watermark(&self, from: NodeId, ticket: Ticket, cx: &mut Context) {
        if self.standing == Standing::Voter {
            let slot = self.ledger.watermark();
            cx.send(from, Message::Batcher(ToBatcher::Watermark { ticket, slot }));
        }
    }

    fn on_ping(&self, from: NodeId, sent: Time, cx: &mut Context) {
        if self.standing == Standing::Voter && !self.disk_full {
            let backlog = self.ledger.sync_delay(cx);
            cx.send(from, Message::Proxy(ToProxy::Pong { sent, backlog }));
        }
    }

    fn on_probe(&self, from: NodeId, ticket: Ticket, cx: &mut Context) {
        let report = Report {
            incarnation: cx.incarnation,
            standing: self.standing,
            promised: self.ledger.promised(),
            progress: self.ledger.progress(),
            last_heard: self.last_heard.map(|at| cx.now.since(at)),
        };
        cx.send(from, Message::Leader(ToLeader::Report { ticket, report }));
    }

    /// Promises only if nothing has changed since the probe. That makes a leader's quorum a
    /// snapshot: it cannot mix the promise of a run that has since died and forgotten with the
    /// promises of those who have already let that run's successor in.
    fn on_prepare(
        &mut self,
        from: NodeId,
        ballot: Ballot,
        reported: (Incarnation, Ballot),
        cx: &mut Context,
    ) {
        let promised = self.ledger.promised();
        let unchanged = reported == (cx.incarnation, promised) && ballot > promised;
        let repeated = reported.0 == cx.incarnation && ballot == promised;
        if !unchanged && !repeated {
            cx.note(Note::MessagesFenced);
            return cx.send(from, Message::Leader(ToLeader::Fenced { promised }));
        }
        self.last_heard = Some(cx.now);
        self.ledger.promise(ballot);
        let promise = ToLeader::Promise { ballot, incarnation: cx.incarnation };
        self.ledger.reply_once_synced(from, Message::Leader(promise));
    }

    fn on_admit(
        &mut self,
        ballot: Ballot,
        incarnation: Incarnation,
        sources: Vec<(NodeId, Incarnation)>,
        cx: &mut Context,
    ) {
        let meant_for_me = incarnation == cx.incarnation && ballot <= self.ledger.promised();
        if meant_for_me && self.standing != Standing::Voter && self.catch_up.is_none() {
            let from = self.ledger.progress().trimmed.next();
            self.catch_up = Some(CatchUp::new(Goal::Rejoin { sources }, from, cx));
        }
    }

    /// Says how far it has copied, and sets about the rest. The leader keeps asking.
    fn on_inherit(
        &mut self,
        leader: NodeId,
        ticket: Ticket,
        columns: Vec<usize>,
        through: Slot,
        cx: &mut Context,
    ) {
        if self.must_rejoin(cx) {
            return;
        }
        if self.inherited.0 != ticket {
            (self.inherited, self.catch_up) = ((ticket, Slot::default()), None);
        }
        cx.send(leader, self.report_inherited(cx));
        if self.inherited.1 < through && self.catch_up.is_none() {
            let goal = Goal::Inherit { leader, columns, through };
            self.catch_up = Some(CatchUp::new(goal, self.inherited.1.next(), cx));
        }
    }

    fn report_inherited(&self, cx: &Context) -> Message {
        let (ticket, through) = self.inherited;
        Message::Leader(ToLeader::Inherited { ticket, incarnation: cx.incarnation, through })
    }

    fn list(&self, ticket: Ticket, from: Slot, through: Slot, cx: &Context) -> Listing {
        let mut in_range = self.ledger.votes_from(from).take_while(|vote| vote.slot <= through);
        let votes = in_range.by_ref().take(HEADERS_PER_PAGE).cloned().collect();
        Listing {
            ticket,
            incarnation: cx.incarnation,
            standing: self.standing,
            trimmed: self.ledger.progress().trimmed,
            from,
            through: in_range.next().map_or(through, |left_out| left_out.slot.previous()),
            votes,
        }
    }

    fn on_fetch(&mut self, load: Load, slots: Vec<Slot>, cx: &mut Context) {
        if self.loads.len() < MAX_LOADS && !self.loads.values().any(|other| *other == load) {
            // The disk takes jobs in order, so the load sees every vote that has been listed.
            self.ledger.flush(cx);
            let ticket = cx.ticket();
            self.loads.insert(ticket, load);
            cx.effects.push(Effect::Disk(DiskJob::Load(ticket, slots)));
        }
    }

    fn on_loaded(&mut self, job: Ticket, mut votes: Vec<Vote>, cx: &mut Context) {
        let Some(Load { from, asker, ticket, shard }) = self.loads.remove(&job) else { return };
        if let Some(shard) = shard {
            votes.iter_mut().for_each(|vote| vote.value = vote.value.for_shard(shard));
        }
        cx.send(from, Message::Found(asker, Found::Votes { ticket, votes }));
    }

    pub fn on_found(&mut self, from: NodeId, found: Found, cx: &mut Context) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.on_found(from, found, &mut self.ledger, cx);
        }
    }

    pub fn on_disk(&mut self, event: DiskEvent, cx: &mut Context) {
        match event {
            DiskEvent::Synced(ticket) => self.ledger.on_synced(ticket, cx),
            DiskEvent::Loaded(ticket, votes) => self.on_loaded(ticket, votes, cx),
            DiskEvent::Full(full) => self.disk_full = full,
        }
    }

    /// Having caught up in an earlier epoch says nothing of this one, in which an earlier run may
    /// have voted before the disk was rolled back. So only a run that the entry names may vote.
    pub fn on_membership(&mut self, before: Epoch, cx: &mut Context) {
        self.ledger.record(Record::Membership(cx.membership.clone()));
        self.catch_up = None;
        let grid = &cx.membership.grid;
        let new_seat = grid.seated.get(&cx.me).filter(|(since, _)| *since > before);
        let moved = new_seat.is_some() || grid.column_of(cx.me).is_none();
        let known = grid.known_runs.get(&cx.me) == Some(&cx.incarnation);
        if new_seat.is_some_and(|&(_, copier)| copier == cx.incarnation) {
            self.standing = Standing::Voter;
        } else if (moved || !known) && self.standing == Standing::Voter {
            self.standing = Standing::Restarted;
        }
    }

    /// An operator's word that the disk was not rolled back.
    pub fn vouch(&mut self) -> Result<(), String> {
        match self.standing {
            Standing::Lost => return Err("its disk is empty or damaged; it must catch up".into()),
            Standing::Restarted => self.standing = Standing::Vouched,
            Standing::Voter | Standing::Vouched => {}
        }
        Ok(())
    }

    pub fn poll(&mut self, cx: &mut Context) {
        self.poll_catch_up(cx);
        let asking = self.must_rejoin(cx) && self.catch_up.is_none();
        if (asking || self.disk_full) && cx.every(&mut self.next_plea, cx.patience()) {
            cx.tell_leaders(if asking { ToLeader::Rejoin } else { ToLeader::DiskFull });
        }
        self.ledger.flush(cx);
    }

    fn poll_catch_up(&mut self, cx: &mut Context) {
        let Some(catch_up) = &mut self.catch_up else { return };
        let Some(outcome) = catch_up.poll(&mut self.ledger, self.disk_full, cx) else { return };
        self.catch_up = None;
        match outcome {
            Outcome::Failed => {}
            Outcome::Rejoined => {
                cx.note(Note::Rejoins);
                tracing::info!(was = %self.standing, "caught up, and voting again");
                self.standing = Standing::Voter;
            }
            Outcome::Inherited { leader, through } => {
                self.inherited.1 = through;
                cx.send(leader, self.report_inherited(cx));
            }
        }
    }

    fn must_rejoin(&self, cx: &Context) -> bool {
        self.standing != Standing::Voter && cx.membership.grid.column_of(cx.me).is_some()
    }

    pub fn status(&self, status: &mut Status, cx: &Context) {
        let Progress { trimmed, .. } = self.ledger.progress();
        status.acceptor = Some(AcceptorStatus {
            standing: self.standing,
            promised: self.ledger.promised(),
            watermark: self.ledger.watermark(),
            trimmed,
            votes: self.ledger.vote_count() as u64,
        });
        if self.disk_full {
            status.waiting.push("its disk is full, so it is not voting until there is room".into());
        }
        if self.must_rejoin(cx) {
            status.waiting.push(match self.catch_up {
                Some(_) => "copying its column's votes before it votes".into(),
                None => format!("not voting ({}) until an election admits it", self.standing),
            });
        }
    }
}
