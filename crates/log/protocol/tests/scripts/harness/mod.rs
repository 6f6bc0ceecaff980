//! A cluster of real [`Host`]s in which nothing happens unless the script lets it.
//!
//! Messages arrive at once and in order, and disks sync at once, except where the script has said
//! otherwise. Time moves only when the script runs it. Whatever the script is about, it fails if a
//! ballot carries two values for a slot, or if two replicas of a shard disagree.

mod clients;
mod disk;
mod links;
mod register;
mod shape;
mod wire;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use gridlog_protocol::disk::{DiskJob, Record, Recovered, ResumeRecord};
use gridlog_protocol::grid::Standing;
use gridlog_protocol::wire::message::{Envelope, MAX_MESSAGE_BYTES, Message};
use gridlog_protocol::wire::status::AcceptorStatus;
use gridlog_protocol::wire::value::Value;
use gridlog_protocol::wire::vote::Vote;
use gridlog_protocol::{
    Ballot, Context, Effect, Formats, LogId, Membership, NodeId, Note, Readdressing, Role,
    Settings, ShardId, Slot, Tag, Time, codec,
};
use gridlog_replica::{Event, Host, Saved};

pub use self::clients::{Client, Reply};
pub use self::disk::Disk;
use self::links::BadLink;
use self::register::Register;
pub use self::register::writes;
pub use self::shape::{GRID, MAJORITY, Shape, member};
pub use self::wire::Sent;

pub struct Cluster {
    first: Arc<Membership>,
    /// For the nodes that start from now on.
    pub settings: Settings,
    pub formats: Formats,
    /// The `[addresses]` of the nodes that start from now on.
    pub listed: BTreeMap<String, [String; 2]>,
    /// How long the script waits, in simulated time, for something that should happen.
    pub limit_ms: u64,
    nodes: BTreeMap<String, Node>,
    now: Time,
    starts: u64,
    holding: Vec<String>,
    losing: Vec<String>,
    bad_links: Vec<BadLink>,
    delays: Vec<(String, Duration)>,
    /// Each with the time at which it arrives.
    delayed: Vec<(Time, Sent)>,
    in_flight: VecDeque<Sent>,
    held: Vec<Sent>,
    /// Everything that was sent, whether it arrived or not.
    history: Vec<Sent>,
    proposed: BTreeMap<(Slot, Ballot), Value>,
    /// Replicas that the script has left out of a log that it began again.
    pub of_an_earlier_log: Vec<String>,
    replies: BTreeMap<Tag, Reply>,
    tags: u64,
}

#[derive(Default)]
pub struct Node {
    host: Option<Host>,
    pub disk: Disk,
    /// While this is set, the disk finishes nothing.
    pub disk_stalled: bool,
    /// How long each sync takes. A replica with such a disk saves all that it has applied, over and over.
    pub sync_ms: u64,
    disk_jobs: VecDeque<DiskJob>,
    /// When the disk will have done this many of those jobs.
    disk_busy: Option<(Time, usize)>,
    /// When the replica will have saved this slot.
    saving: Option<(Time, Slot)>,
    /// What the acceptor has left in its machine's memory.
    pub resume_record: Option<ResumeRecord>,
    register: Register,
    saves_at_once: bool,
}

impl Node {
    /// As the real disk does, this takes all the jobs that wait, with one sync for each run of writes.
    fn run_disk(&mut self, now: Time) {
        let Some(host) = self.host.as_mut().filter(|_| !self.disk_stalled) else { return };
        let sync = Duration::from_millis(self.sync_ms);
        if self.disk_busy.is_none() && !self.disk_jobs.is_empty() {
            let mut writes =
                Vec::from_iter(self.disk_jobs.iter().map(|it| matches!(it, DiskJob::Write(..))));
            writes.dedup();
            let syncs = writes.into_iter().filter(|&is_write| is_write).count() as u32;
            self.disk_busy = Some((now + sync * syncs, self.disk_jobs.len()));
        }
        if let Some((_, count)) = self.disk_busy.take_if(|(end, _)| *end <= now) {
            self.disk_jobs.drain(..count).for_each(|job| host.on_disk(self.disk.run(job)));
        }
        if let Some((_, durable)) = self.saving.take_if(|(end, _)| *end <= now) {
            host.on_replica(Event::Saved(Saved { durable, ..Saved::default() }));
        }
        if self.sync_ms > 0 && !self.register.log.is_empty() {
            self.saving.get_or_insert((now + sync, Slot(self.register.log.len() as u64)));
        }
    }
}

