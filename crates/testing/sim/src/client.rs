//! An ordinary client: it reads and writes through the production session, and may use every volume.

use gridlog_client::core::LinkId;
use gridlog_client::{Call, Failure, Options, Token};
use gridlog_protocol::access::{Credentials, Rights};
use gridlog_protocol::{Route, Time, codec};
use rand::Rng;

use crate::agenda::Event;
use crate::driver::{Actor, Caller, Driver, principal_of};
use crate::env::{Env, PATIENCE};
use crate::machine::Command;
use crate::oracle::{Request, Verdict, require};
use crate::scenario::pick;
use crate::workload::Workload;

/// The token of a request to close a session, which is not among the oracle's requests.
const CLOSING: Token = Token::MAX;
/// Before each burst.
const EARLY_CLOSE_CHANCE: f64 = 0.03;

pub struct Client {
    driver: Driver,
    workload: Workload,
    last_request: Option<Token>,
    /// The last request before the client last closed its session. Only it and earlier ones can
    /// have been cut short by that.
    closed_after: Option<Token>,
    /// If the log begins again, this client's session ends with the first log.
    knew_first_log: bool,
}

impl Client {
    pub fn new(index: usize, env: &mut Env) -> Client {
        let options = Options {
            window: pick(&mut env.rng, [1, 4, 32]),
            timeout: PATIENCE * pick(&mut env.rng, [3, 20, 100]),
            retry_refusals: env.rng.random(),
            home: None,
        };
        let options =
            env.lasting.as_ref().and_then(|it| it.client_options.clone()).unwrap_or(options);
        let options = if env.scenario.has_default_clients { Options::default() } else { options };
        let principal = principal_of(if env.scenario.has_one_tenant { 0 } else { index });
        let own = Credentials { principal, rights: Rights::AllVolumes };
        let caller =
            pick(&mut env.rng, [Caller::Direct, Caller::Direct, Caller::AlsoByGateway])(own);
        env.agenda.add(env.now, Event::Submit(index));
        let driver = Driver::new(index, caller, options, env);
        Client {
            driver,
            workload: Workload::new(env.rng.random()),
            last_request: None,
            closed_after: None,
            knew_first_log: env.earlier.is_none(),
        }
    }

    fn submit_burst(&mut self, env: &mut Env) -> Verdict {
        if env.scenario.closes_early && !env.is_calm() && env.rng.random_bool(EARLY_CLOSE_CHANCE) {
            self.close_session(env);
        }
        let burst = if env.is_calm() { usize::MAX } else { pick(&mut env.rng, [1, 1, 2, 5]) };
        for _ in 0..burst {
            if !self.driver.session.has_room() {
                break;
            }
            let Some((request, op, mut plan)) = self.workload.next(env) else { break };
            let id = env.oracle.history.on_request(request.clone(), env.now);
            env.trace(format_args!("client {} request {id}: {request:?}", self.driver.index));
            if let Some(lasting) = &mut env.lasting {
                let is_write = matches!(request, Request::Write(_));
                lasting.requests.on_made(id, self.driver.index, is_write, env.now);
                if matches!(request, Request::Write(Route::One(_))) {
                    lasting.pad(&mut plan);
                }
            }
            let command = &codec::encode(&Command { id, op: &op, plan });
            let call = match request {
                Request::Read(partition) => Call::Read { partition, query: &[] },
                Request::ReadMany(partitions) => Call::ReadMany { partitions, query: &[] },
                Request::Write(ref route) => {
                    Call::Write { route: route.clone(), width: 1, command }
                }
            };
            self.driver.session.submit(call, id).expect("it has room");
            self.last_request = Some(id);
        }
        if self.is_finished() {
            self.close_session(env);
        }
        let think = if env.is_calm() { PATIENCE / 4 } else { env.scenario.think };
        env.agenda.add(env.now + think.mul_f64(env.rng.random()), Event::Submit(self.driver.index));
        self.poll(env)
    }

