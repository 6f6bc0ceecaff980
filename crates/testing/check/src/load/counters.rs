//! Bulky writes that need no history. Each file has one writer, which knows what the file must hold.
//!
//! Every write leaves its number as the file's owner. Every other write is guarded by the version, and
//! leaves its number as the size too. The file is read before each guarded write. So no write is
//! overwritten before it has been checked, and a lost one is always found.
//!
//! A second run shows if it follows the answered run of an unguarded write, or is the answered run of
//! a guarded one. Half of the files are at each kind of write in every round.

use std::collections::BTreeSet;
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

#[derive(Default)]
struct Counter {
    path: String,
    /// The last version that was acknowledged or read.
    version: u64,
    /// The number of the last guarded write that was acknowledged or read.
    size: u64,
    /// How many writes have been sent, and so the number of the last.
    sent: u32,
    /// The writes of unknown outcome that have not been seen, each of which may yet be seen once.
    doubts: BTreeSet<u64>,
    is_guarded: bool,
}

impl Counters {
    pub fn new(cluster: &Cluster, volume: String) -> Counters {
        let counter = |number| Counter {
            path: format!("{volume}/{number:0>255}"),
            is_guarded: number % 2 == 0,
            ..Counter::default()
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
    pub async fn audit(&mut self) -> anyhow::Result<()> {
        let client = self.patient_client();
        for file in &mut self.files {
            let found = client.stat(&file.path).await.with_context(|| file.path.clone())?;
            file.learn(found.version, found.size, found.owner)?;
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
        if self.is_guarded {
            match client.stat(&self.path).await {
                Ok(found) => self.learn(found.version, found.size, found.owner)?,
                Err(Error::Failed(_)) => return Ok(false),
                Err(error) => anyhow::bail!("{} has been lost: {error:?}", self.path),
            }
        }
        self.sent += 1;
        let (path, number) = (&self.path, u64::from(self.sent));
        let (if_version, size) = self.is_guarded.then_some((self.version, number)).unzip();
        let owner = Some(self.sent);
        let op = Op::SetAttr { path, size, mode: None, owner, if_version, token: None };
        self.is_guarded = !self.is_guarded;
        let result = client.execute(op).await;
        match result {
            Ok(Answer::Changed { version }) => {
                ensure!(
                    version > self.version,
                    "{path} went from version {} to {version}",
                    self.version
                );
                (self.version, self.size) = (version, size.unwrap_or(self.size));
            }
            Err(Error::Rejected(api::Error::VersionMismatch)) => {
                let found = patient.stat(path).await.with_context(|| path.clone())?;
                ensure!(
                    found.version != self.version,
                    "{path} has the version that {op:?} did not match"
                );
                self.learn(found.version, found.size, found.owner)?;
            }
            Err(Error::Failed(failure)) if failure.is_definite() => {}
            Err(Error::Failed(_)) => _ = self.doubts.insert(number),
            Err(Error::Rejected(api::Error::NotFound)) => anyhow::bail!("{path} has been lost"),
            _ => anyhow::bail!("{op:?} got {result:?}"),
        }
        Ok(result.is_ok())
    }

    /// Checks what a read has shown. Only a write of unknown outcome may have changed the file.
    fn learn(&mut self, version: u64, size: u64, owner: u32) -> anyhow::Result<()> {
        let (found, known, owner) = ((version, size), (self.version, self.size), u64::from(owner));
        let is_lost = version < self.version || size < self.size;
        let is_explained = (version == self.version || self.doubts.contains(&owner))
            && (size == self.size || self.doubts.contains(&size));
        let wrong = if is_lost { "was lost" } else { "ran that should not have" };
        ensure!(
            !is_lost && is_explained,
            "a write {wrong}: {} had the version and size {found:?}, not {known:?}",
            self.path
        );
        self.doubts.retain(|number| ![owner, size].contains(number));
        (self.version, self.size) = found;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The guarded write 5 and the unguarded write 6 were acknowledged, and 2 and 7 are in doubt.
    fn counter() -> Counter {
        Counter { version: 60, size: 5, doubts: [2, 7].into(), ..Counter::default() }
    }

    fn fault(counter: &mut Counter, version: u64, size: u64, owner: u32) -> String {
        counter.learn(version, size, owner).unwrap_err().to_string()
    }

    #[test]
    fn a_lost_write_is_found_even_under_a_later_one() {
        counter().learn(60, 5, 6).unwrap();
        assert!(fault(&mut counter(), 50, 5, 5).contains("was lost"));
        assert!(fault(&mut counter(), 60, 3, 6).contains("was lost"));
    }

    #[test]
    fn a_write_in_doubt_excuses_only_its_own_first_run() {
        assert!(fault(&mut counter(), 70, 5, 6).contains("should not have"));
        assert!(fault(&mut counter(), 70, 9, 2).contains("should not have"));
        let mut counter = counter();
        counter.learn(70, 7, 7).unwrap();
        counter.learn(80, 7, 2).unwrap();
        assert!(fault(&mut counter, 90, 7, 2).contains("should not have"));
    }
}
