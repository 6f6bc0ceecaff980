//! The roles of one node, behind one door.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::acceptor::Acceptor;
use crate::batcher::Batcher;
use crate::disk::{DiskEvent, Recovered};
use crate::frontend::{Admin, Refusal, Request, Response, Welcome};
use crate::leader::Leader;
use crate::message::{Envelope, Found, Message};
use crate::proxy::Proxy;
use crate::replica::{self, Replica};
use crate::status::Status;
use crate::{
    ConnId, Context, Effect, Membership, NodeId, Note, Principal, Role, Tag, Time, unbatcher,
};

/// A driver sets the clocks in [`cx`](Self::cx), reports a round of events, calls
/// [`poll`](Self::poll), and carries out the effects. The longer the round, the larger the batches.
pub struct Host {
    pub cx: Context,
    batcher: Option<Batcher>,
    leader: Option<Leader>,
    proxy: Option<Proxy>,
    acceptor: Option<Acceptor>,
    replica: Option<Replica>,
    clients: BTreeMap<ConnId, Principal>,
    /// When each node of another epoch may next be told of this one's.
    next_gossip: BTreeMap<NodeId, Time>,
    next_hello: Time,
    draining_since: Option<Time>,
}

impl Host {
    /// `votes` is what the disk held, if this node is an acceptor.
    pub fn new(mut cx: Context, votes: Option<Recovered>) -> Host {
        let roles = cx.membership.nodes.get(&cx.me).expect("a host is a member").roles.clone();
        assert_eq!(roles.contains(&Role::Acceptor), votes.is_some());
        // An acceptor must not go back to an epoch that it has left.
        let on_disk = votes.as_ref().and_then(|disk| disk.membership.clone());
        let recorded = on_disk.as_ref().map(|membership| membership.epoch).unwrap_or_default();
        if let Some(later) = on_disk.filter(|known| known.epoch > cx.membership.epoch) {
            cx.membership = later.clone();
            cx.effects.push(Effect::Membership(later));
        }
        let mut acceptor = votes.map(|disk| Acceptor::new(disk, &cx));
        if let Some(acceptor) = acceptor.as_mut().filter(|_| recorded < cx.membership.epoch) {
            acceptor.on_membership(recorded, &mut cx);
        }
        Host {
            batcher: roles.contains(&Role::Batcher).then(|| Batcher::new(&cx)),
            leader: roles.contains(&Role::Leader).then(|| Leader::new(&cx)),
            proxy: roles.contains(&Role::Proxy).then(|| Proxy::new(&cx)),
            acceptor,
            replica: roles.contains(&Role::Replica).then(|| Replica::new(&mut cx)),
            clients: BTreeMap::new(),
            next_gossip: BTreeMap::new(),
            next_hello: cx.now,
            draining_since: None,
            cx,
        }
    }

    pub fn on_message(&mut self, from: NodeId, Envelope { epoch, message }: Envelope) {
        self.cx.note(Note::MessagesReceived);
        if let Message::Membership(membership) = message {
            return self.adopt(membership);
        }
        if epoch != self.cx.membership.epoch {
            self.gossip(from, epoch < self.cx.membership.epoch);
            // So whatever counts towards a quorum comes from the grid that it is counted in.
            if message.involves_acceptor() {
                return;
            }
        }
        self.dispatch(from, message);
        if let Some(membership) = self.cx.announced.take() {
            self.adopt(membership);
        }
    }

    fn dispatch(&mut self, from: NodeId, message: Message) -> Option<()> {
        let cx = &mut self.cx;
        match message {
            Message::Batcher(message) => self.batcher.as_mut()?.on_message(from, message, cx),
            Message::Leader(message) => self.leader.as_mut()?.on_message(from, message, cx),
            Message::Proxy(message) => self.proxy.as_mut()?.on_message(from, message, cx),
            Message::Acceptor(message) => self.acceptor.as_mut()?.on_message(from, message, cx),
            Message::Replica(message) => self.replica.as_mut()?.on_message(from, message, cx),
            Message::Unbatcher(replies) => unbatcher::on_replies(replies, cx),
            Message::Found(asker, found) => self.on_found(from, asker, found)?,
            Message::Membership(_) | Message::Hello => {}
        }
        Some(())
    }

