//! Uploads as a store makes them, which judge leases that follow a rename, and dead files.
//!
//! A volume has one uploader, which repeats each write until it is answered. So it needs no history: it
//! knows where each file is, and which have died. It keeps moving its folders between partitions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use gridlog_client::{Cluster, Error, Identity, Namespace};
use gridlog_metadata::api::{
    self, Answer, Collection, Fields, Guard, Kind, LeaseAction, MAX_SPLIT_DIRECTORIES, Op, Outcome,
};
use gridlog_protocol::{PartitionId, Seq};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::{PATIENCE, Tape};

const FOLDERS: [&str; 3] = ["a", "b", "c"];
/// No fault lasts so long, so no lease runs out.
const TTL_MS: u64 = 3_600_000;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(20);

pub struct Uploader {
    client: Namespace,
    volume: String,
    rng: StdRng,
    /// Counts its answered writes.
    pulse: Arc<AtomicU64>,
    /// Of its last write.
    identity: Identity,
    /// The ID and data of the file at each final path.
    published: BTreeMap<String, (u64, Vec<u8>)>,
    /// The data of each file that has died and has not been listed, by ID.
    dead: BTreeMap<u64, Vec<u8>>,
}

impl Uploader {
    /// Returns how many dead files it was told of.
    pub async fn run(
        cluster: Cluster,
        volume: String,
        seed: u64,
        tape: Arc<Tape>,
        pulse: Arc<AtomicU64>,
    ) -> Result<usize> {
        let client = Namespace::from(cluster.client().with_timeout(ATTEMPT_TIMEOUT));
        let session = client.client().with_timeout(PATIENCE).open_session().await?;
        let identity = Identity { client: session, seq: Seq(0) };
        let (rng, (published, dead)) = (StdRng::seed_from_u64(seed), Default::default());
        let mut uploader = Uploader { client, volume, rng, pulse, identity, published, dead };
        uploader.prepare().await?;
        let mut collected = 0;
        while !tape.is_stopping() {
            for _ in 0..uploader.rng.random_range(1..8) {
                uploader.upload().await?;
            }
            collected += uploader.dead.len();
            uploader.collect().await?;
        }
        Ok(collected)
    }

    async fn prepare(&mut self) -> Result<()> {
        let path = &self.volume.clone();
        for folder in FOLDERS {
            let path = &format!("{path}/{folder}");
            self.must(Op::MakeAll { path, fields: Fields::default() }).await?;
        }
        self.must(Op::CollectSet { path, collection: Some(Collection::Files) }).await.map(drop)
    }

    /// Leases a new file, renames its directory, and writes to it by its old path. Then the file is
    /// published, or is abandoned and dies with its directory.
    async fn upload(&mut self) -> Result<()> {
        let name = format!("upload-{}", self.identity.seq.0);
        let (from, to) = (&self.path_for(&name), &self.path_for(&format!("{name}-moved")));
        let (stale, path) = (&format!("{from}/file"), &format!("{to}/file"));
        let fields = Fields::default();
        self.must(Op::Make { path: from, kind: Kind::Directory, fields }).await?;
        let made = self.must(Op::Make { path: stale, kind: Kind::File, fields }).await?;
        let leased = self.must(Op::LeaseAcquire { path: stale, ttl_ms: TTL_MS }).await?;
        let (&Answer::Made { id }, &Answer::Leased { token }) = (&made, &leased) else {
            bail!("{stale} got {made:?} and {leased:?}");
        };
        self.must(Op::Rename { from, to, replace: false, token: None, to_token: None }).await?;
        self.move_a_folder().await;

        let guard = Guard { if_id: Some(id), if_version: None, token: Some(token) };
        let fields = Fields { data: Some(name.as_bytes()), ..fields };
        self.must(Op::UpdateHeld { path: stale, fields, guard }).await?;
        self.must_fail(Op::Remove { path, guard: Guard::default() }, api::Error::LeaseHeld).await?;
        let file = (id, name.into_bytes());
        if self.rng.random_bool(0.7) {
            let (to, to_guard) = (&self.path_for("published"), Guard::default());
            self.must(Op::Move { from: path, to, replace: true, guard, to_guard }).await?;
            self.dead.extend(self.published.insert(to.clone(), file));
            self.renew_and_release(stale, id, token).await?;
        } else {
            self.dead.extend([file]);
        }
        let remove = Op::RemoveAll { path: to, guard: Guard::default(), is_permanent: false };
        let held = api::LeaseTokens::from_iter([token]);
        self.must(remove.ending_leases(held.ended())).await.map(drop)
    }

