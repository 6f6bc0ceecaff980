//! The source's side of catch-up: answers a lagging peer, or an operator who is taking a backup.
//!
//! Each question renews a *hold*, which keeps the files being read from being replaced or deleted
//! for a limited time. An operator asks one question at a time, so its hold also lasts while the answer
//! waits for the disk or is on its way, until the next question shows that it has arrived. Peers also report how far their disks reach, and the journal is kept from
//! there in case one goes away. An archiver reports how far it has stored in the same way, and takes no hold.

use std::collections::{BTreeMap, VecDeque};

use gridlog_protocol::timeouts::{ARCHIVER_OUTAGE, STATE_TRANSFER_HOLD, backup_answer_transit};
use gridlog_protocol::wire::catch_up::{Answer, Question};
use gridlog_protocol::wire::frontend::Response;
use gridlog_protocol::wire::message::{Message, ToReplica};
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::{ConnId, NodeId, Slot, Tag, Ticket, Time};

use crate::job::{Archive, Hold, Job, Readers};
use crate::role::JobContext;

/// Questions beyond this many are dropped, and will be asked again.
const MAX_UNANSWERED: usize = 2 * super::window::MOST_CHUNKS;
/// The disk is given at most this many at a time that ask for data. Each
/// answer may take over a megabyte, and waits in memory until the role has sent it.
const MAX_READING: usize = 16;
/// A salvage uses one connection at a time to each replica, and older ones are forgotten.
const MAX_SALVAGERS: usize = 16;
/// The journal is kept for this many archives, and the one that was heard from least recently is forgotten.
const MAX_ARCHIVES: usize = 4;

#[derive(Default)]
pub(crate) struct CatchUpSource {
    /// For each question that the disk has, whether it asks for data. The disk answers in order.
    reading: VecDeque<bool>,
    waiting: VecDeque<(NodeId, Ticket, Question)>,
    /// Operators' questions that the disk has not answered yet, each with where to send the answer
    /// and what it holds.
    orders: BTreeMap<Ticket, ((ConnId, Tag), Hold)>,
    /// The latest connections that have sent [`Question::DespiteDivergence`].
    salvagers: VecDeque<ConnId>,
    /// When the hold on the journal expires, and when the hold on the snapshots does.
    journal_until: Option<Time>,
    snapshots_until: Option<Time>,
    /// For each operator whose last answer may still be on its way, what that holds and until when.
    in_transit: BTreeMap<ConnId, (Hold, Time)>,
    /// What each peer last said was durable, if it has since this process started. An absent peer's
    /// entry stays until it is removed from the membership.
    peers_durable: BTreeMap<NodeId, Option<Slot>>,
    /// The archives, most recently heard from first, each with the time until which it is recent.
    archives: VecDeque<(Archive, Time)>,
    /// Until when the journal is kept for archives that only an earlier process heard from.
    earlier_archives_until: Option<Time>,
}

impl CatchUpSource {
    pub fn new(peers: Vec<NodeId>, cx: &mut JobContext) -> CatchUpSource {
        let peers_durable = peers.into_iter().map(|peer| (peer, None)).collect();
        let earlier_archives_until = Some(cx.now + ARCHIVER_OUTAGE);
        let source = CatchUpSource { peers_durable, earlier_archives_until, ..Default::default() };
        source.tell_disk_of_readers(cx);
        source
    }

    pub fn on_question(
        &mut self,
        to: NodeId,
        ticket: Ticket,
        question: Question,
        cx: &mut JobContext,
    ) {
        self.hold(hold_for(&question), cx);
        if self.has_room() {
            self.waiting.push_back((to, ticket, question));
            self.read_next(cx);
        }
    }

    fn has_room(&self) -> bool {
        self.reading.len() + self.waiting.len() < MAX_UNANSWERED
    }

    fn read_next(&mut self, cx: &mut JobContext) {
        while self.reading.iter().filter(|&&is_for_data| is_for_data).count() < MAX_READING
            && let Some((to, ticket, question)) = self.waiting.pop_front()
        {
            self.reading.push_back(!matches!(question, Question::Hold { .. }));
            cx.assign(Job::Answer { to, ticket, question });
        }
    }

    pub fn admit_salvager(
        &mut self,
        (conn, tag): (ConnId, Tag),
        on_disk: Slot,
        cx: &mut JobContext,
    ) {
        self.salvagers.truncate(MAX_SALVAGERS - 1);
        self.salvagers.push_front(conn);
        cx.answer(conn, &Response::ReplicaAnswer { tag, answer: Answer::OnDisk(on_disk) });
    }

    pub fn is_salvager(&self, conn: ConnId) -> bool {
        self.salvagers.contains(&conn)
    }