    fn on_found(&mut self, from: NodeId, asker: Role, found: Found) -> Option<()> {
        let cx = &mut self.cx;
        match asker {
            Role::Leader => self.leader.as_mut()?.on_found(from, found, cx),
            Role::Proxy => self.proxy.as_mut()?.on_found(found, cx),
            Role::Acceptor => self.acceptor.as_mut()?.on_found(from, found, cx),
            Role::Replica => self.replica.as_mut()?.on_found(from, found, cx),
            Role::Batcher | Role::Unbatcher => {}
        }
        Some(())
    }

    /// Tells a node that is behind, or prompts one that is ahead to tell this one.
    fn gossip(&mut self, peer: NodeId, is_behind: bool) {
        let next = self.next_gossip.entry(peer).or_default();
        if *next <= self.cx.now {
            *next = self.cx.now + self.cx.patience() / 2;
            let news = Message::Membership(self.cx.membership.clone());
            self.cx.send(peer, if is_behind { news } else { Message::Hello });
        }
    }

    fn adopt(&mut self, membership: Arc<Membership>) {
        let (before, cx) = (self.cx.membership.epoch, &mut self.cx);
        if membership.epoch <= before || membership.check().is_err() {
            return;
        }
        tracing::info!(epoch = %membership.epoch, "the membership has changed");
        cx.note(Note::MembershipsLearned);
        cx.membership = membership.clone();
        cx.effects.push(Effect::Membership(membership));
        self.next_gossip.clear();
        self.batcher.iter_mut().for_each(|batcher| batcher.on_membership(cx));
        self.leader.iter_mut().for_each(|leader| leader.on_membership(cx));
        self.proxy.iter_mut().for_each(|proxy| proxy.on_membership(cx));
        self.acceptor.iter_mut().for_each(|acceptor| acceptor.on_membership(before, cx));
        self.replica.iter_mut().for_each(|replica| replica.on_membership(cx));
    }

    /// A connection was reset or refused. Only a hint, which makes failover quicker.
    pub fn on_link_down(&mut self, peer: NodeId) {
        let cx = &mut self.cx;
        self.batcher.iter_mut().for_each(|batcher| batcher.on_link_down(peer));
        self.leader.iter_mut().for_each(|leader| leader.on_link_down(peer, cx));
        self.proxy.iter_mut().for_each(|proxy| proxy.on_link_down(peer));
        self.replica.iter_mut().for_each(|replica| replica.on_link_down(peer, cx));
    }

    pub fn on_disk(&mut self, event: DiskEvent) {
        self.acceptor.as_mut().expect("only acceptors have votes").on_disk(event, &mut self.cx);
    }

    pub fn on_replica(&mut self, event: replica::Event) {
        self.replica.as_mut().expect("only replicas execute").on_event(event, &mut self.cx);
    }

    pub fn on_client_open(&mut self, conn: ConnId, principal: Principal) {
        self.clients.insert(conn, principal);
    }

    pub fn on_client_close(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
        self.batcher.iter_mut().for_each(|batcher| batcher.detach(conn));
    }

    #[inline]
    pub fn on_request(&mut self, conn: ConnId, request: Request<'_>) {
        match (request, &mut self.batcher) {
            (Request::Hello { tag }, _) => self.welcome(conn, tag),
            (Request::Admin { tag, order }, _) => self.on_admin(conn, tag, order),
            (Request::Membership { tag }, _) => {
                let membership = self.cx.membership.clone();
                self.cx.answer(conn, &Response::Membership { tag, membership });
            }
            (Request::Attach { unbatcher, conn: there }, Some(batcher)) => {
                if let Some(&principal) = self.clients.get(&conn) {
                    batcher.attach(conn, principal, unbatcher, there);
                }
            }
            (request, Some(batcher)) => batcher.on_request(conn, request, &mut self.cx),
            (request, None) => {
                if let Some(tag) = request.tag() {
                    self.cx.answer(conn, &Response::Refused { tag, why: Refusal::Unavailable });
                }
            }
        }
    }

