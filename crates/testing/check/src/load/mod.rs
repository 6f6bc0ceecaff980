//! Clients that keep a cluster busy and remember what it told them.

mod caller;
mod counters;
mod read_back;
mod shuffling;
mod team;
mod uploads;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use gridlog_client::{Cluster, Error, Failure, Identity, Namespace};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use crate::history::{OwnedOp, Record, Reply};
use caller::{Caller, Manner};
use counters::Counters;
pub use shuffling::LayoutChanges;
use team::Team;
use uploads::Uploader;

/// How long a cluster without faults may take over anything. It is far more than it needs.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// Teams of four recorded callers, which contend with each other for a few names.
    pub teams: usize,
    /// Writers of bulky commands, which make the log long enough to be trimmed and compacted.
    pub counters: usize,
    /// Clients that upload under leases and collect dead files. They fail in an outage of [`PATIENCE`].
    pub uploaders: usize,
    /// Whether each team's volumes are split, moved and merged beneath it all the time.
    pub splits: bool,
}

/// Dropping it stops its clients.
pub struct Load {
    cluster: Cluster,
    tape: Arc<Tape>,
    /// How many writes each client has had answered.
    pulses: Vec<Arc<AtomicU64>>,
    callers: JoinSet<()>,
    counters: JoinSet<anyhow::Result<Counters>>,
    uploaders: JoinSet<anyhow::Result<usize>>,
    dead_files: usize,
}

/// What the clients of one load share.
struct Tape {
    began: Instant,
    began_us: u64,
    stopping: AtomicBool,
    records: Mutex<Vec<Record>>,
    layout_changes: Mutex<LayoutChanges>,
    /// The first failure that no fault excuses.
    surprise: Mutex<Option<String>>,
}

impl Load {
    /// Its volumes have random names, so that any number of loads can share a cluster.
    /// It must be called inside a tokio runtime.
    pub fn start(cluster: &Cluster, size: Size, seed: u64) -> Load {
        let (run, mut rng) = (rand::random::<u32>(), StdRng::seed_from_u64(seed));
        let mut load = Load {
            cluster: cluster.clone(),
            tape: Arc::new(Tape::new()),
            pulses: Vec::new(),
            callers: JoinSet::new(),
            counters: JoinSet::new(),
            uploaders: JoinSet::new(),
            dead_files: 0,
        };
        for number in 0..size.teams {
            let team = Arc::new(Team::new(format!("check-{run:08x}-{number}"), rng.random()));
            for manner in Manner::TEAM {
                let number = load.pulses.len() as u32;
                let caller = Caller::new(cluster, number, manner, size.splits, rng.random());
                let pulse = load.new_pulse();
                load.callers.spawn(caller.run(team.clone(), load.tape.clone(), pulse));
            }
            if size.splits {
                let (cluster, tape) = (cluster.clone(), load.tape.clone());
                load.callers.spawn(shuffling::shuffle(cluster, team, tape, rng.random()));
            }
        }
        for number in 0..size.counters {
            let counters = Counters::new(cluster, format!("/count-{run:08x}-{number}"));
            let pulse = load.new_pulse();
            load.counters.spawn(counters.run(load.tape.clone(), pulse));
        }
        for number in 0..size.uploaders {
            let (volume, pulse) = (format!("/upload-{run:08x}-{number}"), load.new_pulse());
            let (cluster, tape) = (cluster.clone(), load.tape.clone());
            load.uploaders.spawn(Uploader::run(cluster, volume, rng.random(), tape, pulse));
        }
        load
    }

    /// Whether it has no clients at all, and so records no history.
    pub fn is_idle(&self) -> bool {
        self.pulses.is_empty()
    }