/// Starting and stopping.
impl Cluster {
    /// A cluster in which `l1` leads, every acceptor votes and every replica serves.
    pub fn new(shape: Shape) -> Cluster {
        let mut cluster = Cluster::formatted(shape);
        cluster.first.clone().nodes.values().for_each(|member| cluster.start(&member.name));
        cluster.run_ms(1500);
        assert_eq!(cluster.leader(), "l1");
        cluster.after_tick();
        cluster.history.clear();
        cluster
    }

    /// Plain MultiPaxos, in which `a1`, `a2` and `a3` each have every role, and `a1` leads.
    pub fn plain() -> Cluster {
        let mut cluster = Cluster::formatted(MAJORITY);
        let first = Arc::make_mut(&mut cluster.first);
        first.plain = true;
        first.nodes.retain(|_, member| member.roles.contains(&Role::Acceptor));
        for member in first.nodes.values_mut() {
            let roles = [Role::Batcher, Role::Leader, Role::Proxy, Role::Replica, Role::Unbatcher];
            member.roles.extend(roles);
            member.shard = Some(ShardId(0));
        }
        cluster.first.clone().nodes.values().for_each(|member| cluster.start(&member.name));
        cluster.run_ms(1500);
        assert!(cluster.leads("a1"));
        cluster
    }

    /// A cluster in which no node has started yet.
    pub fn formatted(shape: Shape) -> Cluster {
        let mut cluster = Cluster {
            first: Arc::new(shape.membership()),
            settings: Settings {
                short_path: shape.short_path,
                fan_out: if shape.plays_large { 0 } else { Settings::default().fan_out },
                ..Settings::default()
            },
            formats: Formats::SERVED,
            listed: BTreeMap::new(),
            limit_ms: 10_000,
            nodes: BTreeMap::new(),
            now: Time::default(),
            starts: 0,
            holding: Vec::new(),
            losing: Vec::new(),
            bad_links: Vec::new(),
            delays: Vec::new(),
            delayed: Vec::new(),
            in_flight: VecDeque::new(),
            held: Vec::new(),
            history: Vec::new(),
            proposed: BTreeMap::new(),
            of_an_earlier_log: Vec::new(),
            replies: BTreeMap::new(),
            tags: 0,
        };
        for member in cluster.first.clone().nodes.values() {
            cluster.nodes.entry(member.name.clone()).or_default().disk = Disk::formatted();
        }
        cluster
    }

    /// Ends the process, with whatever it had not synced.
    pub fn crash(&mut self, name: &str) {
        let node = self.node(name);
        (node.host, node.disk_stalled) = (None, false);
        (node.disk_busy, node.saving) = (None, None);
        node.disk_jobs.clear();
    }

    /// Crashes a node whose disk is stalled, as if the power had failed after this many of the records
    /// that wait. Returns whether that lost any.
    pub fn tear_write(&mut self, name: &str, kept: usize) -> bool {
        let node = self.node(name);
        let mut records =
            std::mem::take(&mut node.disk_jobs).into_iter().flat_map(|job| match job {
                DiskJob::Write(_, records) => records,
                DiskJob::Load(..) => Vec::new(),
            });
        records.by_ref().take(kept).for_each(|record| node.disk.write(record));
        self.crash(name);
        records.next().is_some()
    }

    /// Reboots the node's machine, and starts a new process on its disk.
    pub fn start(&mut self, name: &str) {
        self.node(name).resume_record = None;
        self.restart_process(name);
    }

