//! Runs requests on partitions directly, in the groups that a lane would form.

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::ControlFlow::Continue;
use std::time::{Duration, Instant};

use anyhow::ensure;
use gridlog_machine::{
    PartitionId, Reading, StateMachine, alteration, codec, transact_without_log,
};
use gridlog_metadata::Namespace;
use gridlog_metadata::api::Op;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Request, Round};

const WRITES_IN_GROUP: usize = 16;
const READS_IN_GROUP: usize = 64;

#[derive(Default)]
pub struct Partitions(BTreeMap<PartitionId, Namespace>);

impl Partitions {
    pub fn get(&mut self, id: PartitionId) -> &mut Namespace {
        self.0.entry(id).or_insert_with(|| Namespace::new(id))
    }

    /// Appends the result, which is empty for a transaction that would have had to wait.
    pub fn write(&mut self, request: &Request<impl AsRef<[u8]>>, result: &mut Vec<u8>) {
        let Request { at, partition, participants, bytes } = request;
        if participants.is_empty() {
            return self.get(*partition).apply(*at, bytes.as_ref(), result);
        }
        let outcome = transact_without_log(&mut self.0, *at, participants, bytes.as_ref());
        result.extend(outcome.unwrap_or_default());
    }

    #[inline(never)]
    fn timed_writes(&mut self, requests: &[Request<&[u8]>], answers: &mut Vec<u8>) {
        for group in requests.chunks(WRITES_IN_GROUP) {
            let upcoming = group.iter().map(|it| (&self.0[&it.partition], it.bytes));
            Namespace::prefetch(&Vec::from_iter(upcoming));
            group.iter().for_each(|request| self.write(request, answers));
        }
    }

    #[inline(never)]
    fn timed_stats(&self, requests: &[&Request<&[u8]>], answers: &mut Vec<u8>) {
        self.read(requests, answers);
        std::hint::black_box("stats");
    }

    #[inline(never)]
    fn timed_lists(&self, requests: &[&Request<&[u8]>], answers: &mut Vec<u8>) {
        self.read(requests, answers);
        std::hint::black_box("lists");
    }

    fn read(&self, requests: &[&Request<&[u8]>], answers: &mut Vec<u8>) {
        for group in requests.chunks(READS_IN_GROUP) {
            let readings = Vec::from_iter(group.iter().map(|it| Reading {
                machine: &self.0[&it.partition],
                log_ms: it.at.log_ms,
                query: it.bytes,
            }));
            Namespace::read_all(&readings, |_, answer| {
                answers.extend_from_slice(answer);
                Continue(())
            });
        }
    }
}

/// The time of each round, and how many requests of one kind it had.
#[derive(Default)]
struct Timer(Vec<(Duration, usize)>);

impl Timer {
    fn time(&mut self, count: usize, run: impl FnOnce()) {
        let start = Instant::now();
        run();
        self.0.push((start.elapsed(), count));
    }

    /// The median round shows less of a busy machine than the mean does.
    fn report(mut self, kind: &str) {
        self.0.retain(|&(_, count)| count > 0);
        self.0.sort_by_key(|&(time, count)| time / count as u32);
        let Some(&(median, of)) = self.0.get(self.0.len() / 2) else { return };
        let (time, count): (Duration, usize) =
            (self.0.iter().map(|it| it.0).sum(), self.0.iter().map(|it| it.1).sum());
        let [mean, median] = [time / count as u32, median / of as u32].map(|it| it.as_nanos());
        println!("{count} {kind}: mean {mean} ns, median {median} ns");
    }
}

pub fn run(trace: &mut impl Read) -> anyhow::Result<()> {
    let [mut writes, mut stats, mut lists] = <[Timer; 3]>::default();
    let (mut partitions, mut fingerprint) = (Partitions::default(), 0);
    let (mut length, mut bytes, mut answers) = ([0; 4], Vec::new(), Vec::new());
    while trace.read_exact(&mut length).is_ok() {
        bytes.resize(u32::from_le_bytes(length) as usize, 0);
        trace.read_exact(&mut bytes)?;
        let round: Round<&[u8]> = codec::decode(&bytes)?;
        if round.is_first {
            partitions = Partitions::default();
        }
        round.writes.iter().chain(&round.reads).for_each(|it| _ = partitions.get(it.partition));
        for run in round.writes.chunk_by(|a, b| a.participants.len() + b.participants.len() == 0) {
            match round.is_timed && run[0].participants.is_empty() {
                true => writes.time(run.len(), || partitions.timed_writes(run, &mut answers)),
                false => run.iter().for_each(|request| partitions.write(request, &mut answers)),
            }
        }
        let mut kinds = <[Vec<_>; 3]>::default();
        for request in &round.reads {
            let kind = match codec::decode(request.bytes) {
                Ok(Op::Stat { .. } | Op::StatFull { .. }) => 0,
                Ok(Op::List { .. } | Op::ListFull { .. }) => 1,
                _ => 2,
            };
            kinds[kind].push(request);
        }
        if round.is_timed {
            stats.time(kinds[0].len(), || partitions.timed_stats(&kinds[0], &mut answers));
            lists.time(kinds[1].len(), || partitions.timed_lists(&kinds[1], &mut answers));
            partitions.read(&kinds[2], &mut answers);
        } else {
            partitions.read(&kinds.concat(), &mut answers);
        }
        for partition in partitions.0.values() {
            codec::append(&(partition.digest(), partition.size_bytes()), &mut answers);
        }
        fingerprint = xxh3_64_with_seed(&answers, fingerprint);
        answers.clear();
    }
    ensure!(partitions.0.values().all(|it| it.audit().is_ok()), "an audit has failed");
    ensure!(alteration::take().is_none(), "an alteration was reported");
    writes.report("writes");
    stats.report("stats");
    lists.report("lists");
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmRSS")).unwrap_or_default());
    println!("fingerprint {fingerprint:016x}");
    Ok(())
}
