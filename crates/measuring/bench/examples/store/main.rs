//! Times the namespace alone, on one core, and shows whether two builds of it behave alike.
//!
//! ```sh
//! cargo build --release -p gridlog-bench --example store
//! store record workloads/one-volume.toml --files 4000000 --rounds 6000 [--general] [--split] > trace
//! store random --seeds 0 200 > trace
//! store replay < trace
//! ```
//!
//! A replay ends with a fingerprint of every answer, and of the digests and sizes after every round.
//! Under callgrind, `--toggle-collect='*timed_writes*'` counts the instructions of the writes alone.

mod random;
mod record;
mod replay;

use std::io::{self, BufWriter};
use std::path::PathBuf;

use clap::Parser;
use gridlog_machine::{Moment, PartitionId};
use serde::{Deserialize, Serialize};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Mode {
    /// Writes a trace of the load generator's requests.
    Record {
        workload: PathBuf,
        #[command(flatten)]
        options: record::Options,
    },
    /// Writes a trace of requests that collide, fail and cross formats.
    Random {
        /// The first, and the one after the last.
        #[arg(long, num_args = 2, required = true)]
        seeds: Vec<u64>,
    },
    /// Runs a trace.
    Replay,
}

/// A trace is a sequence of these, each after four bytes of length.
#[derive(Default, Serialize, Deserialize)]
struct Round<Bytes> {
    /// Whether it starts from empty partitions.
    is_first: bool,
    is_timed: bool,
    writes: Vec<Request<Bytes>>,
    reads: Vec<Request<Bytes>>,
}

#[derive(Serialize, Deserialize)]
struct Request<Bytes> {
    at: Moment,
    partition: PartitionId,
    /// Empty unless it is a transaction.
    participants: Vec<PartitionId>,
    bytes: Bytes,
}

impl Round<Vec<u8>> {
    fn write_to(&self, to: &mut impl io::Write) -> io::Result<()> {
        let bytes = gridlog_machine::codec::encode(self);
        to.write_all(&(bytes.len() as u32).to_le_bytes())?;
        to.write_all(&bytes)
    }
}

fn main() -> anyhow::Result<()> {
    let mut to = BufWriter::new(io::stdout());
    match Mode::parse() {
        Mode::Record { workload, options } => record::run(&workload, &options, &mut to)?,
        Mode::Random { seeds } => {
            (seeds[0]..seeds[1]).try_for_each(|seed| random::run(seed, &mut to))?
        }
        Mode::Replay => replay::run(&mut io::stdin().lock())?,
    }
    Ok(io::Write::flush(&mut to)?)
}
