//! Actors that are written as async functions, so that they can call the production code that is
//! async: the change feed's cursor and the taking of backups. The simulator polls them itself.

mod archive;
mod backup;
mod flaky_store;
mod io;
mod line;
mod restore;
mod tenant;
mod watcher;

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use gridlog_client::Options;
use gridlog_client::core::LinkId;
use gridlog_protocol::Principal;
use gridlog_protocol::access::Credentials;
use gridlog_protocol::access::Rights::{Admin, AllVolumes};

pub use self::archive::simulate_archive;
pub use self::backup::Backup;
pub use self::io::Io;
pub use self::line::{Line, decode as decode_response};
pub use self::restore::check_restore;
use crate::agenda::Event;
use crate::driver::{Actor, Caller, Driver, principal_of};
use crate::env::{Env, PATIENCE};
use crate::oracle::Verdict;
use crate::tree::{self, Pipeline};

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
    /// Runs two archivers and a pruner.
    Archive,
    /// Uses a tree through the client library's operations, and at last reads all of it.
    TreeCaller,
    /// Uses a tree through the client library's router, as pipelines do.
    TreePipeline,
    /// Splits, transfers and merges at random.
    Shuffler,
    /// Runs the production planner.
    Planner,
    /// Creates the files of a world that judges service, and then runs the planner.
    Operator,
    /// Sends the requests of a guest.
    GuestCaller,
}

impl ScriptKind {
    pub fn start(self, index: usize, env: &mut Env) -> Box<dyn Actor> {
        let with = |rights| Caller::Direct(Credentials { principal: principal_of(index), rights });
        let rights = env.scenario.tree.map_or(AllVolumes, |tree| tree.rights());
        // Only the principal that numbered a write may repeat it.
        let user =
            Caller::Direct(Credentials { principal: principal_of(0), rights: rights.clone() });
        Box::new(match self {
            ScriptKind::Watcher => Script::new(index, with(rights), watcher::run, env),
            ScriptKind::Backup => Script::new(index, with(Admin), backup::run, env),
            ScriptKind::Archive => Script::new(index, with(Admin), archive::run, env),
            ScriptKind::Tenant => tenant::script(index, env),
            ScriptKind::TreeCaller => Script::new(index, user, tree::call, env),
            ScriptKind::TreePipeline => return Box::new(Pipeline::new(index, user, env)),
            ScriptKind::Shuffler => Script::new(index, with(Admin), tree::shuffle, env),
            ScriptKind::Operator => {
                let node = Credentials { principal: Principal::of_node(0), rights: Admin };
                Script::new(index, Caller::Direct(node), crate::service::operate, env)
            }
            ScriptKind::Planner => Script::new(index, with(Admin), tree::plan, env),
            ScriptKind::GuestCaller => {
                Script::new(index, user, move |io| crate::guest::call(io, index), env)
            }
        })
    }
}

pub struct Script {
    driver: Driver,
    io: Io,
    /// `None` once it has returned.
    body: Option<Pin<Box<dyn Future<Output = Verdict>>>>,
}

impl Script {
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
            let polled = poll_fully(body.as_mut());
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

/// A set of futures may yield before it has polled them all. It then wakes itself.
fn poll_fully(mut body: Pin<&mut dyn Future<Output = Verdict>>) -> Poll<Verdict> {
    struct Woken(AtomicBool);
    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Relaxed);
        }
    }
    let woken = Arc::new(Woken(false.into()));
    let waker = Waker::from(woken.clone());
    loop {
        let polled = body.as_mut().poll(&mut Context::from_waker(&waker));
        if polled.is_ready() || !woken.0.swap(false, Relaxed) {
            return polled;
        }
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