    async fn renew_and_release(&mut self, stale: &str, id: u64, token: u64) -> Result<()> {
        let [renew, release] =
            [LeaseAction::Renew { token, ttl_ms: None }, LeaseAction::Release { token }]
                .map(|action| Op::LeaseHeld { path: stale, if_id: Some(id), action });
        self.must(renew).await?;
        self.must(release).await?;
        self.must_fail(renew, api::Error::LeaseLost).await
    }

    /// Each file that has died must be listed, with its last data, until it is forgotten. No other may be.
    async fn collect(&mut self) -> Result<()> {
        let (path, deadline, mut after) = (&self.volume.clone(), Instant::now() + PATIENCE, None);
        loop {
            let list = Op::CollectList { path, after, min_age_s: 0, limit: Some(2) };
            let Answer::Dead(page) = self.must(list).await? else { bail!("{list:?} got no page") };
            for file in &page.entries {
                let is_dead = self.dead.remove(&file.id).is_some_and(|it| it == *file.details.data);
                ensure!(is_dead, "{path} lists {file:?}, which is alive, forgotten or altered");
            }
            after = page.receipt;
            if let Some(receipt) = page.receipt {
                self.must(Op::CollectForget { path, receipt }).await?;
            } else if self.dead.is_empty() {
                return Ok(());
            } else {
                ensure!(Instant::now() < deadline, "{path} has leaked {:?}", self.dead.keys());
                sleep(PAUSE).await;
            }
        }
    }

    /// No answer may show whether this has worked, so a failure does not matter.
    async fn move_a_folder(&mut self) {
        let (start, to) = (self.folder(), PartitionId(self.rng.random_range(1..=4) * 16_001));
        let (path, end) = (&self.volume, &format!("{start}0"));
        let split = Op::Split { path, most_split_directories: MAX_SPLIT_DIRECTORIES };
        for op in [split, Op::Transfer { path, start, end: Some(end), to }] {
            _ = self.client.execute(op).await;
        }
    }

    fn folder(&mut self) -> &'static str {
        FOLDERS[self.rng.random_range(0..FOLDERS.len())]
    }

    fn path_for(&mut self, name: &str) -> String {
        let folder = self.folder();
        format!("{}/{folder}/{name}", self.volume)
    }

    async fn must(&mut self, op: Op<'_>) -> Result<Answer> {
        self.insist(op).await?.with_context(|| format!("{op:?} should have succeeded"))
    }

    async fn must_fail(&mut self, op: Op<'_>, error: api::Error) -> Result<()> {
        let outcome = self.insist(op).await?;
        ensure!(outcome == Err(error), "{op:?} got {outcome:?}, and not {error:?}");
        Ok(())
    }

    async fn insist(&mut self, op: Op<'_>) -> Result<Outcome> {
        let (writes, deadline) = (u64::from(!op.is_read()), Instant::now() + PATIENCE);
        self.identity.seq.0 += writes;
        let identity = (writes == 1).then_some(self.identity);
        let outcome = loop {
            match self.client.execute_above(self.identity.seq, identity, op).await {
                Ok(answer) => break Ok(answer),
                Err(Error::Rejected(error)) => break Err(error),
                Err(Error::Failed(_)) if Instant::now() < deadline => sleep(PAUSE).await,
                Err(error) => bail!("{op:?} got {error:?}"),
            }
        };
        self.pulse.fetch_add(writes, Relaxed);
        Ok(outcome)
    }
}
