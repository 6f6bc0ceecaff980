//! A process whose work takes time, in the worlds that [judge service](crate::service).
//!
//! Its event loop, its lane and its disk each do one thing at a time. The work is done when it begins,
//! since that shows what it costs, and its results are kept back until it has been paid for.

use std::time::Duration;

use bytes::Bytes;
use gridlog_flow::FairQueue;
use gridlog_protocol::disk::{DiskJob, Record};
use gridlog_protocol::wire::frontend::MAX_REQUEST_FRAME_BYTES;
use gridlog_protocol::{ConnId, Cost, Note, Principal, Time, price};
use gridlog_replica::{Event, Job};
use gridlog_transport::frame;

use super::process::{Exit, Input, Process};
use super::{Disk, Task};
use crate::agenda::Packet;
use crate::env::Env;
use crate::service::{Resource, Service, Starvation};

/// A round of the event loop gives this long to other nodes' messages, and as long to clients.
const ROUND_SHARE: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Busy {
    /// When the event loop's present round ends.
    until: Time,
    /// When its next timer is due.
    wake: Time,
    /// Whether it has waited for a shared processor, and gets one when `until` has come.
    has_turn: bool,
    /// What clients have sent and the node has not yet read.
    sockets: FairQueue<Principal, Unread>,
    /// What the lane and the disk will report when they have finished.
    from_lane: Option<Vec<Input>>,
    from_disk: Option<Vec<Input>>,
}

/// A frame of requests, or the rest of one.
struct Unread {
    conn: ConnId,
    requests: Bytes,
    is_begun: bool,
    arrived: Time,
}

impl Process {
    pub(super) fn receive_busily(&mut self, packet: Packet, env: &mut Env) {
        match packet {
            Packet::FromClient(conn, Some(bytes)) if self.clients.contains(&conn) => {
                let (tenant, all) = (self.host.tenant_of(conn), Bytes::from(bytes));
                let mut rest = &all[..];
                while let Some(requests) =
                    frame::take(&mut rest, MAX_REQUEST_FRAME_BYTES).expect("sound")
                {
                    let (requests, arrived) = (all.slice_ref(requests), env.now);
                    let unread = Unread { conn, requests, is_begun: false, arrived };
                    self.busy.sockets.push(tenant, unread);
                }
            }
            packet => self.inbox.push_back(Input::Packet(packet)),
        }
        self.poll_at(env.now.max(self.busy.until).max(self.next_beat()), env);
    }

    /// Sends what the last round made, and begins another if there is anything to do.
    pub(super) fn busy_round(&mut self, disk: &mut Disk, env: &mut Env) -> Result<(), Exit> {
        if let Some(&Starvation { period, percent, stagger }) =
            env.service().starved.get(&self.me())
        {
            let own_time = env.now.0 + u64::from(self.me().0) * stagger.as_micros() as u64;
            let into_period = Duration::from_micros(own_time % period.as_micros() as u64);
            let withheld = (period * (100 - percent) / 100).saturating_sub(into_period);
            self.busy.until = self.busy.until.max(env.now + withheld);
        }
        if env.now < self.busy.until {
            self.poll_at(self.busy.until, env);
            return Ok(());
        }
        let (costs, meter) = (env.service().costs.at(&self.host.cx), &env.service().meter);
        let (messages, bytes) = (meter.messages, meter.bytes);
        self.flush(disk, env)?;
        let meter = &env.service().meter;
        let mut took = costs.of_messages(meter.messages - messages, meter.bytes - bytes);
        if self.must_wait_for_processor(took, env) {
            return Ok(());
        }
        self.set_clocks(env);
        let mut for_nodes = Duration::ZERO;
        while let Some(input) = self.inbox.pop_front_if(|_| for_nodes < ROUND_SHARE) {
            if let Input::Packet(Packet::Message(_, bytes, _)) = &input {
                for_nodes += costs.of_messages(1, bytes.len() as u64);
            }
            self.audit_and_take_in(input, disk, env)?;
        }
        took += for_nodes + self.serve_sockets(env);
        let wake = self.poll_host(env);
        env.service().meter.on_busy(Resource::EventLoop(self.me()), took);
        let now = env.now;
        env.service().processors.iter_mut().for_each(|it| it.spend(took, now));
        (self.busy.until, self.busy.wake) = (now + took, wake);
        let is_idle = self.inbox.is_empty() && self.busy.sockets.is_empty();
        let has_nothing_to_do = is_idle && self.host.cx.effects.is_empty();
        self.poll_at(
            if has_nothing_to_do { wake } else { Time(env.now.0 + 1) }.max(self.busy.until),
            env,
        );
        Ok(())
    }

