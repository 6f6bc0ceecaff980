//! Judges which files with `data` an earlier import may have made, so that none is made twice.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Change, Error, Namespace, Position, WatchError};
use gridlog_metadata::NewEntry;
use xxhash_rust::xxh3::xxh3_64;

use super::batch::{Batch, STATS_IN_FLIGHT};
use super::notes::{Fingerprint, Noted};

/// How many listed files that no note covers are looked for in the tree, before any of them is made.
const FILES_TO_LOOK_FOR: usize = 4096;

/// A listed file with data, and the path of its directory.
type File<'a> = (Fingerprint, &'a str, NewEntry<'a>);

/// What earlier imports have done in one volume.
pub struct Earlier {
    noted: Noted,
    /// A position from before the notes were read. A file with a higher ID is of this run, or of one beside it.
    began: Option<Position>,
    /// `None` if every command was answered, or the feed does not reach back to those that were not.
    left: Option<PathsLeft>,
    looked_for: usize,
    /// Whether a listed file is there with its data, and no note says who made it.
    is_unnoted: bool,
}

/// The hashes of the paths that entries have left, from the unanswered commands up to `through`.
struct PathsLeft {
    hashes: HashSet<u64>,
    through: Position,
}

/// The files of a batch that must not be sent, since they could be made for the second time.
#[derive(Default)]
pub struct Withheld {
    pub all: HashSet<Fingerprint>,
    /// Those among them that an unanswered command turns out to have made.
    pub newly_settled: Vec<Fingerprint>,
}

impl Earlier {
    pub fn new(noted: Noted, began: Option<Position>) -> Earlier {
        let left = noted.watched.map(|through| PathsLeft { hashes: HashSet::new(), through });
        Earlier { noted, began, left, looked_for: 0, is_unnoted: false }
    }

    /// Looks for signs of an import that left no notes here. Returns whether it has looked for any of the
    /// batch's files, which should then wait while it [is looking](Self::is_looking).
    pub async fn look_at(&mut self, namespace: &Namespace, batch: &Batch) -> Result<bool, Error> {
        if !self.is_looking() {
            return Ok(false);
        }
        let Noted { made, unanswered, .. } = &self.noted;
        let files = files_of(batch).filter(|it| !has(made, it.0) && !has(unanswered, it.0));
        let files = Vec::from_iter(files);
        self.looked_for += files.len();
        let is_earlier = |id: u64| self.began.is_none_or(|it| id <= it.0);
        self.is_unnoted = present(namespace, &files).await?.iter().any(|it| is_earlier(it.1));
        Ok(!files.is_empty())
    }

    /// Whether later files may still show such an import.
    pub fn is_looking(&self) -> bool {
        !self.is_unnoted && self.looked_for < FILES_TO_LOOK_FOR
    }

    pub async fn judge(&mut self, namespace: &Namespace, batch: &Batch) -> Result<Withheld, Error> {
        let (mut withheld, mut doubtful) = (Withheld::default(), Vec::new());
        let Noted { made, unanswered, .. } = &self.noted;
        if !self.is_unnoted && made.is_empty() && unanswered.is_empty() {
            return Ok(withheld);
        }
        for file in files_of(batch) {
            if self.is_unnoted || has(made, file.0) {
                withheld.all.insert(file.0);
            } else if has(unanswered, file.0) {
                doubtful.push(file);
            }
        }
        if doubtful.is_empty() {
            return Ok(withheld);
        }
        // In this order, a file that is missing and has not left was never made.
        withheld.newly_settled.extend(present(namespace, &doubtful).await?.iter().map(|it| it.0));
        self.follow_feed(namespace, batch.volume()).await;
        let gone = doubtful.iter().filter(|it| self.left.as_ref().is_none_or(|left| left.has(it)));
        withheld.all.extend(gone.map(|it| it.0).chain(withheld.newly_settled.iter().copied()));
        Ok(withheld)
    }

    /// Reads the volume's changes up to now.
    pub async fn follow_feed(&mut self, namespace: &Namespace, volume: &str) {
        if let Some(left) = &mut self.left
            && left.catch_up(namespace, volume).await.is_err()
        {
            self.left = None;
        }
    }
}

impl PathsLeft {
    async fn catch_up(&mut self, namespace: &Namespace, volume: &str) -> Result<(), WatchError> {
        let now = namespace.watch(volume, None).await?.position();
        let mut watch = namespace.watch(volume, Some(self.through)).await?;
        while let Some(event) = watch.next_through(now).await? {
            add_paths_left(event.change, &mut self.hashes);
        }
        self.through = self.through.max(now);
        Ok(())
    }

    /// Whether an entry has left the file's path, or one above it.
    fn has(&self, (_, directory, entry): &File<'_>) -> bool {
        let path = &format!("{directory}/{}", entry.name);
        let above = path.match_indices('/').map(|(end, _)| &path[..end]);
        above.chain([path.as_str()]).any(|it| self.hashes.contains(&hash_of(it)))
    }
}

fn hash_of(path: &str) -> u64 {
    xxh3_64(path.as_bytes())
}

fn has(sorted: &[Fingerprint], file: Fingerprint) -> bool {
    sorted.binary_search(&file).is_ok()
}

fn files_of(batch: &Batch) -> impl Iterator<Item = File<'_>> {
    batch.entries().filter_map(|it| Some((Fingerprint::of(it.0, it.1)?, it.0, it.1)))
}

/// Those of the files that are in the tree with their data, each with its ID.
async fn present(
    namespace: &Namespace,
    files: &[File<'_>],
) -> Result<Vec<(Fingerprint, u64)>, Error> {
    let look = async |&(file, directory, entry): &File<'_>| match namespace
        .stat_full(&format!("{directory}/{}", entry.name))
        .await
    {
        Ok((found, details)) => Ok((details.data == entry.data).then_some((file, found.id))),
        Err(Error::Rejected(_)) => Ok(None),
        Err(error) => Err(error),
    };
    let found = stream::iter(files).map(look).buffered(STATS_IN_FLIGHT);
    found.try_filter_map(async |file| Ok(file)).try_collect().await
}

fn add_paths_left(change: Change, left: &mut HashSet<u64>) {
    match change {
        Change::Delete { path } | Change::DeleteAll { path } => left.extend([hash_of(&path)]),
        Change::Rename { from, to } | Change::Exchange { from, to } => {
            left.extend(from.iter().chain(&to).map(|it| hash_of(it)));
        }
        Change::Txn { steps, .. } => steps.into_iter().for_each(|it| add_paths_left(it.0, left)),
        // There is no wildcard, so that a new change has to be judged.
        Change::Mkdir { .. }
        | Change::MkdirAll { .. }
        | Change::Create { .. }
        | Change::Symlink { .. }
        | Change::Import { .. }
        | Change::SetAttr { .. }
        | Change::Undelete { .. }
        | Change::LeaseAcquire { .. }
        | Change::LeaseRenew { .. }
        | Change::LeaseRelease { .. }
        | Change::QuotaSet { .. }
        | Change::TrashSet { .. } => {}
    }
}
