//! One import command: running it, and finding the entries that it did not create.

use anyhow::{Context, bail};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use gridlog_client::routing::{ImportGroups, halves_of};
use gridlog_client::{Error, Failure, Namespace};
use gridlog_metadata::api::{self, Answer, Imported, MAX_NUMBER, Op};
use gridlog_metadata::{ImportBatch, ImportItem, NewEntry};
use gridlog_protocol::codec;

use super::destination::{Destination, cannot_import};
use super::dropped::{Dropped, Reason};
use super::existing::reconcile;
use super::listing::Extent;
use super::notes::has_data;
use crate::escape;

/// How many entries are compared with the namespace at once.
pub const STATS_IN_FLIGHT: usize = 512;

const VOLUME_OVERFLOWS: &str = "the volume's files would total 2^53 bytes, which no quota allows. \
    Take the largest (they are probably sparse) out of the listing and delete them from the volume";

/// Why an entry is in a batch.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Listed(Extent),
    /// A directory that the listing leaves out, above an entry that it has.
    Implied,
    /// A directory that an earlier batch also has.
    Repeated,
}

pub struct Batch {
    entries: ImportBatch,
    /// One for each of `entries`.
    origins: Vec<Origin>,
    /// It makes a directory with default attributes, which an earlier batch may have the real
    /// ones for. That happens only when a listing leaves a directory and comes back to it.
    pub must_follow: bool,
    /// Whether it has a file with data.
    pub has_data: bool,
}

impl Batch {
    pub fn new(volume: &str) -> Batch {
        let (entries, origins) = (ImportBatch::new(volume), Vec::new());
        Batch { entries, origins, must_follow: false, has_data: false }
    }

    /// Returns false if the batch is full.
    pub fn push(&mut self, directory: &str, entry: NewEntry<'_>, origin: Origin) -> bool {
        let fits = self.entries.push(directory, entry);
        self.origins.extend(fits.then_some(origin));
        self.has_data |= fits && has_data(entry);
        fits
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn volume(&self) -> &str {
        self.entries.op().path()
    }

    pub fn entries(&self) -> impl Iterator<Item = (&str, NewEntry<'_>)> {
        entries_of(&self.entries)
    }

    /// How many entries no earlier batch has.
    pub fn new_entries(&self) -> u64 {
        self.origins.iter().filter(|&&origin| origin != Origin::Repeated).count() as u64
    }

    /// Returns how many entries it created. It goes on past those that can never be created, and
    /// fails on an error that an operator can remove, such as a quota.
    pub async fn run(&self, to: &Destination) -> anyhow::Result<u64> {
        if !to.withholds_any() {
            return import_by_owner(to, &self.entries).await;
        }
        let rest = self.entries().filter(|&(directory, entry)| !to.withholds(directory, entry));
        import_by_owner(to, &batch_of(self.volume(), rest)).await
    }

    /// Reconciles each listed entry with the namespace, once the batch has run, and returns those
    /// that are not there as listed.
    pub async fn reconcile(&self, to: &Destination) -> anyhow::Result<Vec<Dropped>> {
        let entries = entries_of(&self.entries).zip(&self.origins);
        let listed = entries.filter_map(|(entry, origin)| match *origin {
            Origin::Listed(extent) => Some((entry, extent)),
            Origin::Implied | Origin::Repeated => None,
        });
        stream::iter(listed)
            .map(|((directory, entry), extent)| {
                let if_absent = to.withholds(directory, entry).then_some(Reason::MayHaveLeft);
                let path = format!("{directory}/{}", entry.name);
                reconcile(&to.namespace, path, entry, extent, if_absent)
            })
            .buffered(STATS_IN_FLIGHT)
            .try_filter_map(async |dropped| Ok(dropped))
            .try_collect()
            .await
    }
}

/// In a split volume, each partition's entries go in a command of their own, all at once. Returns how
/// many entries it created.
async fn import_by_owner(to: &Destination, batch: &ImportBatch) -> anyhow::Result<u64> {
    let routes = to.namespace.routes();
    let ImportGroups { first, groups } = routes.group_by_owner(batch);
    let mut created = 0;
    for part in routes.cut_by_owner(&first) {
        created += import_all(to, part).await?;
    }
    // Every answer is awaited, so that an error leaves no other command in doubt.
    let outcomes = join_all(groups.into_iter().map(|group| import_all(to, group))).await;
    Ok(created + outcomes.into_iter().sum::<anyhow::Result<u64>>()?)
}

/// Returns how many entries it created.
async fn import_all(to: &Destination, mut remaining: ImportBatch) -> anyhow::Result<u64> {
    let mut total = 0;
    while !remaining.is_empty() {
        let Some(Imported { created, skipped, stopped }) = import(to, &remaining).await? else {
            // The attempt has added to the cached routes, so the halves are grouped afresh.
            for half in halves_of(&remaining) {
                total += Box::pin(import_by_owner(to, &half)).await?;
            }
            break;
        };
        total += u64::from(created);
        let Some(error) = stopped else { break };
        let mut rest = entries_of(&remaining).skip((created + skipped) as usize);
        let (directory, entry) = rest.next().ok_or(Error::Unreadable)?;
        let path = escape::word(format!("{directory}/{}", entry.name));
        match error {
            api::Error::NotADirectory => {}
            api::Error::QuotaExceeded
                if overflows_volume(&to.namespace, directory, entry).await? =>
            {
                bail!("{path}: {VOLUME_OVERFLOWS}")
            }
            _ => bail!("{path}: {error}"),
        }
        let rest = rest.filter(|&(its, _)| !is_within(its, directory));
        remaining = batch_of(remaining.op().path(), rest);
    }
    Ok(total)
}

/// Returns `None` if the batch is too wide for one command, and must be divided.
async fn import(to: &Destination, batch: &ImportBatch) -> anyhow::Result<Option<Imported>> {
    match to.execute(batch).await? {
        Ok(Answer::Imported(imported)) => Ok(Some(imported)),
        Ok(_) => bail!(Error::Unreadable),
        Err(Error::Failed(Failure::ImportTooWide)) if batch.len() > 1 => Ok(None),
        Err(error) => Err(error).with_context(|| cannot_import(batch.op().path())),
    }
}

/// Whether the file would pass the limit that every volume has, which no quota can raise.
async fn overflows_volume(
    namespace: &Namespace,
    directory: &str,
    file: NewEntry<'_>,
) -> Result<bool, Error> {
    let volume = namespace.quota_get(&format!("/{}", api::volume_of(directory))).await?;
    Ok(volume.used_bytes + file.size > MAX_NUMBER)
}

/// Each entry, with the path of its directory.
pub fn entries_of(batch: &ImportBatch) -> impl Iterator<Item = (&str, NewEntry<'_>)> {
    let Op::Import { path: mut directory, items, .. } = batch.op() else {
        unreachable!("a batch is an import")
    };
    codec::decode_each(items).flatten().filter_map(move |item| match item {
        ImportItem::In(path) => {
            directory = path;
            None
        }
        ImportItem::Entry(entry) => Some((directory, entry)),
    })
}

fn batch_of<'a>(
    volume: &str,
    entries: impl Iterator<Item = (&'a str, NewEntry<'a>)>,
) -> ImportBatch {
    let mut batch = ImportBatch::new(volume);
    for (directory, entry) in entries {
        assert!(batch.push(directory, entry), "part of a batch fits in a batch");
    }
    batch
}

pub fn is_within(path: &str, directory: &str) -> bool {
    path.strip_prefix(directory).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}
