//! Frontends: clients that keep up a load through the production session and router.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gridlog_client::core::LinkId;
use gridlog_client::routing::{RouteCache, Router};
use gridlog_client::{Failure, Options, Token};
use gridlog_metadata::api::Op;
use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::{NodeId, Time, codec};
use rand::Rng;
use rand::rngs::SmallRng;

use super::rng_for;
use super::traffic::Mix;
use crate::agenda::Event;
use crate::connections::endpoint;
use crate::driver::{Actor, Caller, Driver, directory, principal_of};
use crate::env::Env;
use crate::oracle::Verdict;

/// A frontend sends what has fallen due this often.
const TICK: Duration = Duration::from_millis(2);
const TIMEOUT: Duration = Duration::from_secs(2);

/// What one tenant's frontends send.
#[derive(Clone, Debug, Default)]
pub struct Offer {
    pub mix: Mix,
    pub pace: Pace,
    /// Requests that fall due before this are kept back, and then sent together.
    pub paused_until: Time,
    /// When this changes, the frontends begin the same sequence of requests again.
    pub replay: u64,
}

#[derive(Clone, Debug, Default)]
pub enum Pace {
    #[default]
    Idle,
    /// Each frontend's requests a second, whatever becomes of them.
    Open(Vec<f64>),
    /// Each keeps this many requests in flight.
    Closed(usize),
}

pub struct Frontend {
    driver: Driver,
    router: Router,
    tenant: usize,
    /// Its place among its tenant's frontends.
    rank: usize,
    seed: u64,
    rng: SmallRng,
    replay: u64,
    /// In requests. One falls due each time that this passes zero.
    until_next: f64,
    /// Whether its pace never changes.
    is_steady: bool,
    kept_back: VecDeque<(Token, Vec<u8>)>,
    /// In a closed loop, the operations in flight, and those that failed and must be sent again. Without
    /// that, the mix would drift towards whatever is not refused.
    unfinished: BTreeMap<Token, Vec<u8>>,
    failed: Vec<Vec<u8>>,
}

impl Frontend {
    /// With no `home`, it runs beside the sidecar.
    pub fn new(
        index: usize,
        (tenant, rank): (usize, usize),
        home: Option<u32>,
        env: &mut Env,
    ) -> Frontend {
        let (caller, options) = (caller_of(tenant), options(home));
        Frontend::with(
            Driver::placed(index, caller, options, home.is_none(), env),
            (tenant, rank),
            env,
        )
    }

    fn with(mut driver: Driver, (tenant, rank): (usize, usize), env: &mut Env) -> Frontend {
        let index = driver.index;
        let router = Router::new(RouteCache::default(), &mut driver.session);
        let seed = env.rng.random();
        env.agenda.add(env.now + TICK.mul_f64(env.rng.random()), Event::Submit(index));
        let (rng, kept_back) = (rng_for(seed, 0), VecDeque::new());
        Frontend {
            driver,
            router,
            tenant,
            rank,
            seed,
            rng,
            replay: 0,
            until_next: 0.0,
            is_steady: false,
            kept_back,
            unfinished: BTreeMap::new(),
            failed: Vec::new(),
        }
    }

    /// So many frontends of the first tenant and of one rank, on the host of a `sidecar`. They share what
    /// they learn of the cluster, as the sessions of one process do.
    pub fn beside(
        sidecar: NodeId,
        rank: usize,
        first_index: usize,
        count: usize,
        env: &mut Env,
    ) -> Vec<Frontend> {
        let directory = directory(true, env);
        let start = |index| {
            let mut driver =
                Driver::sharing(directory.clone(), index, caller_of(0), options(None), env);
            driver.host = Some(sidecar);
            env.network.put_on_one_host(endpoint(index), sidecar);
            Frontend { is_steady: true, ..Frontend::with(driver, (0, rank), env) }
        };
        (first_index..first_index + count).map(start).collect()
    }

    /// Passes over the ticks in which nothing will fall due, and returns how many there are.
    fn skip_ticks(&mut self, pace: &Pace) -> u32 {
        let (Pace::Open(rates), true) = (pace, self.is_steady) else { return 0 };
        let per_tick = rates[self.rank] * TICK.as_secs_f64();
        let ticks = ((self.until_next / per_tick) as u32).saturating_sub(1);
        self.until_next -= per_tick * f64::from(ticks);
        ticks
    }

