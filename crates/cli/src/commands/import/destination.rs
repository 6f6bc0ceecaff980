//! The volume that a batch goes to, with the notes that keep a file's `data` from being given twice.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use gridlog_client::{Error, Namespace, Position};
use gridlog_metadata::api::Answer;
use gridlog_metadata::{ImportBatch, NewEntry};

use super::batch::{Batch, entries_of};
use super::earlier::{Earlier, Withheld};
use super::notes::{Fingerprint, Noted, Notes};
use crate::common::eprintln;
use crate::escape;

/// The feed records a volume only for some minutes after its last watch.
const WATCH_EVERY: Duration = Duration::from_secs(60);

pub struct Destination {
    pub namespace: Namespace,
    /// `None` for a batch without files that have data, and for a user without a state folder.
    notes: Option<Arc<Notes>>,
    watched: Option<Position>,
    withheld: HashSet<Fingerprint>,
}

struct NotedVolume {
    /// `None` with `--remake`.
    earlier: Option<Earlier>,
    notes: Option<Arc<Notes>>,
    /// The position of the last watch, and when that began. `None` once a watch has failed.
    watched: Option<(Position, Instant)>,
}

pub struct Destinations {
    namespace: Namespace,
    /// The ID of the original cluster, since a restore keeps the files and the IDs of their volumes.
    origin: String,
    /// It is made for the first file with data.
    folder: OnceCell<Option<PathBuf>>,
    is_remaking: bool,
    volumes: HashMap<String, NotedVolume>,
}

impl Destinations {
    /// With `is_remaking`, earlier imports are not looked for.
    pub fn new(namespace: Namespace, origin: String, is_remaking: bool) -> Destinations {
        let (folder, volumes) = (OnceCell::new(), HashMap::new());
        Destinations { namespace, origin, folder, is_remaking, volumes }
    }

    /// Each batch must pass this before [`of`](Self::of). See [`Earlier::look_at`].
    pub async fn look_at(&mut self, batch: &Batch) -> anyhow::Result<bool> {
        if !batch.has_data {
            return Ok(false);
        }
        let path = batch.volume();
        if !self.volumes.contains_key(path) {
            self.volumes.insert(path.into(), self.open(path).await?);
        }
        let earlier = self.volumes.get_mut(path).and_then(|it| it.earlier.as_mut());
        let Some(earlier) = earlier else { return Ok(false) };
        earlier.look_at(&self.namespace, batch).await.with_context(|| cannot_import(path))
    }

    pub fn is_looking_in(&self, volume: &str) -> bool {
        let earlier = self.volumes.get(volume).and_then(|it| it.earlier.as_ref());
        earlier.is_some_and(Earlier::is_looking)
    }

    pub async fn of(&mut self, batch: &Batch) -> anyhow::Result<Destination> {
        let (namespace, path) = (self.namespace.clone(), batch.volume());
        let Some(volume) = self.volumes.get_mut(path).filter(|_| batch.has_data) else {
            let withheld = HashSet::new();
            return Ok(Destination { namespace, notes: None, watched: None, withheld });
        };
        let is_due = volume.watched.is_some_and(|it| it.1.elapsed() >= WATCH_EVERY);
        if is_due {
            volume.watched = watch(&namespace, path).await;
        }
        let mut withheld = Withheld::default();
        if let Some(earlier) = &mut volume.earlier {
            if is_due {
                earlier.follow_feed(&namespace, path).await;
            }
            withheld =
                earlier.judge(&namespace, batch).await.with_context(|| cannot_import(path))?;
        }
        let (notes, watched) = (volume.notes.clone(), volume.watched.map(|it| it.0));
        if let Some(notes) = notes.as_ref().filter(|_| !withheld.newly_settled.is_empty()) {
            let count = withheld.newly_settled.len();
            let noted = notes.sent(withheld.newly_settled, watched);
            noted.and_then(|it| notes.answered(it, count)).with_context(|| unwritable(notes))?;
        }
        Ok(Destination { namespace, notes, watched, withheld: withheld.all })
    }

    async fn open(&self, path: &str) -> anyhow::Result<NotedVolume> {
        let id = self.namespace.stat(path).await.with_context(|| cannot_import(path))?.id;
        let watched = watch(&self.namespace, path).await;
        let (mut notes, mut noted) = (None, Noted::default());
        let folder = self.folder.get_or_init(|| make_folder(&self.origin));
        if let Some(folder) = folder.as_ref().map(|it| it.join(id.to_string())) {
            let unusable = || format!("cannot use the notes in {}", folder.display());
            notes = Some(Notes::begin(&folder).with_context(unusable)?);
            noted = Noted::read(&folder).with_context(unusable)?;
        }
        let earlier = (!self.is_remaking).then(|| Earlier::new(noted, watched.map(|it| it.0)));
        Ok(NotedVolume { earlier, notes, watched })
    }
}

pub fn cannot_import(volume: &str) -> String {
    format!("cannot import into {}", escape::word(volume))
}

fn unwritable(notes: &Notes) -> String {
    format!("cannot write to {}", notes.path().display())
}

/// Makes the folder for a cluster's notes. Without one, the next run goes by the files that it finds.
fn make_folder(origin: &str) -> Option<PathBuf> {
    let folder = gridlog_backup::state_folder().map(|it| it.join(format!("imports-{origin}")));
    let made = folder.filter(|it| DirBuilder::new().recursive(true).mode(0o700).create(it).is_ok());
    if made.is_none() {
        eprintln!(
            "warning: this user has no state folder for notes, so if this import stops, the next \
             will need --remake; set XDG_STATE_HOME to have one"
        );
    }
    made
}

async fn watch(namespace: &Namespace, volume: &str) -> Option<(Position, Instant)> {
    Some((namespace.watch(volume, None).await.ok()?.position(), Instant::now()))
}

impl Destination {
    /// Whether this entry must not be sent, since it could be made for the second time.
    pub fn withholds(&self, directory: &str, entry: NewEntry<'_>) -> bool {
        Fingerprint::of(directory, entry).is_some_and(|it| self.withheld.contains(&it))
    }

    pub fn withholds_any(&self) -> bool {
        !self.withheld.is_empty()
    }

    /// Sends one command. The outer error is that of the notes.
    pub async fn execute(&self, batch: &ImportBatch) -> anyhow::Result<Result<Answer, Error>> {
        let Some(notes) = &self.notes else { return Ok(self.namespace.execute(batch.op()).await) };
        let files = Vec::from_iter(entries_of(batch).map(|it| Fingerprint::of(it.0, it.1)));
        let (writer, sent) = (notes.clone(), files.iter().copied().flatten().collect());
        let watched = self.watched;
        let writing = tokio::task::spawn_blocking(move || writer.sent(sent, watched));
        let command = writing.await?.with_context(|| unwritable(notes))?;

        let outcome = self.namespace.execute(batch.op()).await;
        let entries = match outcome {
            Ok(Answer::Imported(it)) => (it.created + it.skipped) as usize,
            Err(error) if error.is_definite() => 0,
            _ => return Ok(outcome),
        };
        let reached = files.iter().take(entries).flatten().count();
        notes.answered(command, reached).with_context(|| unwritable(notes))?;
        Ok(outcome)
    }
}
