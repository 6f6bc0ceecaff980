//! The volume that a batch goes to, with the notes that keep a file's `data` from being given twice.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use gridlog_client::{Error, Namespace, Position};
use gridlog_metadata::api::Answer;
use gridlog_metadata::{ImportBatch, NewEntry};
use gridlog_protocol::ClusterId;

use super::batch::{Batch, entries_of};
use super::earlier::{Earlier, present_files};
use super::notes::{Fingerprint, Noted, Notes};
use crate::common::eprintln;
use crate::escape;

/// The feed records a volume only for some minutes after its last watch.
const WATCH_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Destination {
    pub namespace: Namespace,
    /// `None` for a batch without files that have data.
    volume: Option<NotedVolume>,
}

#[derive(Clone)]
struct NotedVolume {
    earlier: Arc<Earlier>,
    notes: Option<Arc<Notes>>,
    /// The position of the last watch, and when that began. `None` once a watch has failed.
    watched: Option<(Position, Instant)>,
}

pub struct Destinations {
    namespace: Namespace,
    cluster: ClusterId,
    /// It is made for the first file with data.
    folder: OnceCell<Option<PathBuf>>,
    is_remaking: bool,
    volumes: HashMap<String, NotedVolume>,
}

impl Destinations {
    /// With `is_remaking`, earlier imports are not looked for.
    pub fn new(namespace: Namespace, cluster: ClusterId, is_remaking: bool) -> Destinations {
        Destinations {
            namespace,
            cluster,
            folder: OnceCell::new(),
            is_remaking,
            volumes: HashMap::new(),
        }
    }

    pub async fn of(&mut self, batch: &Batch) -> anyhow::Result<Destination> {
        let (namespace, path) = (self.namespace.clone(), batch.volume());
        if !batch.has_data {
            return Ok(Destination { namespace, volume: None });
        }
        let mut volume = match self.volumes.remove(path) {
            Some(volume) => volume,
            None => self.open(batch).await?,
        };
        if volume.watched.is_some_and(|it| it.1.elapsed() >= WATCH_EVERY) {
            volume.watched = watch(&namespace, path).await;
        }
        self.volumes.insert(path.into(), volume.clone());
        Ok(Destination { namespace, volume: Some(volume) })
    }

    async fn open(&self, batch: &Batch) -> anyhow::Result<NotedVolume> {
        let (namespace, path) = (&self.namespace, batch.volume());
        let failed = || format!("cannot import into {}", escape::word(path));
        let id = namespace.stat(path).await.with_context(failed)?.id;
        // In this order, the files of an import that runs beside this one are in the notes.
        let present = present_files(namespace, batch).await.with_context(failed)?;
        let (mut notes, mut noted) = (None, Noted::default());
        let folder = self.folder.get_or_init(|| make_folder(self.cluster));
        if let Some(folder) = folder.as_ref().map(|it| it.join(id.to_string())) {
            let unusable = || format!("cannot use the notes in {}", folder.display());
            notes = Some(Notes::begin(&folder).with_context(unusable)?);
            noted = Noted::read(&folder).with_context(unusable)?;
        }
        let earlier = match self.is_remaking {
            true => Earlier::default(),
            false => Earlier::new(namespace, path, noted, &present).await,
        };
        Ok(NotedVolume { earlier: Arc::new(earlier), notes, watched: watch(namespace, path).await })
    }
}

/// Makes the folder for a cluster's notes. Without one, the next run goes by the files that it finds.
fn make_folder(cluster: ClusterId) -> Option<PathBuf> {
    let folder = gridlog_backup::state_folder().map(|it| it.join(format!("imports-{cluster}")));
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
    /// See [`Earlier::withholds`].
    pub fn withholds(&self, directory: &str, entry: NewEntry<'_>) -> bool {
        self.volume.as_ref().is_some_and(|it| it.earlier.withholds(directory, entry))
    }

    pub fn withholds_any_of(&self, batch: &Batch) -> bool {
        self.volume.is_some() && batch.entries().any(|it| self.withholds(it.0, it.1))
    }

    /// Sends one command. The outer error is that of the notes.
    pub async fn execute(&self, batch: &ImportBatch) -> anyhow::Result<Result<Answer, Error>> {
        let Some(NotedVolume { notes: Some(notes), watched, .. }) = &self.volume else {
            return Ok(self.namespace.execute(batch.op()).await);
        };
        let unwritable = || format!("cannot write to {}", notes.path().display());
        let files = Vec::from_iter(entries_of(batch).map(|it| Fingerprint::of(it.0, it.1)));
        let (writer, sent) = (notes.clone(), files.iter().copied().flatten().collect());
        let watched = watched.map(|it| it.0);
        let writing = tokio::task::spawn_blocking(move || writer.sent(sent, watched));
        let command = writing.await?.with_context(unwritable)?;

        let outcome = self.namespace.execute(batch.op()).await;
        let entries = match outcome {
            Ok(Answer::Imported(it)) => (it.created + it.skipped) as usize,
            Err(error) if error.is_definite() => 0,
            _ => return Ok(outcome),
        };
        let reached = files.iter().take(entries).flatten().count();
        notes.answered(command, reached).with_context(unwritable)?;
        Ok(outcome)
    }
}
