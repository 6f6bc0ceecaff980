//! Keeps several batches in flight, and accounts for their entries in the listing's order.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::bail;
use futures_util::future::join_all;
use gridlog_client::{Error, Namespace};
use gridlog_metadata::NewEntry;
use gridlog_metadata::api::{self, Kind};
use indicatif::{HumanCount, ProgressBar};
use tokio::task::JoinHandle;

use super::batch::Batch;
use super::destination::{Destination, Destinations};
use super::dropped::Dropped;
use super::existing::reconcile;
use super::listing::{Extent, Position};
use crate::common::eprintln;
use crate::escape;

const BATCHES_IN_FLIGHT: usize = 8;
/// This bounds the memory of a listing in which few files have data.
const MOST_WAITING: usize = 64;
const REPORT_EVERY: Duration = Duration::from_secs(1);

pub struct Sender {
    namespace: Namespace,
    destinations: Destinations,
    bar: ProgressBar,
    /// The sections that have not been sent, each with what [`Destinations::look_at`] said of it.
    waiting: VecDeque<(Section, bool)>,
    in_flight: VecDeque<JoinHandle<anyhow::Result<(Section, Destination, u64)>>>,
    reported: Instant,
    created: u64,
    dropped: u64,
}

/// A stretch of the listing, from the end of the one before.
pub struct Section {
    pub batch: Batch,
    /// Its entries that were not fit to send.
    pub dropped: Vec<Dropped>,
    pub end: Position,
}

pub struct Totals {
    pub created: u64,
    pub dropped: u64,
}

impl Sender {
    pub fn new(namespace: Namespace, destinations: Destinations, bar: ProgressBar) -> Sender {
        let (waiting, in_flight, reported) = (VecDeque::new(), VecDeque::new(), Instant::now());
        Sender {
            namespace,
            destinations,
            bar,
            waiting,
            in_flight,
            reported,
            created: 0,
            dropped: 0,
        }
    }

    /// Makes a volume unless it exists. Returns it as dropped if it cannot be made as listed.
    pub async fn make_volume(
        &mut self,
        path: &str,
        listed: NewEntry<'_>,
        extent: Extent,
    ) -> anyhow::Result<Option<Dropped>> {
        // Making one needs the shard of `/`, which may be down while the volume's own serves.
        let outcome = match self.namespace.stat(path).await {
            Err(Error::Rejected(_)) => {
                let made = self.namespace.make(path, Kind::Directory, listed.fields()).await;
                made.map(|_| self.created += 1)
            }
            found => found.map(drop),
        };
        match outcome {
            Ok(()) | Err(Error::Rejected(api::Error::Exists)) => {}
            Err(error) => bail!("cannot make the volume {}: {error}", escape::word(path)),
        }
        if listed.mode.is_none() {
            Ok(None)
        } else {
            reconcile(&self.namespace, path.into(), listed, extent, None).await
        }
    }

    pub async fn send(&mut self, section: Section) -> anyhow::Result<()> {
        if section.batch.is_empty() && section.dropped.is_empty() {
            return Ok(());
        }
        let should_wait = self.destinations.look_at(&section.batch).await?;
        self.waiting.push_back((section, should_wait));
        self.send_waiting(MOST_WAITING).await
    }

    /// Waits until every section has been sent and accounted for.
    pub async fn flush(&mut self) -> anyhow::Result<()> {
        self.send_waiting(0).await?;
        self.settle(0).await
    }

    /// Sends the first sections that need not wait, and as many more as leave at most `leaving`.
    async fn send_waiting(&mut self, leaving: usize) -> anyhow::Result<()> {
        while let Some((section, should_wait)) = self.waiting.front()
            && !(*should_wait
                && self.waiting.len() <= leaving
                && self.destinations.is_looking_in(section.batch.volume()))
            && let Some((section, _)) = self.waiting.pop_front()
        {
            self.settle(if section.batch.must_follow { 0 } else { BATCHES_IN_FLIGHT - 1 }).await?;
            let to = self.destinations.of(&section.batch).await?;
            self.in_flight.push_back(tokio::spawn(async move {
                let created = section.batch.run(&to).await?;
                Ok((section, to, created))
            }));
        }
        Ok(())
    }

    /// Waits until at most `leaving` batches are in flight.
    async fn settle(&mut self, leaving: usize) -> anyhow::Result<()> {
        while self.in_flight.len() > leaving {
            let (sections, created_all) = self.next_group().await?;
            for (mut section, to) in sections {
                if !created_all {
                    section.dropped.extend(section.batch.reconcile(&to).await?);
                }
                self.complete(section);
            }
        }
        Ok(())
    }

    /// Waits for the oldest batch, and says whether all its new entries were created.
    ///
    /// The service only counts what it creates. A later batch may have run first and created a
    /// directory that they share, so a batch that falls short is counted with all those in flight.
    async fn next_group(&mut self) -> anyhow::Result<(Vec<(Section, Destination)>, bool)> {
        let (mut sections, mut expected) = (Vec::new(), self.created);
        while let Some(task) = self.in_flight.pop_front() {
            let (section, to, created) = task.await??;
            expected += section.batch.new_entries();
            self.created += created;
            sections.push((section, to));
            if self.created == expected {
                return Ok((sections, true));
            }
        }
        Ok((sections, false))
    }

    fn complete(&mut self, Section { dropped, end, .. }: Section) {
        self.dropped += dropped.len() as u64;
        if !dropped.is_empty() {
            self.bar.suspend(|| dropped.iter().for_each(|entry| eprintln!("{entry}")));
        }
        self.bar.set_position(end.bytes);
        self.bar.set_message(format!("{} created", HumanCount(self.created)));
        if self.bar.is_hidden() && self.reported.elapsed() >= REPORT_EVERY {
            self.reported = Instant::now();
            eprintln!("{} records done", end.records);
        }
    }

    /// After an error it waits for the batches in flight, so that the notes have their answers.
    pub async fn finish(self) -> Totals {
        join_all(self.in_flight).await;
        self.bar.finish_and_clear();
        Totals { created: self.created, dropped: self.dropped }
    }
}
