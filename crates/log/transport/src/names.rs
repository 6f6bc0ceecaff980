//! Looks up host names in the background, and keeps the last answer for each.
//!
//! A lookup can block for many seconds, which is longer than any dial is given. So only a host's
//! first lookup is waited for, and it goes on even if its caller gives up.

use std::collections::{HashMap, VecDeque};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use std::{io, thread};

/// A host is looked up again when it is asked for and its last lookup is older than this.
const FRESH: Duration = Duration::from_secs(1);
/// These bound what a forged membership can cost, since it may name any number of hosts.
const MOST_THREADS: usize = 64;
const MOST_HOSTS: usize = 16_384;

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// Clones share their answers.
#[derive(Clone)]
pub struct Names {
    state: Arc<Mutex<State>>,
    look_up: Arc<LookUp>,
}

#[derive(Default)]
struct State {
    hosts: HashMap<String, Host>,
    /// The hosts that wait for a thread. None is here twice.
    queue: VecDeque<String>,
    threads: usize,
}

#[derive(Default)]
struct Host {
    /// The last addresses found, or the last failure if there never were any.
    answer: Option<Result<Vec<SocketAddr>, String>>,
    /// When the last lookup ended. It is `None` while another is queued or running.
    idle_since: Option<Instant>,
    waiting: Vec<Waker>,
}

