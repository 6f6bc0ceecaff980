//! Actors that are written as async functions, so that they can call the production code that is
//! async: the change feed's cursor and the taking of backups. The simulator polls them itself.

mod backup;
mod io;
mod line;
mod restore;
mod tenant;
mod watcher;

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use gridlog_client::Options;
use gridlog_client::core::LinkId;
use gridlog_protocol::access::{Credentials, Rights};

pub use self::backup::Backup;
use self::io::Io;
pub use self::restore::check_restore;
use crate::agenda::Event;
use crate::driver::{Actor, Caller, Driver, principal_of};
use crate::env::{Env, PATIENCE};
use crate::oracle::Verdict;

/// How long a script's requests are retried.
const TIMEOUT: std::time::Duration = PATIENCE.saturating_mul(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptKind {
    /// Follows the change feed.
    Watcher,
    /// Has a grant for some volumes, and tries much that it may not.
    Tenant,
    /// Takes backups.
    Backup,
}

pub struct Script {
    driver: Driver,
    io: Io,
    /// `None` once it has returned.
    body: Option<Pin<Box<dyn Future<Output = Verdict>>>>,
}

impl Script {
    pub fn of(kind: ScriptKind, index: usize, env: &mut Env) -> Script {
        let with = |rights| Caller::Direct(Credentials { principal: principal_of(index), rights });
        match kind {
            ScriptKind::Watcher => Script::new(index, with(Rights::AllVolumes), watcher::run, env),
            ScriptKind::Backup => Script::new(index, with(Rights::Admin), backup::run, env),
            ScriptKind::Tenant => tenant::script(index, env),
        }
    }

    fn new<F: Future<Output = Verdict> + 'static>(
        index: usize,
        caller: Caller,
        body: impl FnOnce(Io) -> F,
        env: &mut Env,
    ) -> Script {
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        env.agenda.add(env.now, Event::Submit(index));
        let io = Io::new();
        let body = Box::pin(body(io.clone()));
        Script { driver: Driver::new(index, caller, options, env), io, body: Some(body) }
    }

    /// Runs the body until it waits for the network or for time.
    fn resume(&mut self, env: &mut Env) -> Verdict {
        while let Some(body) = &mut self.body {
            self.io.begin_poll(env.now);
            let polled = body.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            let has_news = self.io.carry_out(&mut self.driver, env);
            match polled {
                Poll::Ready(verdict) => {
                    self.body = None;
                    self.driver.hang_up(env);
                    return verdict;
                }
                Poll::Pending if has_news => {}
                Poll::Pending => break,
            }
        }
        Ok(())
    }
}

impl Actor for Script {
    fn on_bytes(&mut self, link: LinkId, bytes: Option<Vec<u8>>, env: &mut Env) -> Verdict {
        match line::is_line(link) {
            true => self.io.on_line_bytes(link, bytes),
            false => self.driver.on_bytes(link, bytes, env.now),
        }
        self.resume(env)
    }

    fn on_wake(&mut self, env: &mut Env) -> Verdict {
        if self.driver.is_due(env.now) { self.resume(env) } else { Ok(()) }
    }

    fn on_submit(&mut self, env: &mut Env) -> Verdict {
        self.resume(env)
    }

    fn is_finished(&self) -> bool {
        self.body.is_none()
    }
}
