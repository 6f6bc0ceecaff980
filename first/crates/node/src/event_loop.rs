//! The one thread that runs a node's roles.
//!
//! A round takes in all that has come, polls the roles once, and writes each socket once. Under
//! load rounds grow longer, and so batches and packets grow larger, with no timer to tune.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant, SystemTime};

use gridlog_executor::Threaded;
use gridlog_protocol::{Effect, Member, Membership, Time};
use gridlog_transport::Endpoint;
use gridlog_transport::tls::Tls;

use crate::NodeError;
use crate::cache::MembershipCache;
use crate::edge::Edge;
use crate::inbox::News;
use crate::monitor::Snapshot;
use crate::votes::VoteWriter;

/// How long a planned stop waits for work in progress to finish and for clients to leave.
pub const DRAIN_LIMIT: Duration = Duration::from_secs(2);
/// No role is told when the last client has left, so a draining node looks this often.
const DRAIN_POLL: Duration = Duration::from_millis(10);
/// So that a busy executor cannot keep the loop from its sockets.
const NEWS_PER_ROUND: usize = 1024;

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Serving,
    Draining {
        until: Instant,
    },
    /// It stays a moment, since others may learn of the change only from its last messages.
    Removed {
        until: Instant,
    },
}

pub struct EventLoop {
    /// This node, as it was when it started.
    pub member: Member,
    /// It was told where to listen, whatever the membership says.
    pub is_pinned: bool,
    pub phase: Phase,
    /// The zero of the roles' clock.
    pub started: Instant,
    pub edge: Edge,
    pub endpoint: Endpoint,
    pub tls: Option<Tls>,
    pub inbox: Receiver<News>,
    pub votes: Option<VoteWriter>,
    pub executor: Option<Threaded>,
    /// Last, so that the folder stays locked while anything else may write to it.
    pub cache: MembershipCache,
}

impl EventLoop {
    pub fn run(mut self) -> Result<(), NodeError> {
        let mut wake = Some(self.started);
        loop {
            self.endpoint.wait(wake)?;
            let now = self.set_clocks();
            let has_more_news = self.read_inbox(now)?;
            self.endpoint.receive(&mut self.edge);
            let next = self.edge.host.poll();
            self.carry_out_effects(now)?;
            self.endpoint.flush();

            let lanes = || self.executor.iter().flat_map(Threaded::busy).collect();
            self.edge.gauges.sample_busy(now, lanes, &mut self.edge.host.cx.process);
            if self.is_done(now) {
                tracing::info!("stopped");
                return Ok(());
            }
            let timer = (next != Time::NEVER).then(|| self.started + Duration::from_micros(next.0));
            let stopping = (self.phase != Phase::Serving).then(|| now + DRAIN_POLL);
            wake = [timer, stopping, has_more_news.then_some(now)].into_iter().flatten().min();
        }
    }

    fn set_clocks(&mut self) -> Instant {
        let (now, cx) = (Instant::now(), &mut self.edge.host.cx);
        cx.now = Time::default() + (now - self.started);
        cx.wall_ms = since_1970(SystemTime::now()).as_millis() as u64;
        now
    }

    /// Says whether there may be more.
    fn read_inbox(&mut self, now: Instant) -> Result<bool, NodeError> {
        for _ in 0..NEWS_PER_ROUND {
            let Ok(news) = self.inbox.try_recv() else { return Ok(false) };
            match news {
                News::Disk(event) => self.edge.host.on_disk(event),
                News::Replica(event) => self.edge.host.on_replica(event),
                News::Observe(observer) => _ = observer.send(self.snapshot()),
                News::Stop if self.phase == Phase::Serving => {
                    tracing::info!("stopping: handing over work and sending clients elsewhere");
                    self.phase = Phase::Draining { until: now + DRAIN_LIMIT };
                    self.edge.host.drain();
                }
                News::Stop => {}
                News::Failed(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn carry_out_effects(&mut self, now: Instant) -> Result<(), NodeError> {
        let mut effects = std::mem::take(&mut self.edge.host.cx.effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Send(to, envelope) => self.endpoint.send(to, &envelope),
                Effect::Answer(conn, responses) => self.endpoint.answer(conn, &responses),
                Effect::Disk(job) => self.votes.as_mut().expect("only acceptors vote").push(job),
                Effect::Replica(job) => {
                    self.executor.as_ref().expect("only replicas execute").submit(job);
                }
                Effect::Membership(membership) => self.adopt(membership, now)?,
            }
        }
        self.edge.host.cx.effects = effects;
        self.votes.iter_mut().for_each(VoteWriter::flush);
        Ok(())
    }

    fn adopt(&mut self, membership: Arc<Membership>, now: Instant) -> Result<(), NodeError> {
        // Nodes that have left are dialled while their addresses are still in the book.
        self.endpoint.flush();
        self.endpoint.set_membership(&membership);
        let cx = &self.edge.host.cx;
        // If the name has gone to a new member, the next start must not take this disk for its.
        if membership.id_of(&self.member.name).is_none_or(|named| named == cx.me) {
            self.cache.keep(membership.clone());
        }
        match membership.nodes.get(&cx.me) {
            Some(member) if member.address != self.member.address && !self.is_pinned => {
                return Err(NodeError::Moved(member.address.clone()));
            }
            Some(_) => {}
            None => {
                tracing::warn!("{}", NodeError::Removed(self.member.name.clone()));
                self.phase = Phase::Removed { until: now + cx.patience() };
            }
        }
        Ok(())
    }

    fn is_done(&self, now: Instant) -> bool {
        match self.phase {
            Phase::Serving => false,
            Phase::Draining { until } => now >= until || self.edge.host.is_drained(),
            Phase::Removed { until } => now >= until,
        }
    }

    fn snapshot(&mut self) -> Snapshot {
        let Edge { host, gauges, requests_denied, .. } = &mut self.edge;
        gauges.read(&mut host.cx.process);
        let mut status = host.status();
        if self.phase != Phase::Serving {
            status.waiting.push("it is stopping".into());
        }
        Snapshot {
            member: self.member.clone(),
            status,
            traffic: self.endpoint.traffic(),
            requests_denied: *requests_denied,
            certificate_expiry_s: self.tls.as_ref().map(|tls| since_1970(tls.expiry()).as_secs()),
        }
    }
}

fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