    /// Starts a new process on the node's disk, in place of any that is running.
    pub fn restart_process(&mut self, name: &str) {
        self.crash(name);
        self.starts += 1;
        let me = self.id(name);
        let mut cx = Context::new(me, self.first.clone(), self.settings.clone(), self.starts);
        (cx.now, cx.formats) = (self.now, self.formats);
        cx.readdressing = Readdressing::new(&self.first, &self.first, self.listed.clone());
        let votes = self.first.has_role(me, Role::Acceptor).then(|| self.node(name).disk.recover());
        let resume = self.node(name).resume_record.take();
        let votes = votes.map(|disk| Recovered { resume, can_keep_record: true, ..disk });
        self.node(name).host = Some(Host::new(cx, votes).with_gate(|_, _, _| true));
    }

    /// Edits the configuration, and starts every node as if it had already started once since.
    pub fn restart_all_with(&mut self, edit: impl FnOnce(&mut Membership)) {
        edit(Arc::make_mut(&mut self.first));
        self.first.clone().nodes.values().for_each(|member| self.start(&member.name));
    }

    pub fn start_on(&mut self, name: &str, disk: Disk) {
        self.node(name).disk = disk;
        self.start(name);
    }

    /// Starts a new process for an acceptor, and leaves the old one running: `a1` becomes `o1`.
    /// Whatever is sent to the acceptor goes to both.
    pub fn start_beside(&mut self, name: &str, disk: Disk) {
        let old = std::mem::take(self.node(name));
        self.nodes.insert(name.replacen('a', "o", 1), old);
        self.start_on(name, disk);
    }

    /// From now on the replica restarts with all that it has applied, and must never give that up.
    pub fn keep_disk(&mut self, replica: &str) {
        self.node(replica).register.is_durable = true;
    }

    /// From now on the replica makes each slot durable as it applies it.
    pub fn save_at_once(&mut self, replica: &str) {
        self.node(replica).saves_at_once = true;
    }

    /// Makes all that the replica has applied durable, and returns how far that is.
    pub fn checkpoint(&mut self, replica: &str) -> Slot {
        let durable = self.applied(replica);
        self.host(replica).on_replica(Event::Saved(Saved { durable, ..Saved::default() }));
        durable
    }
}

/// The network. See [`Sent::matches`] for the patterns.
impl Cluster {
    /// Keeps these back until they are released.
    pub fn hold(&mut self, pattern: &str) {
        self.holding.push(pattern.into());
    }

    pub fn lose(&mut self, pattern: &str) {
        self.losing.push(pattern.into());
    }

    pub fn isolate(&mut self, names: &str) {
        self.lose(&format!("{names} > *"));
        self.lose(&format!("* > {names}"));
    }

    /// Holds and loses nothing from now on. What is held stays so.
    pub fn heal(&mut self) {
        self.holding.clear();
        self.losing.clear();
    }

    /// Delivers those of the held messages that match.
    #[track_caller]
    pub fn release(&mut self, pattern: &str) {
        let released: Vec<_> = self.held.extract_if(.., |sent| sent.matches(pattern)).collect();
        assert!(!released.is_empty(), "no held message is like {pattern:?}");
        released.into_iter().for_each(|sent| self.deliver(sent));
    }

    /// Delivers a message, perhaps for a second time, and lets the cluster react.
    pub fn deliver(&mut self, sent: Sent) {
        self.in_flight.push_back(sent);
        self.settle();
    }

    /// Delivers a message that the script has made up, in the receiver's log and epoch.
    pub fn inject(&mut self, from: &str, to: &str, message: Message) {
        let cx = &self.host(to).cx;
        let envelope = Envelope { log: cx.log, epoch: cx.membership.epoch, message };
        self.deliver(Sent::new(from, to, envelope));
    }

    pub fn sent(&self, pattern: &str) -> Vec<Sent> {
        self.history.iter().filter(|sent| sent.matches(pattern)).cloned().collect()
    }

    /// Lets a reverted leader propose other values for the slots that it had given out.
    pub fn forget_proposals(&mut self) {
        self.proposed.clear();
    }

    pub fn forget_sent(&mut self) {
        self.history.clear();
    }
}

