//! Bulky writes that need no history: the version of each file counts them.

use std::ops::RangeInclusive;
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
    /// From the last version acknowledged, up to what it is if every unknown write happens.
    versions: RangeInclusive<u64>,
}

impl Counters {
    pub fn new(cluster: &Cluster, volume: String) -> Counters {
        let counter =
            |number| Counter { path: format!("{volume}/{number:0>255}"), versions: 1..=1 };
        let files = (0..FILES).map(counter).collect();
        Counters { client: cluster.client().into(), volume, files }
    }

    pub async fn run(mut self, tape: Arc<Tape>, pulse: Arc<AtomicU64>) -> anyhow::Result<Counters> {
        let client = &self.patient_client();
        client.mkdir(&self.volume).await?;
        try_join_all(self.files.iter().map(|file| client.create(&file.path, 0))).await?;
        while !tape.is_stopping() {
            let raises = self.files.iter_mut().map(|file| file.raise(&self.client));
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
    async fn raise(&mut self, client: &Namespace) -> anyhow::Result<bool> {
        let (path, (least, most)) = (&self.path, self.versions.clone().into_inner());
        let op = Op::SetAttr {
            path,
            size: None,
            mode: None,
            owner: None,
            if_version: None,
            token: None,
        };
        let result = client.execute(op).await;
        match result {
            Ok(Answer::Changed { version }) => {
                self.expect(version - 1)?;
                self.versions = version..=most + 1;
            }
            Err(Error::Failed(failure)) if failure.is_definite() => {}
            Err(Error::Failed(_)) => self.versions = least..=most + 1,
            Err(Error::Rejected(api::Error::NotFound)) => anyhow::bail!("{path} has been lost"),
            _ => anyhow::bail!("{op:?} got {result:?}"),
        }
        Ok(result.is_ok())
    }

    fn expect(&self, version: u64) -> anyhow::Result<()> {
        let Counter { path, versions } = self;
        let wrong =
            if version < *versions.start() { "was lost" } else { "ran that should not have" };
        ensure!(
            versions.contains(&version),
            "a write {wrong}: {path} had version {version}, not {versions:?}"
        );
        Ok(())
    }
}