    /// Handles an operator's question. `question` is `None` if the replica is not fit to be copied.
    pub fn on_order(
        &mut self,
        from: (ConnId, Tag),
        question: Option<Question>,
        cx: &mut JobContext,
    ) {
        let Some(question) = question.filter(|_| self.has_room()) else {
            return cx
                .answer(from.0, &Response::ReplicaAnswer { tag: from.1, answer: Answer::Unable });
        };
        if let Question::Follow { archive, stored, .. } = question {
            self.on_archived(archive, stored, cx);
        }
        let ticket = cx.ticket();
        self.orders.insert(ticket, (from, hold_for(&question)));
        self.on_question(cx.me, ticket, question, cx);
        let before = self.held();
        self.in_transit.remove(&from.0);
        self.tell_disk(before, cx);
    }

    pub fn on_answered(&mut self, to: NodeId, ticket: Ticket, answer: Answer, cx: &mut JobContext) {
        self.reading.pop_front();
        self.read_next(cx);
        if matches!(answer, Answer::Files { .. }) {
            self.hold(Hold::Everything, cx);
        }
        if to == cx.me
            && let Some(((conn, tag), what)) = self.orders.remove(&ticket)
        {
            let bytes = match &answer {
                Answer::Chunk(bytes) => bytes.len(),
                Answer::Slots { values, .. } => values.iter().map(Value::size_bytes).sum(),
                _ => 0,
            };
            self.hold(what, cx);
            if what != Hold::Nothing {
                let lifetime = STATE_TRANSFER_HOLD.lifetime(cx.settings.patience);
                let until = cx.now + lifetime + backup_answer_transit(bytes);
                self.in_transit.insert(conn, (what, until));
            }
            return cx.answer(conn, &Response::ReplicaAnswer { tag, answer });
        }
        cx.send(to, Message::Replica(ToReplica::Answer { ticket, answer }));
    }

    pub fn on_peer_durable(&mut self, peer: NodeId, slot: Slot, cx: &mut JobContext) {
        if self.peers_durable.insert(peer, Some(slot)) != Some(Some(slot)) {
            self.tell_disk_of_readers(cx);
        }
    }

    fn on_archived(&mut self, id: u64, stored: Slot, cx: &mut JobContext) {
        let archive = Archive { id, stored, is_recent: true };
        let is_news = self.archives.iter().all(|&(known, _)| known != archive);
        self.archives.retain(|(other, _)| other.id != id);
        self.archives.truncate(MAX_ARCHIVES - 1);
        self.archives.push_front((archive, cx.now + ARCHIVER_OUTAGE));
        if is_news {
            self.tell_disk_of_readers(cx);
        }
    }

    pub fn on_membership(&mut self, cx: &mut JobContext) {
        let before = self.peers_durable.len();
        self.peers_durable.retain(|peer, _| cx.membership.nodes.contains_key(peer));
        if self.peers_durable.len() < before {
            self.tell_disk_of_readers(cx);
        }
    }

    fn tell_disk_of_readers(&self, cx: &mut JobContext) {
        cx.assign(Job::KeepJournalFor(Readers {
            peers: self.peers_durable.values().copied().collect(),
            archives: self.archives.iter().map(|&(archive, _)| archive).collect(),
            has_outwaited_archives: self.earlier_archives_until.is_none(),
        }));
    }

    pub fn hold(&mut self, what: Hold, cx: &mut JobContext) {
        if what == Hold::Nothing {
            return;
        }
        let before = self.held();
        let until = Some(cx.now + STATE_TRANSFER_HOLD.lifetime(cx.settings.patience));
        self.journal_until = self.journal_until.max(until);
        if what == Hold::Everything {
            self.snapshots_until = self.snapshots_until.max(until);
        }
        self.tell_disk(before, cx);
    }

    pub fn poll(&mut self, cx: &mut JobContext) {
        let before = self.held();
        let is_answering = self.orders.values().any(|&(_, what)| what != Hold::Nothing);
        for until in [&mut self.journal_until, &mut self.snapshots_until] {
            until.take_if(|until| !is_answering && cx.due(*until));
        }
        self.in_transit.retain(|_, &mut (_, until)| !cx.due(until));
        self.tell_disk(before, cx);

        let mut is_news = self.earlier_archives_until.take_if(|until| cx.due(*until)).is_some();
        for (archive, until) in self.archives.iter_mut().filter(|(it, _)| it.is_recent) {
            archive.is_recent = !cx.due(*until);
            is_news |= !archive.is_recent;
        }
        if is_news {
            self.tell_disk_of_readers(cx);
        }
    }

    fn held(&self) -> Hold {
        let renewed = match (self.journal_until, self.snapshots_until) {
            (_, Some(_)) => Hold::Everything,
            (Some(_), None) => Hold::Journal,
            (None, None) => Hold::Nothing,
        };
        self.in_transit.values().map(|&(what, _)| what).fold(renewed, Hold::max)
    }

    fn tell_disk(&self, before: Hold, cx: &mut JobContext) {
        if self.held() != before {
            cx.assign(Job::Hold(self.held()));
        }
    }
}

fn hold_for(question: &Question) -> Hold {
    match question {
        Question::Checkpoint
        | Question::RetainedCheckpoint { .. }
        | Question::Chunk { .. }
        | Question::Hold { snapshots: true } => Hold::Everything,
        Question::Follow { .. } => Hold::Nothing,
        _ => Hold::Journal,
    }
}