/// Time.
impl Cluster {
    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now = self.now + Duration::from_millis(1);
            self.advance_links();
            self.settle();
        }
    }

    #[track_caller]
    pub fn run_until(&mut self, what: &str, done: impl Fn(&mut Cluster) -> bool) {
        for _ in 0..self.limit_ms {
            if done(self) {
                return;
            }
            self.run_ms(1);
        }
        panic!("waited in vain until {what}");
    }

    /// Runs until one more message like this has been sent, and returns it.
    #[track_caller]
    pub fn next(&mut self, pattern: &str) -> Sent {
        let from = self.history.len();
        let find = |c: &Cluster| c.history[from..].iter().find(|s| s.matches(pattern)).cloned();
        self.run_until(pattern, |c| find(c).is_some());
        find(self).expect("just found")
    }

    /// Delivers a message to a node that was paused just after it had read its clock at `paused_at`,
    /// and that now finishes that round.
    pub fn deliver_within_round(&mut self, sent: Sent, paused_at: Time) {
        let (from, now) = (self.id(&sent.from), self.now);
        let host = self.host(&sent.to);
        host.cx.now = paused_at;
        host.on_message(from, sent.envelope);
        host.poll(|| now);
        self.settle();
    }

    /// Runs until the idle leader has ticked, so that the next slot is the script's to fill.
    pub fn after_tick(&mut self) {
        self.next("l > p Propose");
    }

    /// Runs until there is nothing more to do at this instant.
    fn settle(&mut self) {
        let names: Vec<_> = self.nodes.keys().cloned().collect();
        for _ in 0..10_000 {
            while let Some(Sent { from, to, envelope, .. }) = self.in_flight.pop_front() {
                let (from, now) = (self.id(&from), self.now);
                if let Some(host) = self.nodes.get_mut(&to).and_then(|node| node.host.as_mut()) {
                    host.cx.now = now;
                    host.on_message(from, envelope);
                }
            }
            if names.iter().filter(|name| self.step(name)).count() == 0 {
                return;
            }
        }
        panic!("the cluster is spinning");
    }

    /// Gives a node one turn, and says whether it did anything.
    fn step(&mut self, name: &str) -> bool {
        let now = self.now;
        let node = self.node(name);
        let Some(host) = &mut node.host else { return false };
        host.cx.now = now;
        node.run_disk(now);
        let host = self.host(name);
        let wake = host.poll(|| now);
        let effects = std::mem::take(&mut host.cx.effects);
        let busy = wake <= now || !effects.is_empty();
        effects.into_iter().for_each(|effect| self.carry_out(name, effect));
        busy
    }

    fn carry_out(&mut self, name: &str, effect: Effect) {
        match effect {
            Effect::Send(to, envelope) => {
                let to = self.first.name_of(to).to_owned();
                let old = to.strip_prefix('a').map(|number| format!("o{number}"));
                if let Some(old) = old.filter(|old| self.nodes.contains_key(old)) {
                    self.send(Sent::new(name, &old, envelope.clone()));
                }
                self.send(Sent::new(name, &to, envelope));
            }
            Effect::Answer(_, frame) => self.on_answer(&frame),
            Effect::Disk(job) => {
                self.check_votes(&job);
                self.node(name).disk_jobs.push_back(job);
            }
            Effect::Replica => {
                let job = self.host(name).take_job();
                let (me, before) = (self.id(name), self.log(name).len());
                if let Some(event) = self.node(name).register.run(job, me) {
                    self.host(name).on_replica(event);
                }
                if self.node(name).saves_at_once {
                    self.checkpoint(name);
                }
                self.check_agreement(name, before);
            }
            Effect::Resume(record) => self.node(name).resume_record = record,
            Effect::Membership(_) => {}
        }
    }

    fn send(&mut self, sent: Sent) {
        assert!(codec::encode(&sent.envelope).len() <= MAX_MESSAGE_BYTES, "no link takes so much");
        sent.proposal().into_iter().for_each(|vote| self.check_proposal(vote));
        self.history.push(sent.clone());
        if self.holding.iter().any(|pattern| sent.matches(pattern)) {
            self.held.push(sent);
        } else if !self.losing.iter().any(|pattern| sent.matches(pattern)) {
            self.transmit(sent);
        }
    }

    /// On the short path no message holds the whole proposal, so it is first seen on a disk.
    fn check_votes(&mut self, job: &DiskJob) {
        let DiskJob::Write(_, records) = job else { return };
        for record in records {
            if let Record::Vote(vote) = record {
                self.check_proposal(vote);
            }
        }
    }

    fn check_proposal(&mut self, Vote { slot, ballot, value }: &Vote) {
        let first = self.proposed.entry((*slot, *ballot)).or_insert_with(|| value.clone());
        assert!(first == value, "ballot {ballot} carries two values for slot {slot}");
    }

    fn check_agreement(&self, replica: &str, from: usize) {
        let shard = self.first.nodes[&self.id(replica)].shard.expect("a replica has a shard");
        let peers = self.first.replicas_of(shard).map(|peer| self.first.name_of(peer));
        for peer in peers.filter(|peer| !self.of_an_earlier_log.iter().any(|it| it == peer)) {
            let mut pairs = self.log(replica).iter().zip(self.log(peer)).skip(from);
            assert!(pairs.all(|(ours, theirs)| ours == theirs), "{replica} and {peer} disagree");
        }
    }
}