    fn close_session(&mut self, env: &mut Env) {
        if let Some(session) = self.driver.session.client()
            && self.driver.session.submit(Call::CloseOwnSession, CLOSING).is_ok()
        {
            env.trace(format_args!("client {} closes session {session}", self.driver.index));
            self.closed_after = self.last_request;
        }
    }

    fn poll(&mut self, env: &mut Env) -> Verdict {
        let index = self.driver.index;
        for (id, outcome) in self.driver.poll(env) {
            if id == CLOSING {
                env.count("sessions_closed", outcome.is_ok().into());
                continue;
            }
            let outcome = outcome.as_deref().map_err(|&failure| failure);
            env.trace(format_args!("client {index} done {id}: {outcome:?}"));
            env.count(name_of(outcome), 1);
            let is_logged_read = matches!(env.oracle.history.request(id), Request::ReadMany(_));
            env.count("logged_reads_answered", (is_logged_read && outcome.is_ok()).into());
            let is_write = matches!(env.oracle.history.request(id), Request::Write(_));
            env.count(
                "writes_answered_in_calm",
                (is_write && outcome.is_ok() && env.is_calm()).into(),
            );
            judge(id, outcome, env)?;
            if let (Some(lasting), Ok(_)) = (&mut env.lasting, outcome) {
                lasting.requests.on_answered(id, env.now);
            }
            let has_outlived_log = self.knew_first_log && env.earlier.is_some();
            let could_end = could_expire(env) || Some(id) <= self.closed_after || has_outlived_log;
            let is_cut_short = outcome == Err(Failure::SessionExpired) && !could_end;
            require!(Authorization, !is_cut_short, "another has ended the session of {id}");
            if outcome.is_err() {
                self.workload.on_failed(env.oracle.history.request(id));
            }
        }
        env.sessions.extend(self.driver.session.client().map(|session| (index, session)));
        Ok(())
    }
}

impl Actor for Client {
    fn on_bytes(&mut self, link: LinkId, bytes: Option<Vec<u8>>, env: &mut Env) -> Verdict {
        self.driver.on_bytes(link, bytes, env.now);
        self.poll(env)
    }

    fn on_wake(&mut self, env: &mut Env) -> Verdict {
        if self.driver.is_due(env.now) { self.poll(env) } else { Ok(()) }
    }

    fn on_submit(&mut self, env: &mut Env) -> Verdict {
        self.submit_burst(env)
    }

    /// Whether the finale has been answered in full.
    fn is_finished(&self) -> bool {
        self.workload.is_spent() && self.driver.session.in_flight() == 0
    }
}

/// A request that was made before the log began again may have been answered by either log. A
/// failure must be true of both.
fn judge(id: Token, outcome: Result<&[u8], Failure>, env: &mut Env) -> Verdict {
    let earlier = env.earlier.as_mut().filter(|it| it.history.has_request(id));
    match (earlier.map(|it| it.history.on_done(id, outcome, env.now)), outcome) {
        (Some(Ok(())), Ok(_)) => Ok(()),
        (Some(Err(violation)), Err(_)) => Err(violation),
        _ => env.oracle.history.on_done(id, outcome, env.now),
    }
}

/// Whether the run has lasted long enough for any session to have expired.
fn could_expire(env: &Env) -> bool {
    let age_ms = env.now.since(Time::default()).as_millis() as u64;
    env.oracle.log.memberships().iter().any(|it| age_ms >= it.settings.session_ttl_ms)
}

fn name_of(outcome: Result<&[u8], Failure>) -> &'static str {
    match outcome {
        Ok(_) => "client_answered",
        Err(Failure::Unknown) => "client_unknown",
        Err(Failure::SessionExpired) => "client_session_expired",
        Err(Failure::TooManySessions) => "client_without_session",
        Err(_) => "client_refused",
    }
}
