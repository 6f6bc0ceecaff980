//! Judges which files with `data` an earlier import may have made, so that none is made twice.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::{Change, Error, Namespace, Position, WatchError};
use gridlog_metadata::NewEntry;

use super::batch::{Batch, STATS_IN_FLIGHT};
use super::notes::{Fingerprint, Noted};

/// What earlier imports have done in one volume.
#[derive(Default)]
pub struct Earlier {
    noted: Noted,
    /// The paths that entries have left since the unanswered commands, if the feed still shows them.
    left: Option<HashSet<String>>,
    /// Whether a listed file is there with its data, and no note says who made it.
    is_unnoted: bool,
}

impl Earlier {
    /// `present` is what [`present_files`] gave before the notes were read.
    pub async fn new(
        namespace: &Namespace,
        volume: &str,
        noted: Noted,
        present: &[Fingerprint],
    ) -> Earlier {
        let is_noted = |it| [&noted.made, &noted.unanswered].iter().any(|all| has(all, it));
        let is_unnoted = !present.iter().all(is_noted);
        let left = match noted.watched {
            Some(position) => paths_left(namespace, volume, position).await.ok(),
            None => None,
        };
        Earlier { noted, left, is_unnoted }
    }

    /// Whether this entry must not be sent, since it could be made for the second time.
    pub fn withholds(&self, directory: &str, entry: NewEntry<'_>) -> bool {
        let Some(file) = Fingerprint::of(directory, entry) else { return false };
        // A file of an unanswered command that cannot have left is either there, or was never made.
        let may_have_left = |left: &HashSet<String>| {
            let path = &format!("{directory}/{}", entry.name);
            let above = path.match_indices('/').map(|(end, _)| &path[..end]);
            above.chain([path.as_str()]).any(|it| left.contains(it))
        };
        self.is_unnoted
            || has(&self.noted.made, &file)
            || has(&self.noted.unanswered, &file) && self.left.as_ref().is_none_or(may_have_left)
    }
}

fn has(sorted: &[Fingerprint], file: &Fingerprint) -> bool {
    sorted.binary_search(file).is_ok()
}

/// The files of the batch that are in the tree with their data.
pub async fn present_files(
    namespace: &Namespace,
    batch: &Batch,
) -> Result<Vec<Fingerprint>, Error> {
    let look = async |(directory, entry): (&str, NewEntry<'_>)| {
        let Some(file) = Fingerprint::of(directory, entry) else { return Ok(None) };
        match namespace.stat_full(&format!("{directory}/{}", entry.name)).await {
            Ok((_, details)) => Ok((details.data == entry.data).then_some(file)),
            Err(Error::Rejected(_)) => Ok(None),
            Err(error) => Err(error),
        }
    };
    let found = stream::iter(batch.entries()).map(look).buffered(STATS_IN_FLIGHT);
    found.try_filter_map(async |file| Ok(file)).try_collect().await
}

async fn paths_left(
    namespace: &Namespace,
    volume: &str,
    after: Position,
) -> Result<HashSet<String>, WatchError> {
    let now = namespace.watch(volume, None).await?.position();
    let (mut watch, mut left) = (namespace.watch(volume, Some(after)).await?, HashSet::new());
    while let Some(event) = watch.next_through(now).await? {
        add_paths_left(event.change, &mut left);
    }
    Ok(left)
}

fn add_paths_left(change: Change, left: &mut HashSet<String>) {
    match change {
        Change::Delete { path } | Change::DeleteAll { path } => left.extend([path]),
        Change::Rename { from, to } | Change::Exchange { from, to } => {
            left.extend(from.into_iter().chain(to));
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