    fn welcome(&mut self, conn: ConnId, tag: Tag) {
        let cx = &mut self.cx;
        let leader = self.leader.as_ref().and_then(|leader| leader.leader(cx));
        let cut_off = self.batcher.as_ref().is_some_and(|batcher| batcher.is_cut_off(cx));
        let welcome = Welcome {
            node: cx.me,
            conn,
            epoch: cx.membership.epoch,
            redirect: leader.filter(|&leader| cx.membership.plain && leader != cx.me),
            leave: cut_off || self.draining_since.is_some(),
        };
        cx.answer(conn, &Response::Welcome { tag, welcome });
    }

    fn on_admin(&mut self, conn: ConnId, tag: Tag, order: Admin) {
        let outcome = match (order, &mut self.leader, &mut self.acceptor) {
            (Admin::Status, ..) => {
                let status = Box::new(self.status());
                return self.cx.answer(conn, &Response::Status { tag, status });
            }
            (Admin::Reconfigure(next), Some(leader), _) => {
                return leader.reconfigure(next, (conn, tag), &mut self.cx);
            }
            (Admin::Reconfigure(_), None, _) => Err("this node is not a leader".into()),
            (Admin::Vouch, _, Some(acceptor)) => acceptor.vouch(),
            (Admin::Vouch, _, None) => Err("this node is not an acceptor".into()),
        };
        self.cx.answer(conn, &Response::Done { tag, outcome });
    }

    /// Flushes batches and fires timers. Returns when it should next be called.
    pub fn poll(&mut self) -> Time {
        loop {
            while let Some(envelope) = self.cx.to_self.pop_front() {
                self.on_message(self.cx.me, envelope);
            }
            self.cx.take_wake();
            self.say_hello();
            let cx = &mut self.cx;
            self.batcher.iter_mut().for_each(|batcher| batcher.poll(cx));
            self.leader.iter_mut().for_each(|leader| leader.poll(cx));
            self.proxy.iter_mut().for_each(|proxy| proxy.poll(cx));
            self.acceptor.iter_mut().for_each(|acceptor| acceptor.poll(cx));
            self.replica.iter_mut().for_each(|replica| replica.poll(cx));
            if cx.to_self.is_empty() {
                return cx.take_wake();
            }
        }
    }

    /// A spare, or a node that has been removed, may have no other way to hear of a change.
    fn say_hello(&mut self) {
        let cx = &mut self.cx;
        if cx.every(&mut self.next_hello, cx.patience() * 10) {
            let (me, membership) = (cx.me, cx.membership.clone());
            let ring = membership.nodes.range(me..).chain(membership.nodes.range(..me));
            let neighbours = ring.map(|(&node, _)| node).filter(|&node| node != me).take(2);
            neighbours.for_each(|node| cx.send(node, Message::Hello));
        }
    }

    pub fn status(&self) -> Status {
        let counts = self.cx.counts().map(|(note, count)| (<&str>::from(note).to_owned(), count));
        let mut status = Status {
            epoch: self.cx.membership.epoch,
            counts: counts.collect(),
            ..Status::default()
        };
        status.process = self.cx.process.clone();
        self.leader.iter().for_each(|leader| leader.status(&mut status));
        self.acceptor.iter().for_each(|acceptor| acceptor.status(&mut status, &self.cx));
        self.replica.iter().for_each(|replica| replica.status(&self.cx, &mut status));
        status
    }

    /// Begins a planned stop: hands over leadership, and sends batchers and clients elsewhere.
    pub fn drain(&mut self) {
        self.draining_since = Some(self.cx.now);
        if let Some(leader) = &mut self.leader {
            leader.drain(leader.is_in_office(), &mut self.cx);
        }
        self.proxy.iter_mut().for_each(Proxy::drain);
        for conn in self.clients.keys().copied().collect::<Vec<_>>() {
            self.welcome(conn, Tag::UNASKED);
        }
    }

    /// Whether stopping now would delay nobody.
    pub fn is_drained(&self) -> bool {
        let serves_clients = [Role::Batcher, Role::Unbatcher]
            .into_iter()
            .any(|role| self.cx.membership.has_role(self.cx.me, role));
        self.draining_since.is_some_and(|since| self.cx.now.since(since) > self.cx.patience())
            && self.proxy.as_ref().is_none_or(Proxy::is_idle)
            && (!serves_clients || self.clients.is_empty())
    }
}
