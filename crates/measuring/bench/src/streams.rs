//! The workload for streams: writers that append on a schedule, and a follower on each stream that
//! checks every record.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use gridlog_protocol::log_format::POSITIONS_PER_GENERATION;
use gridlog_stream::{Batch, Streams, WhenFull};
use hdrhistogram::Histogram;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

pub struct Load {
    /// The streams are named with this and a number. They must be new.
    pub prefix: String,
    pub streams: u32,
    /// On each stream.
    pub writers: u32,
    pub record_bytes: usize,
    /// Records a second in all. Without it, each writer sends a full batch after each answer.
    pub rate: Option<u64>,
    pub duration: Duration,
    /// What each stream keeps.
    pub max_bytes: u64,
}

pub struct Report {
    pub records: u64,
    pub elapsed: Duration,
    /// Microseconds from when each record was due until its writer had the answer.
    pub acknowledged: Histogram<u64>,
    /// The same, until the follower had the record.
    pub followed: Histogram<u64>,
}

/// What a record says of itself. The rest of its bytes follow from this.
#[derive(Clone, Copy)]
struct Label {
    writer: u64,
    number: u64,
    due_us: u64,
}

impl Label {
    fn write(self, record: &mut [u8]) {
        let (head, rest) = record.split_at_mut(Load::LEAST_RECORD_BYTES);
        head.copy_from_slice(
            [self.writer, self.number, self.due_us].map(u64::to_le_bytes).as_flattened(),
        );
        rest.fill(self.number as u8);
    }

    /// `None` if the record is not one that `write` made.
    fn read(record: &[u8]) -> Option<Label> {
        let (head, rest) = record.split_at_checked(Load::LEAST_RECORD_BYTES)?;
        let [writer, number, due_us] =
            [0, 1, 2].map(|it| u64::from_le_bytes(head.as_chunks().0[it]));
        let altered = rest.iter().fold(0, |altered, byte| altered | (byte ^ number as u8));
        (altered == 0).then_some(Label { writer, number, due_us })
    }
}

/// Some records, as a writer or a follower saw them.
struct Seen {
    count: u64,
    /// A wrapping sum that pairs each record's label with its position.
    checksum: u64,
    latency_us: Histogram<u64>,
}

impl Seen {
    fn new() -> Seen {
        Seen { count: 0, checksum: 0, latency_us: Histogram::new(3).expect("3 digits are allowed") }
    }

    fn note(&mut self, position: u64, label: Label, now_us: u64) {
        let facts = [position, label.writer, label.number, label.due_us].map(u64::to_le_bytes);
        self.checksum =
            self.checksum.wrapping_add(xxhash_rust::xxh3::xxh3_64(facts.as_flattened()));
        self.count += 1;
        self.latency_us += now_us.saturating_sub(label.due_us);
    }

    fn add(&mut self, other: Seen) {
        self.count += other.count;
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.latency_us += other.latency_us;
    }
}

/// One stream's part of a run.
struct Part {
    load: Arc<Load>,
    name: String,
    /// Records a second from each writer.
    rate: Option<f64>,
    start: Instant,
}

impl Load {
    pub const LEAST_RECORD_BYTES: usize = 24;

    /// `connect` makes a client, and each writer and follower gets its own.
    pub async fn run(
        self: Arc<Load>,
        connect: impl Fn() -> anyhow::Result<Streams>,
    ) -> anyhow::Result<Report> {
        let names: Vec<_> = (0..self.streams).map(|it| format!("{}-{it}", self.prefix)).collect();
        let mut clients = Vec::new();
        for name in &names {
            let own: Vec<_> = (0..=self.writers).map(|_| connect()).collect::<Result<_, _>>()?;
            // This also connects each client and opens its session, before the clock starts.
            for client in &own {
                client.retain(name, Some(self.max_bytes), Some(WhenFull::Trim)).await?;
            }
            clients.push(own);
        }
        let outcome = self.measure(&names, &clients).await;
        for (name, own) in names.iter().zip(&clients) {
            let emptied = async { own[0].trim(name, own[0].info(name).await?.end).await }.await;
            futures_util::future::join_all(own.iter().map(|it| it.client().close())).await;
            if let (Err(error), Ok(_)) = (emptied, &outcome) {
                return Err(error).context(format!("cannot empty {name}"));
            }
        }
        outcome
    }