impl Names {
    /// The system's resolver. All of a process shares its answers.
    pub fn system() -> &'static Names {
        static SYSTEM: LazyLock<Names> =
            LazyLock::new(|| Names::new(|host| Ok((host, 0).to_socket_addrs()?.collect())));
        &SYSTEM
    }

    pub(crate) fn new(
        f: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Names {
        Names { state: Arc::default(), look_up: Arc::new(f) }
    }

    /// What `HOST:PORT` stood for at the last lookup that succeeded, which is at least one address.
    /// It never blocks, and is pending only until the host's first lookup ends.
    pub fn poll(&self, address: &str, waker: &Waker) -> Poll<io::Result<Vec<SocketAddr>>> {
        if let Ok(literal) = address.parse() {
            return Poll::Ready(Ok(vec![literal]));
        }
        let parts = address.rsplit_once(':').and_then(|(it, port)| Some((it, port.parse().ok()?)));
        let Some((name, port)) = parts else {
            return Poll::Ready(Err(io::Error::other(format!("{address:?} is not HOST:PORT"))));
        };
        let mut state = self.lock();
        self.refresh(&mut state, name)?;
        let host = state.hosts.get_mut(name).expect("a refresh adds the host");
        match host.answer.clone() {
            Some(Ok(mut found)) => {
                found.iter_mut().for_each(|address| address.set_port(port));
                Poll::Ready(Ok(found))
            }
            Some(Err(why)) => Poll::Ready(Err(io::Error::other(why))),
            None => {
                if !host.waiting.iter().any(|other| other.will_wake(waker)) {
                    host.waiting.push(waker.clone());
                }
                Poll::Pending
            }
        }
    }

    /// Begins the lookup of an address that will soon be needed.
    pub fn prefetch(&self, address: &str) {
        _ = self.poll(address, Waker::noop());
    }

    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        std::future::poll_fn(|cx| self.poll(address, cx.waker())).await
    }

    /// Queues a lookup, unless the last is fresh or has yet to end.
    fn refresh(&self, state: &mut State, name: &str) -> io::Result<()> {
        match state.hosts.get(name) {
            Some(host) if host.idle_since.is_none_or(|it| it.elapsed() < FRESH) => return Ok(()),
            None if state.hosts.len() >= MOST_HOSTS => state.forget_oldest()?,
            _ => {}
        }
        if state.threads < MOST_THREADS {
            let names = self.clone();
            thread::Builder::new().name("resolver".into()).spawn(move || names.drain_queue())?;
            state.threads += 1;
        }
        state.hosts.entry(name.into()).or_default().idle_since = None;
        state.queue.push_back(name.into());
        Ok(())
    }

    fn drain_queue(&self) {
        while let Some(name) = self.next_in_queue() {
            let outcome = match (self.look_up)(&name) {
                Ok(found) if found.is_empty() => Err(format!("{name} has no address")),
                outcome => outcome.map_err(|cause| format!("cannot look up {name}: {cause}")),
            };
            if let Err(why) = &outcome {
                tracing::warn!("{why}");
            }
            let mut state = self.lock();
            let host = state.hosts.get_mut(&name).expect("only idle hosts are forgotten");
            // An outage of the name service leaves the last answer standing.
            if outcome.is_ok() || !matches!(host.answer, Some(Ok(_))) {
                host.answer = Some(outcome);
            }
            host.idle_since = Some(Instant::now());
            let waiting = std::mem::take(&mut host.waiting);
            drop(state);
            waiting.into_iter().for_each(Waker::wake);
        }
    }

    /// A thread that gets nothing is no longer counted, and must end.
    fn next_in_queue(&self) -> Option<String> {
        let mut state = self.lock();
        let name = state.queue.pop_front();
        state.threads -= usize::from(name.is_none());
        name
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn forget_oldest(&mut self) -> io::Result<()> {
        let idle = self.hosts.iter().filter_map(|(name, host)| Some((host.idle_since?, name)));
        let oldest = idle.min().map(|(_, name)| name.clone());
        self.hosts.remove(&oldest.ok_or_else(|| io::Error::other("too many lookups at once"))?);
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::mpsc::{self, Sender};

    use super::*;

    /// A lookup of `db1` blocks until it is sent its outcome. Any other host is at 10.0.0.2.
    fn with_one_slow_host() -> (Names, Sender<Option<&'static str>>) {
        let (answer, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        let names = Names::new(move |host| {
            let found = match host {
                "db1" => answers.lock().unwrap().recv().ok().flatten(),
                _ => Some("10.0.0.2:0"),
            };
            Ok(vec![found.ok_or_else(|| io::Error::other("no server"))?.parse().unwrap()])
        });
        (names, answer)
    }

    fn now(names: &Names, address: &str) -> Option<String> {
        let Poll::Ready(outcome) = names.poll(address, Waker::noop()) else { return None };
        Some(outcome.map_or_else(|error| error.to_string(), |found| found[0].to_string()))
    }

    /// Waits for the lookup under way, and makes its answer due for another.
    pub fn finish_and_age(names: &Names, host: &str) {
        let age = |since: &mut Instant| *since -= FRESH;
        while names.lock().hosts.get_mut(host).unwrap().idle_since.as_mut().map(age).is_none() {
            thread::yield_now();
        }
    }

    #[test]
    fn a_slow_lookup_holds_up_no_other_host_and_serves_later_callers() {
        let (names, answer) = with_one_slow_host();
        assert_eq!(now(&names, "db1:7400"), None);
        names.prefetch("db2:7400");
        finish_and_age(&names, "db2");
        assert_eq!(now(&names, "db2:7400").unwrap(), "10.0.0.2:7400");

        answer.send(Some("10.0.0.1:0")).unwrap();
        finish_and_age(&names, "db1");
        assert_eq!(now(&names, "db1:7402").unwrap(), "10.0.0.1:7402");
    }

    #[test]
    fn the_last_answer_stands_until_there_is_a_new_one() {
        let (names, answer) = with_one_slow_host();
        names.prefetch("db1:1");
        for (outcome, seen) in [
            (None, "cannot look up db1: no server"),
            (Some("10.0.0.1:0"), "10.0.0.1:1"),
            (None, "10.0.0.1:1"),
            (Some("10.0.0.9:0"), "10.0.0.9:1"),
        ] {
            answer.send(outcome).unwrap();
            finish_and_age(&names, "db1");
            assert_eq!(now(&names, "db1:1").unwrap(), seen);
        }
    }
}
