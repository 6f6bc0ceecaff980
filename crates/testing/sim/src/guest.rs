//! Worlds in which the cluster runs a *guest*: a state machine that the simulator does not know.
//!
//! No oracle can say what a guest should answer. But all replicas of a shard must come to the same
//! state hash at the same slot, through every crash, copy and move, and that hash covers the
//! machine's digest and the stored results. The callers never free a result, so each is compared.

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;

use futures_util::future::join_all;
use gridlog_client::{Call, Failure, Identity, OpenedSession, Reader};
use gridlog_protocol::{PartitionId, Role, Route, Seq, StateMachine, Time};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::env::{Env, PATIENCE};
use crate::faults::Fault;
use crate::machine::{self, MachineKind};
use crate::network::Weather;
use crate::oracle::{Verdict, Violation};
use crate::scenario::Scenario;
use crate::scripts::{Io, ScriptKind};
use crate::world::{Run, World};

const CALLERS: usize = 2;
/// The requests that each caller has in flight.
const WINDOW: usize = 8;
/// Each caller sends at most this many more requests once the faults have ended.
const REQUESTS_IN_CALM: usize = 64;

#[derive(Clone, Debug)]
pub struct GuestRequest {
    /// A read goes to the first partition.
    pub route: Route,
    pub is_read: bool,
    pub bytes: Vec<u8>,
}

#[derive(Clone)]
pub struct Guest {
    pub kind: MachineKind,
    requests: Arc<[GuestRequest]>,
}

impl Guest {
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.requests.iter().map(|request| request.route.first())
    }
}

impl fmt::Debug for Guest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kind.id.fmt(f)
    }
}

/// Runs `S` in the world that `seed` stands for, with as many of `requests` as its faults leave time
/// for. It then restores the backups that were taken meanwhile, onto other numbers of shards.
pub fn simulate_guest<S: StateMachine>(
    seed: u64,
    requests: Vec<GuestRequest>,
) -> Result<Run, Violation> {
    // A run that panicked on this thread may have left some.
    machine::take_witnessed();
    let mut rng = SmallRng::seed_from_u64(seed);
    let guest = Some(Guest { kind: MachineKind::of::<S>(), requests: requests.into() });
    let scenario = Scenario { guest, ..draw(&mut rng) };
    World::new(Env::new(scenario, rng, false)).run_to_end()
}

/// An ordinary world, with replicas to compare, and always with the faults that reach a machine.
fn draw(rng: &mut SmallRng) -> Scenario {
    let is_replicated =
        |it: &Scenario| it.first.with_role(Role::Replica).count() >= 2 * it.first.shards().len();
    let mut usual =
        std::iter::repeat_with(|| Scenario::draw(rng)).find(is_replicated).expect("layouts vary");
    for (fault, weight) in &mut usual.faults {
        if matches!(fault, Fault::Kill | Fault::Blackout | Fault::Wipe | Fault::Reshard) {
            *weight += 3;
        }
    }
    Scenario {
        weather: if rng.random_bool(0.7) { Weather::FAIR } else { usual.weather },
        fault_gap: PATIENCE * 4,
        calm_at: Time::default() + PATIENCE * 50,
        steers_towards_revival: false,
        clients: 0,
        scripts: [&[ScriptKind::GuestCaller; CALLERS][..], &[ScriptKind::Backup]].concat(),
        ..usual
    }
}

/// Sends this caller's share of the requests.
pub async fn call(io: Io, index: usize) -> Verdict {
    let guest = io.env(|env| env.scenario.guest.clone().expect("this world has a guest")).await;
    let caller = Caller { io, last: Cell::default() };
    let (next, left_in_calm) = (Cell::new(index), Cell::new(REQUESTS_IN_CALM));
    let one_by_one = async |_| {
        while left_in_calm.get() > 0
            && let Some(request) = guest.requests.get(next.replace(next.get() + CALLERS))
        {
            caller.send(request.clone()).await;
            caller.io.idle(PATIENCE / 2).await;
            let is_calm = caller.io.is_calm().await;
            left_in_calm.update(|left| left.saturating_sub(is_calm.into()));
        }
    };
    join_all((0..WINDOW).map(one_by_one)).await;
    // The first slot after a second's pause has a state hash.
    caller.io.sleep(PATIENCE * 10).await;
    _ = caller.open_session().await;
    Ok(())
}

struct Caller {
    io: Io,
    /// That of its latest write, unless it has no session.
    last: Cell<Option<Identity>>,
}

impl Caller {
    async fn send(&self, GuestRequest { route, is_read, bytes }: GuestRequest) {
        let outcome = match is_read {
            true => self.io.read(route.first(), &bytes).await,
            false => self.write(route, bytes).await,
        };
        self.io.count(if outcome.is_ok() { "guest_answered" } else { "guest_failed" }, 1);
    }

    async fn write(&self, route: Route, bytes: Vec<u8>) -> Result<Vec<u8>, Failure> {
        let last = match self.last.get() {
            Some(last) => last,
            None => self.open_session().await.map(|new| self.last.get().unwrap_or(new))?,
        };
        let identity = Identity { seq: Seq(last.seq.0 + 1), ..last };
        self.last.set(Some(identity));
        let (floor, width) = (Seq(1), 1);
        let outcome = self
            .io
            .call(bytes, move |command| Call::WriteAs { identity, floor, route, width, command })
            .await;
        if outcome == Err(Failure::SessionExpired) {
            self.last.update(|last| last.filter(|it| it.client != identity.client));
        }
        outcome
    }

    async fn open_session(&self) -> Result<Identity, Failure> {
        let opened = self.io.call(Vec::new(), |_| Call::OpenSession).await?;
        let client = OpenedSession::decode(&opened).expect("the session encoded it").client;
        Ok(Identity { client, seq: Seq(0) })
    }
}