    async fn measure(
        self: &Arc<Load>,
        names: &[String],
        clients: &[Vec<Streams>],
    ) -> anyhow::Result<Report> {
        let shares: f64 = (1..=self.streams).map(|rank| 1.0 / f64::from(rank)).sum();
        let (start, mut parts) = (Instant::now(), JoinSet::new());
        for ((name, own), rank) in names.iter().zip(clients).zip(1..) {
            let rate = self.rate.map(|all| all as f64 / shares / f64::from(rank * self.writers));
            let part = Part { load: self.clone(), name: name.clone(), rate, start };
            parts.spawn(Arc::new(part).run(own.clone()));
        }
        let (mut written, mut followed) = (Seen::new(), Seen::new());
        while let Some(part) = parts.join_next().await {
            let (by_writers, by_follower) = part??;
            written.add(by_writers);
            followed.add(by_follower);
        }
        let (acknowledged, followed) = (written.latency_us, followed.latency_us);
        let elapsed = start.elapsed().max(self.duration);
        Ok(Report { records: written.count, elapsed, acknowledged, followed })
    }
}

impl Part {
    fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Returns what the writers and the follower saw, if that is the same.
    async fn run(self: Arc<Part>, mut clients: Vec<Streams>) -> anyhow::Result<(Seen, Seen)> {
        let (reader, mut writers) = (clients.pop().expect("there is a follower"), JoinSet::new());
        for (writer, client) in (0..).zip(clients) {
            writers.spawn(self.clone().write(client, writer));
        }
        let (total, told) = oneshot::channel();
        let writing = async {
            let mut written = Seen::new();
            while let Some(seen) = writers.join_next().await {
                written.add(seen??);
            }
            let end = reader.info(&self.name).await?.end % POSITIONS_PER_GENERATION;
            ensure!(end == written.count, "it has {end} records, not {}", written.count);
            _ = total.send(end);
            Ok(written)
        };
        let both = tokio::try_join!(writing, self.follow(&reader, told));
        let (written, followed) = both.with_context(|| format!("the stream {}", self.name))?;
        ensure!(
            (written.count, written.checksum) == (followed.count, followed.checksum),
            "the records of {} are not at the positions that their writers were given",
            self.name
        );
        Ok((written, followed))
    }

    /// A slow cluster does not slow the schedule: records that are overdue count as late.
    async fn write(self: Arc<Part>, client: Streams, writer: u64) -> anyhow::Result<Seen> {
        let (mut seen, mut batch, mut labels) = (Seen::new(), Batch::default(), Vec::new());
        let (mut record, end_us) =
            (vec![0; self.load.record_bytes], self.load.duration.as_micros());
        loop {
            let now_us = self.now_us();
            let due_us =
                |number| self.rate.map_or(now_us, |rate| (number as f64 * 1e6 / rate) as u64);
            let is_wanted = |number: &u64| u128::from(due_us(*number)) < end_us;
            if !is_wanted(&seen.count) {
                return Ok(seen);
            }
            for number in (seen.count..).take_while(|it| is_wanted(it) && due_us(*it) <= now_us) {
                let label = Label { writer, number, due_us: due_us(number) };
                label.write(&mut record);
                if batch.push(&record).is_err() {
                    break;
                }
                labels.push(label);
            }
            if batch.is_empty() {
                sleep_until(self.start + Duration::from_micros(due_us(seen.count))).await;
                continue;
            }
            let (positions, now_us) = (client.append(&self.name, &batch).await?, self.now_us());
            positions.zip(labels.drain(..)).for_each(|(it, label)| seen.note(it, label, now_us));
            batch.clear();
        }
    }

    /// Follows until it has as many records as `told` says that there are.
    async fn follow(
        &self,
        client: &Streams,
        mut told: oneshot::Receiver<u64>,
    ) -> anyhow::Result<Seen> {
        let (mut seen, mut follower) = (Seen::new(), client.follow(&self.name, Some(0)));
        let (mut next_numbers, mut total) = (vec![0; self.load.writers as usize], None);
        while total.is_none_or(|total| seen.count < total) {
            let page = tokio::select! {
                page = follower.next() => page.context("cannot follow it")?,
                count = &mut told, if total.is_none() => {
                    total = Some(count?);
                    continue;
                }
            };
            let now_us = self.now_us();
            for (position, record) in page.records() {
                let label = Label::read(record).filter(|_| record.len() == self.load.record_bytes);
                let label = label.with_context(|| format!("record {position} has been altered"))?;
                let next = next_numbers.get_mut(label.writer as usize);
                // In a restored cluster, a new stream begins where the generation does.
                let index = position % POSITIONS_PER_GENERATION;
                let next = next.filter(|it| **it == label.number && index == seen.count);
                *next.with_context(|| format!("record {position} is out of order"))? += 1;
                seen.note(position, label, now_us);
            }
        }
        Ok(seen)
    }
}
