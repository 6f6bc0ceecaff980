//! A client that runs many operations through the production [`Router`], as pipelines do.

use std::collections::BTreeMap;

use gridlog_client::core::LinkId;
use gridlog_client::routing::Router;
use gridlog_client::{Failure, Options, Token};
use rand::Rng;

use super::caller::draw_timeout;
use super::workload::{self, Workload};
use crate::agenda::Event;
use crate::driver::{self, Actor, Driver};
use crate::env::Env;
use crate::oracle::{Caller, Verdict};

pub struct Pipeline {
    driver: Driver,
    router: Router,
    workload: Workload,
    calls: BTreeMap<Token, Caller>,
}

impl Pipeline {
    pub fn new(index: usize, caller: driver::Caller, env: &mut Env) -> Pipeline {
        let options = Options {
            window: 2 * env.tree().window,
            timeout: draw_timeout(env),
            retry_refusals: env.rng.random(),
            home: None,
        };
        env.agenda.add(env.now, Event::Submit(index));
        let mut driver = Driver::new(index, caller, options, env);
        let router = Router::new(workload::draw_cache(env), &mut driver.session);
        Pipeline { driver, router, workload: Workload::new(env), calls: BTreeMap::new() }
    }

    fn poll(&mut self, env: &mut Env) -> Verdict {
        let mut done = Vec::new();
        loop {
            let mut keep = |token, result: Result<&[u8], Failure>| {
                done.push((token, result.map(Vec::from)));
            };
            let wake = self.router.poll(&mut self.driver.session, env.now, &mut keep);
            self.driver.wake_by(wake, env);
            done.extend(self.driver.poll(env));
            if !self.router.has_work(&self.driver.session) {
                break;
            }
        }
        for (token, result) in done {
            let caller = self.calls.remove(&token).expect("each call ends once");
            let outcome = workload::finish(caller, result.as_deref().map_err(|it| *it), env)?;
            let op = env.oracle.tree_mut().op(caller.id);
            outcome.iter().for_each(|outcome| self.workload.learn(op.get(), outcome));
            env.count("pipelined_calls_answered", outcome.is_some().into());
        }
        Ok(())
    }
}

impl Actor for Pipeline {
    fn on_bytes(&mut self, link: LinkId, bytes: Option<Vec<u8>>, env: &mut Env) -> Verdict {
        self.driver.on_bytes(link, bytes, env.now);
        self.poll(env)
    }

    fn on_wake(&mut self, env: &mut Env) -> Verdict {
        if self.driver.is_due(env.now) { self.poll(env) } else { Ok(()) }
    }

    fn on_submit(&mut self, env: &mut Env) -> Verdict {
        if env.is_calm() {
            return Ok(());
        }
        for _ in 0..env.rng.random_range(1..=env.tree().window) {
            if self.router.has_room(&self.driver.session) {
                let (caller, op) = workload::invoke(self.workload.next(env), env);
                let token = caller.id as Token;
                self.router.submit(&mut self.driver.session, op.get(), token).expect("it has room");
                self.calls.insert(token, caller);
            }
        }
        let think = (2 * env.tree().think).mul_f64(env.rng.random());
        env.agenda.add(env.now + think, Event::Submit(self.driver.index));
        self.poll(env)
    }

    fn is_finished(&self) -> bool {
        self.calls.is_empty()
    }
}
