//! The real state machine behind a network that delays and reorders, with faults to plant.

use std::collections::BTreeMap;

use gridlog_metadata::Namespace;
use gridlog_metadata::api::{Answer, Error, Op, Outcome, decode_outcome};
use gridlog_protocol::machine::{Moment, Side, StateMachine};
use gridlog_protocol::{PartitionId, Position, Route, codec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::namespace::Model;
use crate::tally::Tally;
use crate::traffic::files::Ticket;
use crate::traffic::{FileTraffic, MILLISECOND, Nanos, Request, Shared, Traffic};
use crate::workload::Workload;

const CLIENTS: usize = 4;
/// One request every this often.
const STEP: Nanos = 10_000;
/// About this many requests are on their way there, and as many answers on their way back.
const IN_FLIGHT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    None,
    /// Not a bug: some answers never arrive, and some of those requests never do.
    LostMessages,
    StaleReads,
    /// As `StaleReads`, but only of the loaded files, which nobody owns.
    StaleSharedReads,
    /// An acknowledged `set_attr` is forgotten.
    ForgottenWrites,
    /// A retry runs again.
    RepeatedWrites,
    /// Pages lose an entry.
    HolesInPages,
    /// Log time runs a thousand times too fast.
    FastClock,
}

pub struct Service {
    partitions: BTreeMap<PartitionId, Namespace>,
    lagging: BTreeMap<PartitionId, Namespace>,
    position: u64,
    now: Nanos,
    fault: Fault,
    rng: SmallRng,
}

struct Message {
    client: usize,
    request: Request<Ticket>,
    bytes: Vec<u8>,
}

impl Service {
    pub fn loaded(workload: &Workload) -> Service {
        let mut service = Service {
            partitions: BTreeMap::new(),
            lagging: BTreeMap::new(),
            position: 1,
            now: 0,
            fault: Fault::None,
            rng: SmallRng::seed_from_u64(7),
        };
        let model = Model::new(&workload.namespace);
        for step in model.pieces().iter().flat_map(|piece| model.steps(piece)) {
            match service.execute(step.op()) {
                Ok(Answer::Imported(imported)) => assert_eq!(imported.stopped, None),
                Ok(_) | Err(Error::Exists) => {}
                Err(error) => panic!("{step:?} failed: {error}"),
            }
        }
        service
    }

    pub fn execute(&mut self, op: Op<'_>) -> Outcome {
        decode_outcome(&self.answer(op.route(), &codec::encode(&op))).unwrap()
    }

    /// Sends `requests` from new clients, calling `observe` on each.
    pub fn run(
        &mut self,
        workload: &Workload,
        fault: Fault,
        requests: u64,
        mut observe: impl FnMut(Op<'_>),
    ) -> Tally {
        self.fault = fault;
        self.lagging = self.partitions.clone();
        let shared = Shared::new(workload);
        let mut clients: [_; CLIENTS] = std::array::from_fn(|client| {
            FileTraffic::new(shared.clone(), client as u64, self.rng.random())
        });
        let (mut out, mut back, mut tally) = (Vec::new(), Vec::new(), Tally::new(1));
        for step in 0..requests {
            self.now += STEP;
            if step % 2000 == 0 {
                self.lagging = self.partitions.clone();
            }
            let (client, mut bytes) = (step as usize % CLIENTS, Vec::new());
            let request = clients[client].next(self.now, &mut bytes);
            observe(codec::decode(&bytes).unwrap());
            out.push(Message { client, request, bytes });
            if let Some(message) = self.deliver(&mut out) {
                let bytes = self.answer_badly(message.request.route, &message.bytes);
                back.push(Message { bytes, ..message });
            }
            if let Some(Message { client, request, bytes }) = self.deliver(&mut back) {
                let verdict = clients[client].judge(request.ticket, self.now, &bytes);
                tally.on_answer(request.verb, 0, 0, verdict);
            }
        }
        tally
    }

    fn deliver(&mut self, messages: &mut Vec<Message>) -> Option<Message> {
        let chosen = (messages.len() > IN_FLIGHT).then(|| self.rng.random_range(0..IN_FLIGHT))?;
        let lost = self.fault == Fault::LostMessages && self.rng.random_bool(0.05);
        Some(messages.swap_remove(chosen)).filter(|_| !lost)
    }

    fn answer_badly(&mut self, route: Route, bytes: &[u8]) -> Vec<u8> {
        let (Route::One(home) | Route::Two(home, _)) = route;
        let (op, now_and_then) = (codec::decode::<Op>(bytes).unwrap(), self.rng.random_bool(0.01));
        let shared = matches!(op, Op::Stat { path } if !path.contains('-'));
        let mut result = Vec::new();
        match (self.fault, op) {
            (Fault::StaleReads, Op::Stat { .. }) if now_and_then && !shared => {
                self.lagging[&home].read(self.log_ms(), bytes, &mut result);
            }
            (Fault::StaleSharedReads, _) if now_and_then && shared => {
                self.lagging[&home].read(self.log_ms(), bytes, &mut result);
            }
            (Fault::ForgottenWrites, Op::SetAttr { .. }) if now_and_then => {
                let before = self.partitions[&home].clone();
                result = self.answer(route, bytes);
                self.partitions.insert(home, before);
            }
            (Fault::RepeatedWrites, _) if now_and_then => {
                self.answer(route, bytes);
                result = self.answer(route, bytes);
            }
            (Fault::HolesInPages, Op::List { .. }) => {
                let mut outcome = self.execute(op);
                if let Ok(Answer::Page { entries, more: false }) = &mut outcome {
                    entries.remove(entries.len() / 2);
                }
                result = codec::encode(&outcome);
            }
            _ => result = self.answer(route, bytes),
        }
        result
    }

    fn log_ms(&self) -> u64 {
        self.now / MILLISECOND * if self.fault == Fault::FastClock { 1000 } else { 1 }
    }

    fn partition(&mut self, id: PartitionId) -> &mut Namespace {
        self.partitions.entry(id).or_insert_with(|| Namespace::new(id))
    }

    fn answer(&mut self, route: Route, bytes: &[u8]) -> Vec<u8> {
        let op: Op = codec::decode(bytes).unwrap();
        assert_eq!(route, op.route());
        let (log_ms, width, mut result) = (self.log_ms(), op.width(), Vec::new());
        let at =
            Moment { position: Position(self.position), width, log_ms, wall_ms: 0, may_grow: true };
        self.position += u64::from(width);
        match route {
            Route::One(home) if op.is_read() => {
                self.partition(home).read(log_ms, bytes, &mut result)
            }
            Route::One(home) => self.partition(home).apply(at, bytes, &mut result),
            Route::Two(home, other) => {
                let first = self.partition(home).facts(at, Side::First, bytes);
                let second = self.partition(other).facts(at, Side::Second, bytes);
                let facts = [&first[..], &second[..]];
                self.partition(home).conclude(at, Side::First, bytes, facts, &mut result);
                self.partition(other).conclude(at, Side::Second, bytes, facts, &mut Vec::new());
            }
        }
        result
    }
}
