//! A script's handle on the simulated world.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use gridlog_client::core::LinkId;
use gridlog_client::{Call, Reader, Token};
use gridlog_protocol::{PartitionId, Time};
use rand::Rng;

use super::TIMEOUT;
use super::line::Inbox;
use crate::driver::{Driver, Outcome};
use crate::env::Env;

#[derive(Clone)]
pub struct Io {
    shared: Rc<RefCell<Shared>>,
    /// Stands for simulated time zero. Only differences from it are ever used.
    origin: Instant,
}

type Job = Box<dyn FnOnce(&mut Driver, &mut Env)>;

#[derive(Default)]
pub(super) struct Shared {
    now: Time,
    /// The earliest deadline of all that the script waits for.
    deadline: Time,
    wakers: Vec<Waker>,
    jobs: Vec<Job>,
    last_token: Token,
    outcomes: BTreeMap<Token, Outcome>,
    pub lines: BTreeMap<LinkId, Inbox>,
}

impl Io {
    pub(super) fn new() -> Io {
        Io { shared: Rc::default(), origin: Instant::now() }
    }

    pub(super) fn begin_poll(&self, now: Time) {
        let mut shared = self.shared.borrow_mut();
        (shared.now, shared.deadline) = (now, Time::NEVER);
        shared.wakers.drain(..).for_each(Waker::wake);
    }

    /// Does what the script has asked for, and says whether that may have let it go on.
    pub(super) fn carry_out(&self, driver: &mut Driver, env: &mut Env) -> bool {
        let jobs = std::mem::take(&mut self.shared.borrow_mut().jobs);
        let had_jobs = !jobs.is_empty();
        jobs.into_iter().for_each(|job| job(driver, env));
        let (outcomes, mut shared) = (driver.poll(env), self.shared.borrow_mut());
        let has_news = had_jobs || !outcomes.is_empty();
        shared.outcomes.extend(outcomes);
        driver.wake_by(shared.deadline, env);
        has_news
    }

    pub(super) fn on_line_bytes(&self, link: LinkId, bytes: Option<Vec<u8>>) {
        if let Some(inbox) = self.shared.borrow_mut().lines.get_mut(&link) {
            inbox.on_bytes(bytes);
        }
    }

    pub(super) fn shared(&self) -> std::cell::RefMut<'_, Shared> {
        self.shared.borrow_mut()
    }

    pub fn time(&self) -> Time {
        self.shared.borrow().now
    }

    /// Has `job` run at this same simulated moment, and does not wait for it.
    pub fn post(&self, job: impl FnOnce(&mut Driver, &mut Env) + 'static) {
        self.shared().jobs.push(Box::new(job));
    }

    /// Looks at the world or changes it. No simulated time passes.
    pub async fn env<T: 'static>(&self, job: impl FnOnce(&mut Env) -> T + 'static) -> T {
        self.driver(|_, env| job(env)).await
    }

    /// As [`env`](Self::env), with the script's own driver too.
    pub async fn driver<T: 'static>(
        &self,
        job: impl FnOnce(&mut Driver, &mut Env) -> T + 'static,
    ) -> T {
        let result = Rc::new(Cell::new(None));
        let slot = result.clone();
        self.post(move |driver, env| slot.set(Some(job(driver, env))));
        self.wait_for(Time::NEVER, |_| result.take()).await.expect("it has no deadline")
    }

    /// Waits until `find` gives something, or else until the deadline.
    pub(super) async fn wait_for<T>(
        &self,
        deadline: Time,
        mut find: impl FnMut(&mut Shared) -> Option<T>,
    ) -> Option<T> {
        poll_fn(|cx| {
            let mut shared = self.shared();
            let found = find(&mut shared);
            if found.is_some() || shared.now >= deadline {
                return Poll::Ready(found);
            }
            shared.deadline = shared.deadline.min(deadline);
            shared.wakers.push(cx.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Sends a request through the script's session. `call` makes it from `bytes`.
    pub async fn call(
        &self,
        bytes: Vec<u8>,
        call: impl FnOnce(&[u8]) -> Call<'_> + 'static,
    ) -> Outcome {
        self.call_within(TIMEOUT, bytes, call).await
    }

    pub async fn call_within(
        &self,
        timeout: Duration,
        bytes: Vec<u8>,
        call: impl FnOnce(&[u8]) -> Call<'_> + 'static,
    ) -> Outcome {
        let token = self.fresh_token();
        self.post(move |driver, _| {
            driver.session.submit_within(call(&bytes), timeout, token).expect("it has room")
        });
        let outcome = self.wait_for(Time::NEVER, |shared| shared.outcomes.remove(&token));
        outcome.await.expect("it has no deadline")
    }

    pub(super) fn fresh_token(&self) -> Token {
        let mut shared = self.shared();
        shared.last_token += 1;
        shared.last_token
    }

    pub async fn is_calm(&self) -> bool {
        self.env(|env| env.is_calm()).await
    }

    /// Waits for up to `most`, but not beyond the end of the faults.
    pub async fn idle(&self, most: Duration) {
        let until = self
            .env(move |env| (env.now + most.mul_f64(env.rng.random())).min(env.scenario.calm_at));
        self.wait_for(until.await, |_| None::<()>).await;
    }

    pub fn count(&self, what: &'static str, times: u64) {
        self.post(move |_, env| env.count(what, times));
    }
}

impl Reader for Io {
    async fn read(&self, partition: PartitionId, query: &[u8]) -> Outcome {
        self.call(query.to_vec(), move |query| Call::Read { partition, query }).await
    }

    fn timeout(&self) -> Duration {
        TIMEOUT
    }

    fn now(&self) -> Instant {
        self.origin + self.time().since(Time::default())
    }

    async fn sleep_until(&self, deadline: Instant) {
        self.wait_for(Time::default() + (deadline - self.origin), |_| None::<()>).await;
    }
}
