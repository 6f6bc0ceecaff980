//! Keeps several batches in flight, and records how far all before them have got.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use gridlog_client::{Error, Namespace};
use gridlog_metadata::api::{self, Answer, Imported, Op};
use gridlog_metadata::{ImportBatch, ImportItem, NewEntry};
use gridlog_protocol::codec;
use indicatif::{HumanCount, ProgressBar};
use tokio::task::JoinHandle;

use super::bookmark::{Bookmark, Position};
use super::packer::Batch;

const BATCHES_IN_FLIGHT: usize = 8;
const SAVE_EVERY: Duration = Duration::from_secs(1);

pub struct Sender {
    namespace: Namespace,
    bookmark: Option<Bookmark>,
    bar: ProgressBar,
    /// Each with the position up to which the listing is in it or in those before.
    in_flight: VecDeque<(JoinHandle<anyhow::Result<u32>>, Position)>,
    done: Position,
    saved: Instant,
    created: u64,
}

impl Sender {
    pub fn new(
        namespace: Namespace,
        bookmark: Option<Bookmark>,
        bar: ProgressBar,
        done: Position,
    ) -> Sender {
        let (in_flight, saved) = (VecDeque::new(), Instant::now());
        Sender { namespace, bookmark, bar, in_flight, done, saved, created: 0 }
    }

    pub async fn make_volume(
        &mut self,
        path: &str,
        NewEntry { mode, owner, .. }: NewEntry<'_>,
    ) -> anyhow::Result<()> {
        match self.namespace.execute(Op::Mkdir { path, mode, owner }).await {
            Ok(_) => self.created += 1,
            Err(Error::Rejected(api::Error::Exists)) => {}
            Err(error) => bail!("cannot make the volume {path}: {error}"),
        }
        Ok(())
    }

    pub async fn send(
        &mut self,
        Batch { entries, must_follow }: Batch,
        up_to: Position,
    ) -> anyhow::Result<()> {
        if !entries.is_empty() {
            self.settle(if must_follow { 0 } else { BATCHES_IN_FLIGHT - 1 }).await?;
            self.in_flight
                .push_back((tokio::spawn(import(self.namespace.clone(), entries)), up_to));
        }
        Ok(())
    }

    /// Waits until at most `leaving` batches are in flight.
    pub async fn settle(&mut self, leaving: usize) -> anyhow::Result<()> {
        while self.in_flight.len() > leaving {
            let Some((task, up_to)) = self.in_flight.pop_front() else { break };
            self.created += u64::from(task.await??);
            self.done = up_to;
            self.bar.set_position(up_to.bytes);
            self.bar.set_message(format!("{} created", HumanCount(self.created)));
            if self.saved.elapsed() >= SAVE_EVERY {
                self.saved = Instant::now();
                self.bookmark.iter().for_each(|bookmark| bookmark.save(up_to));
                if self.bar.is_hidden() {
                    eprintln!("{} lines imported", up_to.lines);
                }
            }
        }
        Ok(())
    }

    /// Returns how many entries were created.
    pub fn finish(self, is_complete: bool) -> u64 {
        self.bar.finish_and_clear();
        match &self.bookmark {
            Some(bookmark) if is_complete => bookmark.remove(),
            Some(bookmark) => bookmark.save(self.done),
            None => {}
        }
        self.created
    }
}

async fn import(namespace: Namespace, batch: ImportBatch) -> anyhow::Result<u32> {
    let op = batch.op();
    match namespace
        .execute(op)
        .await
        .with_context(|| format!("cannot import into {}", op.path()))?
    {
        Answer::Imported(Imported { created, stopped: None, .. }) => Ok(created),
        Answer::Imported(Imported { created, skipped, stopped: Some(error) }) => {
            bail!("{}: {error}", path_of(op, created + skipped).unwrap_or_default())
        }
        _ => bail!(Error::Unreadable),
    }
}

/// The path of one of an import's entries.
fn path_of(op: Op<'_>, index: u32) -> Option<String> {
    let Op::Import { path: mut directory, items, .. } = op else { return None };
    let mut paths = codec::decode_each(items).flatten().filter_map(|item| match item {
        ImportItem::In(path) => {
            directory = path;
            None
        }
        ImportItem::Entry(entry) => Some(format!("{directory}/{}", entry.name)),
    });
    paths.nth(index as usize)
}