    /// How many requests have fallen due since the last tick. In an open loop they are Poisson.
    fn count_due(&mut self, pace: &Pace) -> usize {
        match pace {
            Pace::Idle => 0,
            Pace::Closed(most) => most.saturating_sub(self.router.in_flight(&self.driver.session)),
            Pace::Open(rates) => {
                self.until_next -= rates[self.rank] * TICK.as_secs_f64();
                let mut count = 0;
                while self.until_next < 0.0 {
                    (self.until_next, count) =
                        (self.until_next - self.rng.random::<f64>().ln(), count + 1);
                }
                count
            }
        }
    }

    fn stalled_until(&self, env: &mut Env) -> Option<Time> {
        let thaw = *env.service().thaws.get(&self.driver.host?)?;
        (env.now < thaw).then_some(thaw)
    }

    fn poll(&mut self, env: &mut Env) -> Verdict {
        if let Some(thaw) = self.stalled_until(env) {
            self.driver.wake_by(thaw, env);
            return Ok(());
        }
        let mut ended = Vec::new();
        loop {
            let mut keep =
                |token, result: Result<&[u8], Failure>| ended.push((token, result.is_ok()));
            let wake = self.router.poll(&mut self.driver.session, env.now, &mut keep);
            self.driver.wake_by(wake, env);
            ended.extend(self.driver.poll(env).into_iter().map(|(token, it)| (token, it.is_ok())));
            if !self.router.has_work(&self.driver.session) {
                break;
            }
        }
        let now = env.now;
        for (token, is_answered) in ended {
            env.service().meter.on_ended(token, is_answered, now);
            self.failed.extend(self.unfinished.remove(&token).filter(|_| !is_answered));
        }
        Ok(())
    }
}

fn caller_of(tenant: usize) -> Caller {
    Caller::Direct(Credentials { principal: principal_of(1 + tenant), rights: Rights::AllVolumes })
}

fn options(home: Option<u32>) -> Options {
    Options { window: 1 << 16, timeout: TIMEOUT, retry_refusals: false, home }
}

impl Actor for Frontend {
    fn on_bytes(&mut self, link: LinkId, bytes: Option<Vec<u8>>, env: &mut Env) -> Verdict {
        self.driver.on_bytes(link, bytes, env.now);
        self.poll(env)
    }

    fn on_wake(&mut self, env: &mut Env) -> Verdict {
        if self.driver.is_due(env.now) { self.poll(env) } else { Ok(()) }
    }

    fn on_submit(&mut self, env: &mut Env) -> Verdict {
        let skipped = self.skip_ticks(&env.service().offers[self.tenant].pace);
        env.agenda.add(env.now + TICK + TICK * skipped, Event::Submit(self.driver.index));
        let is_stalled = self.stalled_until(env).is_some();
        let (now, service) = (env.now, env.service());
        let Offer { mix, ref pace, paused_until, replay } = service.offers[self.tenant];
        if std::mem::replace(&mut self.replay, replay) != replay {
            (self.rng, self.until_next) = (rng_for(self.seed, 1), 0.0);
        }
        for _ in 0..self.count_due(pace) {
            let token = service.meter.on_due(self.tenant, self.rank, now);
            let is_closed = matches!(pace, Pace::Closed(_));
            let draw = || mix.draw(&service.spread_files, &mut self.rng);
            let op = self.failed.pop_if(|_| is_closed).unwrap_or_else(draw);
            self.unfinished.extend(is_closed.then(|| (token, op.clone())));
            self.kept_back.push_back((token, op));
        }
        if now < paused_until || is_stalled || self.kept_back.is_empty() {
            return Ok(());
        }
        for (token, op) in self.kept_back.drain(..) {
            let op: Op = codec::decode(&op).expect("it was encoded");
            service.meter.on_submitted(token, op.is_read());
            self.router.submit(&mut self.driver.session, op, token).expect("the window is large");
        }
        self.poll(env)
    }

    fn is_finished(&self) -> bool {
        false
    }
}