/// Looking in.
impl Cluster {
    pub fn id(&self, name: &str) -> NodeId {
        self.first
            .id_of(&name.replacen('o', "a", 1))
            .unwrap_or_else(|| panic!("there is no {name}"))
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.get_mut(name).unwrap_or_else(|| panic!("there is no {name}"))
    }

    pub fn host(&mut self, name: &str) -> &mut Host {
        self.node(name).host.as_mut().unwrap_or_else(|| panic!("{name} is down"))
    }

    pub fn leads(&mut self, name: &str) -> bool {
        let host = self.node(name).host.as_ref();
        host.and_then(|host| host.status().leader).is_some_and(|leader| leader.leading)
    }

    /// Waits until some node leads.
    #[track_caller]
    pub fn leader(&mut self) -> String {
        let names: Vec<_> =
            self.nodes.keys().filter(|name| name.starts_with('l')).cloned().collect();
        self.run_until("a node leads", |c| names.iter().any(|name| c.leads(name)));
        names.into_iter().find(|name| self.leads(name)).expect("just found")
    }

    pub fn ballot(&mut self, leader: &str) -> Ballot {
        self.host(leader).status().leader.expect("a leader").ballot
    }

    pub fn log_id(&mut self, name: &str) -> Option<LogId> {
        self.host(name).status().log
    }

    pub fn acceptor(&mut self, name: &str) -> AcceptorStatus {
        self.host(name).status().acceptor.expect("an acceptor")
    }

    pub fn is_voter(&mut self, name: &str) -> bool {
        self.acceptor(name).standing == Standing::Voter
    }

    pub fn count(&mut self, name: &str, note: Note) -> u64 {
        self.host(name).cx.counts().find(|&(which, _)| which == note).map_or(0, |(_, count)| count)
    }

    pub fn log(&self, replica: &str) -> &[Value] {
        &self.nodes[replica].register.log
    }

    pub fn applied(&self, replica: &str) -> Slot {
        Slot(self.log(replica).len() as u64)
    }

    /// Waits until the replica has applied `slot`.
    #[track_caller]
    pub fn value_at(&mut self, replica: &str, slot: Slot) -> Value {
        self.run_until("the slot is applied", |c| c.applied(replica) >= slot);
        self.log(replica)[slot.0 as usize - 1].clone()
    }

    /// Every write that the replica has applied, in order.
    pub fn writes(&self, replica: &str) -> Vec<String> {
        self.log(replica).iter().flat_map(writes).collect()
    }

    /// Writes, runs until a proxy asks for votes, and returns the proxy and what it proposes.
    pub fn propose(&mut self, text: &str) -> (String, Vote) {
        self.write(text);
        loop {
            let accept = self.next("p > a Accept");
            let vote = accept.proposal().expect("an accept");
            if writes(&vote.value) == [text] {
                return (accept.from.clone(), vote.clone());
            }
        }
    }
}
