//! Records the load generator's requests. It runs them too, since later ones depend on the answers.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;

use anyhow::anyhow;
use gridlog_bench::offline::{FileTraffic, Shared, Step, Traffic, imports};
use gridlog_bench::workload::Workload;
use gridlog_machine::{Moment, Position, Route, StateMachine, codec};
use gridlog_metadata::ImportItem;
use gridlog_metadata::api::{Op, redirect_in};

use crate::replay::Partitions;
use crate::{Request, Round};

const REQUESTS_IN_ROUND: usize = 1024;
/// That is 3.9 million requests a second.
const ROUND_NS: u64 = 262_000;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long)]
    files: u64,
    /// Each has 1,024 requests. The first quarter is not timed.
    #[arg(long)]
    rounds: u64,
    /// Send the general forms of the writes, as the gateway does.
    #[arg(long)]
    general: bool,
    /// Split each volume and the directories in it. Their ranges stay in the home partition.
    #[arg(long)]
    split: bool,
}

#[derive(Default)]
struct Recorder {
    partitions: Partitions,
    round: Round<Vec<u8>>,
    positions: u64,
    now_ns: u64,
}

impl Recorder {
    /// As in a cluster that has run for a while, so that IDs are not unfairly short.
    fn request(&mut self, op: Op<'_>, bytes: &[u8]) -> Request<Vec<u8>> {
        let (position, ms) = (Position((1 << 36) + self.positions), self.now_ns / 1_000_000);
        self.positions += u64::from(op.width());
        let at = Moment::new(position, op.width(), (1 << 30) + ms, 1_800_000_000_000 + ms);
        let (partition, participants) = match op.route() {
            Route::One(id) => (id, Vec::new()),
            Route::Many(all) => (all[0], all.to_vec()),
        };
        Request { at, partition, participants, bytes: bytes.into() }
    }

    fn send(&mut self, op: Op<'_>) -> Vec<u8> {
        let (bytes, mut result) = (codec::encode(&op), Vec::new());
        let request = self.request(op, &bytes);
        if op.is_read() {
            self.partitions.get(request.partition).read(request.at.log_ms, &bytes, &mut result);
            self.round.reads.push(request);
            return result;
        }
        self.partitions.write(&request, &mut result);
        self.round.writes.push(request);
        if redirect_in(&result).is_some() {
            let mut request = self.request(op, &bytes);
            request.participants = vec![request.partition];
            result.clear();
            self.partitions.write(&request, &mut result);
            self.round.writes.push(request);
        }
        result
    }

    fn end_round(&mut self, to: &mut impl Write) -> io::Result<()> {
        std::mem::take(&mut self.round).write_to(to)
    }
}

pub fn run(workload: &Path, options: &Options, to: &mut impl Write) -> anyhow::Result<()> {
    let (mut workload, mut recorder) = (Workload::load(workload)?, Recorder::default());
    workload.namespace.files = options.files;
    let mut tops = BTreeSet::new();
    for import in imports(&workload) {
        for step in import.pieces().iter().flat_map(|piece| import.steps(piece)) {
            recorder.send(step.op());
            recorder.end_round(to)?;
            add_top_directories(&step, &mut tops);
        }
    }
    for path in tops.iter().filter(|_| options.split) {
        recorder.send(Op::Split { path, most_split_directories: u32::MAX });
    }
    recorder.end_round(to)?;
    let mut traffic = FileTraffic::new(Shared::new(&workload), 1, 2);
    for round in 0..options.rounds {
        let mut requests = Vec::from_iter((0..REQUESTS_IN_ROUND).map(|_| {
            let mut command = Vec::new();
            (traffic.next(recorder.now_ns, &mut command), command)
        }));
        requests.sort_by_key(|(request, _)| request.verb.is_read());
        for (request, command) in requests {
            let op: Op<'_> = codec::decode(&command)?;
            let result = recorder.send(op);
            let verdict = traffic.judge(request.expectation, recorder.now_ns + 1, &result);
            verdict.map_err(|wrong| anyhow!("{op:?}: {}", wrong.0))?;
        }
        for write in recorder.round.writes.iter_mut().filter(|_| options.general) {
            write.bytes = codec::encode(&codec::decode::<Op<'_>>(&write.bytes)?.general());
        }
        recorder.round.is_timed = round >= options.rounds / 4;
        recorder.end_round(to)?;
        recorder.now_ns += ROUND_NS;
    }
    Ok(())
}

/// Adds the paths of one and of two names at or above which a step of the load makes entries.
fn add_top_directories(step: &Step, tops: &mut BTreeSet<String>) {
    let Op::Import { items, .. } = step.op() else { return };
    for item in codec::decode_each(items) {
        if let Ok(ImportItem::In(path)) = item {
            let ends = path.match_indices('/').skip(1).take(2);
            tops.extend(ends.map(|(end, _)| path[..end].into()));
        }
    }
}
