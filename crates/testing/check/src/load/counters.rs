//! Bulky writes that need no history. Each file has one writer, which knows what version it must have.
//!
//! Every other write is guarded by that version. So a write that is lost, or that runs again after its
//! answer, makes the next guard fail, and a guarded write that runs twice fails its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use gridlog_client::{Cluster, Error, Namespace};
use gridlog_metadata::api::{self, Answer, Op};

use super::{PATIENCE, Tape};

/// All are written at once, so this is also how many commands a session has in flight.
const FILES: usize = 32;
const PAUSE: Duration = Duration::from_millis(20);

pub struct Counters {
    client: Namespace,
    volume: String,
    files: Vec<Counter>,
}

struct Counter {
    path: String,
    /// The last version that was acknowledged or read.
    version: u64,
    /// How many writes of unknown outcome may yet be found to have changed it.
    doubts: u32,
    is_guarded: bool,
}

impl Counters {
    pub fn new(cluster: &Cluster, volume: String) -> Counters {
        let counter = |number| Counter {
            path: format!("{volume}/{number:0>255}"),
            version: 0,
            doubts: 0,
            is_guarded: false,
        };
        let files = (0..FILES).map(counter).collect();
        Counters { client: cluster.client().into(), volume, files }
    }

    pub async fn run(mut self, tape: Arc<Tape>, pulse: Arc<AtomicU64>) -> anyhow::Result<Counters> {
        let client = &self.patient_client();
        client.mkdir(&self.volume).await?;
        let ids = try_join_all(self.files.iter().map(|file| client.create(&file.path, 0))).await?;
        self.files.iter_mut().zip(ids).for_each(|(file, id)| file.version = id);
        while !tape.is_stopping() {
            let raises = self.files.iter_mut().map(|file| file.raise(&self.client, client));
            if !try_join_all(raises).await?.contains(&false) {
                pulse.fetch_add(1, Relaxed);
            }
            tokio::time::sleep(PAUSE).await;
        }
        Ok(self)
    }

    /// Checks that every acknowledged write is there, and that none ran twice.
    pub async fn audit(&self) -> anyhow::Result<()> {
        let client = self.patient_client();
        for file in &self.files {
            let found = client.stat(&file.path).await.with_context(|| file.path.clone())?;
            file.expect(found.version)?;
        }
        Ok(())
    }

    fn patient_client(&self) -> Namespace {
        self.client.client().with_timeout(PATIENCE).into()
    }
}

impl Counter {
    /// Says whether the write was answered.
    async fn raise(&mut self, client: &Namespace, patient: &Namespace) -> anyhow::Result<bool> {
        self.is_guarded = !self.is_guarded;
        let (path, if_version) = (&self.path, self.is_guarded.then_some(self.version));
        let op = Op::SetAttr { path, size: None, mode: None, owner: None, if_version, token: None };
        let result = client.execute(op).await;
        match result {
            Ok(Answer::Changed { version }) => {
                ensure!(
                    version > self.version,
                    "{path} went from version {} to {version}",
                    self.version
                );
                self.version = version;
            }
            Err(Error::Rejected(api::Error::VersionMismatch)) => {
                let found = patient.stat(path).await.with_context(|| path.clone())?.version;
                ensure!(
                    found != self.version,
                    "{path} has version {found}, but {op:?} did not match"
                );
                self.expect(found)?;
                (self.version, self.doubts) = (found, self.doubts - 1);
            }
            Err(Error::Failed(failure)) => self.doubts += u32::from(!failure.is_definite()),
            Err(Error::Rejected(api::Error::NotFound)) => anyhow::bail!("{path} has been lost"),
            _ => anyhow::bail!("{op:?} got {result:?}"),
        }
        Ok(result.is_ok())
    }

    fn expect(&self, found: u64) -> anyhow::Result<()> {
        let Counter { path, version, doubts, .. } = self;
        let wrong = if found < *version { "was lost" } else { "ran that should not have" };
        ensure!(
            found == *version || found > *version && *doubts > 0,
            "a write {wrong}: {path} had version {found}, not {version}"
        );
        Ok(())
    }
}