    /// Waits until every client has had an answer to a write that it began after this call.
    pub async fn wait_for_progress(&mut self) -> anyhow::Result<()> {
        let goals: Vec<u64> = self.pulses.iter().map(|pulse| pulse.load(Relaxed) + 2).collect();
        let deadline = Instant::now() + PATIENCE;
        for (client, (pulse, goal)) in self.pulses.iter().zip(goals).enumerate() {
            while pulse.load(Relaxed) < goal {
                if let Some(ended) = self.counters.try_join_next() {
                    ended??;
                }
                if let Some(ended) = self.uploaders.try_join_next() {
                    ended??;
                }
                ensure!(Instant::now() < deadline, "client {client} got no answer in {PATIENCE:?}");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        Ok(())
    }

    /// Stops the clients, and then reads back all that they wrote.
    pub async fn finish(&mut self) -> anyhow::Result<()> {
        self.tape.stopping.store(true, Relaxed);
        while let Some(ended) = self.callers.join_next().await {
            ended?;
        }
        while let Some(collected) = self.uploaders.join_next().await {
            self.dead_files += collected??;
        }
        read_back::read_back(&self.cluster, &self.tape).await?;
        while let Some(counters) = self.counters.join_next().await {
            counters??.audit().await?;
        }
        let surprise = self.tape.surprise.lock().unwrap().take();
        surprise.map_or(Ok(()), |surprise| Err(anyhow::anyhow!(surprise)))
    }

    /// What has been recorded so far. It is a whole history only once the load has finished.
    pub fn records(&self) -> Vec<Record> {
        self.tape.records.lock().unwrap().clone()
    }

    /// How many dead files the uploaders have judged. It is 0 until the load has finished.
    pub fn dead_files(&self) -> usize {
        self.dead_files
    }

    pub fn layout_changes(&self) -> LayoutChanges {
        *self.tape.layout_changes.lock().unwrap()
    }

    fn new_pulse(&mut self) -> Arc<AtomicU64> {
        self.pulses.push_mut(Arc::default()).clone()
    }
}

impl Tape {
    fn new() -> Tape {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Tape {
            began: Instant::now(),
            began_us: since_1970.as_micros() as u64,
            stopping: AtomicBool::new(false),
            records: Mutex::default(),
            layout_changes: Mutex::default(),
            surprise: Mutex::default(),
        }
    }

    fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }

    fn now_us(&self) -> u64 {
        self.began_us + self.began.elapsed().as_micros() as u64
    }

    /// Makes one attempt at `op`, and records it.
    async fn attempt(
        &self,
        (caller, namespace): (u32, &Namespace),
        group: &str,
        op: &OwnedOp,
        identity: Option<Identity>,
    ) -> Reply {
        let format = namespace.client().format();
        let invoked_us = self.now_us();
        let result = namespace.execute_as(identity, op.get()).await;
        let returned_us = self.now_us();
        let reply = match result {
            Ok(answer) => Reply::Answered(Ok(answer)),
            Err(Error::Rejected(error)) => Reply::Answered(Err(error)),
            Err(error) => self.failed(op, error),
        };
        let (group, op) = (group.to_owned(), op.clone());
        let identity = identity.map(|identity| (identity.client, identity.seq));
        let record = Record {
            group,
            caller,
            invoked_us,
            returned_us,
            op,
            identity,
            reply: reply.clone(),
            format,
        };
        self.records.lock().unwrap().push(record);
        reply
    }

    fn failed(&self, op: &OwnedOp, error: Error) -> Reply {
        use Failure::{Overloaded, SessionExpired, Unavailable, Unknown};
        // No session can have been idle for the 60 s that it is promised.
        let is_young = self.began.elapsed() < Duration::from_secs(60);
        match error {
            Error::Failed(Overloaded | Unavailable | Unknown) => {}
            Error::Failed(SessionExpired) if !is_young => {}
            _ => _ = self.surprise.lock().unwrap().get_or_insert(format!("{op:?} got {error:?}")),
        }
        let reason = match error {
            Error::Failed(failure) => format!("{failure:?}"),
            other => format!("{other:?}"),
        };
        if error.is_definite() { Reply::Refused(reason) } else { Reply::Unknown(reason) }
    }
}