    /// Where processors are shared, the event loop gives up its own once it has spent so long `sending`.
    fn must_wait_for_processor(&mut self, sending: Duration, env: &mut Env) -> bool {
        let now = env.now;
        let Service { processors: Some(processors), meter, .. } = env.service() else {
            return false;
        };
        if std::mem::take(&mut self.busy.has_turn) {
            return false;
        }
        processors.spend(sending, now);
        meter.on_busy(Resource::EventLoop(self.me()), sending);
        let Busy { until, wake, has_turn, sockets, .. } = &mut self.busy;
        *has_turn = *wake <= now || !self.inbox.is_empty() || !sockets.is_empty();
        let runs = if *has_turn { processors.wake(now) } else { now };
        *until = runs + sending;
        if *has_turn {
            self.host.cx.observe_lateness(runs.since(now));
        }
        let next = if *has_turn { *until } else { *wake };
        self.poll_at(next, env);
        true
    }

    /// Serves clients as an endpoint does: tenants take turns, and each pays for its own.
    fn serve_sockets(&mut self, env: &mut Env) -> Duration {
        let admitted = |it: &Process| {
            it.host.cx.count(Note::ReadsAdmitted) + it.host.cx.count(Note::WritesAdmitted)
        };
        let mut took = Duration::ZERO;
        while let Some((tenant, Unread { conn, requests, is_begun, arrived })) =
            self.busy.sockets.pop(|_| took < ROUND_SHARE)
        {
            if !self.clients.contains(&conn) {
                continue;
            }
            let (before, mut rest, costs) = (admitted(self), &requests[..], env.service().costs);
            self.host.read_wait = env.now.since(arrived);
            let served = self.host.on_client_requests(conn, &mut rest, price::REQUEST, |_| {});
            served.outcome.expect("what was encoded can be decoded");
            let cost = costs.of_messages((!is_begun).into(), 0)
                + costs.of_requests(requests.len() - rest.len(), admitted(self) - before);
            if !rest.is_empty() {
                self.busy.sockets.push_front(
                    tenant,
                    Unread { conn, requests: requests.slice_ref(rest), is_begun: true, arrived },
                );
            }
            self.busy.sockets.charge(tenant, Cost::from_nanos(cost.as_nanos() as u64));
            took += cost;
        }
        took
    }

    /// Ends the lane's present job, and begins its next.
    pub(super) fn execute_busily(&mut self, env: &mut Env) -> Result<(), Exit> {
        self.inbox.extend(self.busy.from_lane.take().into_iter().flatten());
        let executor = self.executor.as_mut().expect("only a replica has such jobs");
        let Some(job) = executor.jobs.front().cloned() else { return Ok(()) };
        let events = executor.run_one(self.host.replica_log(), env)?;
        let took = match (job, events.first()) {
            (Job::Run(round), Some(Event::Ran(outcome))) => {
                let percent = env.service().starved.get(&self.me()).map_or(100, |it| it.percent);
                env.service().costs.of_round(&round, outcome) * 100 / percent
            }
            _ => Duration::ZERO,
        };
        self.busy.from_lane = Some(events.into_iter().map(Box::new).map(Input::Replica).collect());
        env.service().meter.on_busy(Resource::Lane(self.me()), took);
        let mut begins = env.now;
        if let Some(processors) = &mut env.service().processors {
            processors.spend(took, begins);
            begins = processors.wake(begins);
        }
        self.schedule(begins + took, Task::Execute, env);
        Ok(())
    }

    /// Ends the disk's present sync, and begins one for all that is waiting.
    pub(super) fn sync_busily(&mut self, env: &mut Env) -> Result<(), Exit> {
        self.inbox.extend(self.busy.from_disk.take().into_iter().flatten());
        let votes = self.votes.as_mut().expect("only an acceptor votes");
        if !votes.has_work() {
            return Ok(());
        }
        let took = env.service().costs.of_sync(votes.jobs.iter().map(size_bytes).sum());
        self.busy.from_disk =
            Some(votes.run()?.into_iter().chain(votes.tend()?).map(Input::Disk).collect());
        env.service().meter.on_busy(Resource::Disk(self.me()), took);
        self.schedule(env.now + took, Task::SyncVotes, env);
        Ok(())
    }

    /// Whether the thread for this task will look for more work by itself.
    pub(super) fn is_working_on(&self, task: Task) -> bool {
        let results =
            if matches!(task, Task::Execute) { &self.busy.from_lane } else { &self.busy.from_disk };
        results.is_some()
    }
}

fn size_bytes(job: &DiskJob) -> usize {
    let DiskJob::Write(_, records) = job else { return 0 };
    let of =
        |record: &Record| if let Record::Vote(vote) = record { vote.value.size_bytes() } else { 0 };
    records.iter().map(of).sum()
}
