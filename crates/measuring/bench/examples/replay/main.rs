//! Measures what a workload costs the lanes of one replica, on one core and with no network or disk.
//!
//! ```sh
//! cargo run --release -p gridlog-bench --example replay -- --help
//! ```
//!
//! The requests are the load generator's, routed by the client library, and every answer is checked.
//! Log time is simulated, so the same arguments give the same log. The lanes take turns on one thread,
//! and only their work is timed. This replica answers every write, where a real one answers a third.
//!
//! Counts of instructions are steady on a busy machine. Callgrind gives them for each of the functions
//! `measure_*`, without the loading and the warm-up:
//!
//! ```sh
//! valgrind --tool=callgrind --instr-atstart=no --toggle-collect='*::measure_*' PROGRAM --callgrind
//! ```

mod clients;
mod replica;
mod volume;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use gridlog_bench::Verb;
use gridlog_bench::offline::{Action, Fate, Request, ScenarioTraffic, Shared, ThreadInfo, Traffic};
use gridlog_bench::workload::Workload;
use gridlog_metadata::api::{Answer, Outcome};
use gridlog_protocol::codec;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::clients::Clients;
use self::replica::{ROUND_NS, Replica, processor_ns};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "workloads/one-volume.toml")]
    workload: PathBuf,
    #[arg(long, default_value_t = 2_000_000)]
    files: u64,
    /// Each volume that has its share of the traffic is cut into parts of equal load.
    #[arg(long, default_value_t = 12)]
    partitions: usize,
    #[arg(long, default_value_t = 3)]
    lanes: usize,
    #[arg(long, default_value_t = 30_000)]
    sessions: usize,
    /// Operations in a second of log time.
    #[arg(long, default_value_t = 2_000_000)]
    rate: u64,
    /// How much log time passes before anything is measured.
    #[arg(long, default_value_t = 1000)]
    warm_up_ms: u64,
    /// How much log time is measured. Periodic work is counted fairly in whole seconds.
    #[arg(long, default_value_t = 2000)]
    measured_ms: u64,
    /// Passes over the reads, which makes a run quicker and leaves the writes' rate as it is.
    #[arg(long)]
    no_reads: bool,
    /// Keeps every rename within its directory, to tell what the others cost.
    #[arg(long)]
    no_crossing: bool,
    /// Switches callgrind on after the warm-up, and times nothing.
    #[arg(long)]
    callgrind: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

type Sent = Request<<ScenarioTraffic as Traffic>::Expectation>;

/// The load generator, its clients and the replica.
struct World {
    traffic: ScenarioTraffic,
    clients: Clients<Option<Sent>>,
    replica: Replica,
    /// The fraction of an arrival that the last round has left over.
    owed: f64,
    rng: SmallRng,
}

impl World {
    fn round(&mut self, args: &Args) -> Result<()> {
        let World { traffic, clients, replica, .. } = self;
        let now = replica.now_ns();
        self.owed += args.rate as f64 * traffic.arrivals_per_request() * ROUND_NS as f64 / 1e9;
        let mut requests = VecDeque::new();
        while self.owed >= 1.0 {
            self.owed -= 1.0;
            if !traffic.start_script(now) {
                let mut command = Vec::new();
                requests.push_back((traffic.next(now, &mut command), command));
            }
        }
        while let Some(action) = traffic.next_action(now) {
            match action {
                Action::Send { request, command, .. } => requests.push_back((request, command)),
                Action::Report(wrong) => bail!(wrong),
                Action::CloseClient(_) | Action::Record { .. } => {}
            }
        }
        for (request, command) in requests {
            if args.no_reads && request.verb.is_read() {
                traffic.withdraw(request.expectation, now, Fate::Refused);
            } else {
                clients.begin(self.rng.random_range(0..args.sessions), &command, Some(request))?;
            }
        }
        for (request, mut result) in clients.round(replica)? {
            let request = request.expect("loading has ended");
            // The generator's own requests do not ask for this answer, but an `Operation` does.
            if request.verb == Verb::CollectForget
                && matches!(codec::decode(&result), Ok(Outcome::Ok(Answer::Forgotten(_))))
            {
                result = codec::encode(&Outcome::Ok(Answer::Done));
            }
            traffic.judge(request.expectation, replica.now_ns(), &result)?;
        }
        Ok(())
    }

    fn run(&mut self, args: &Args, length_ms: u64) -> Result<()> {
        (0..length_ms * 1_000_000 / ROUND_NS).try_for_each(|_| self.round(args))
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    ensure!(args.sessions > 0 && args.lanes > 0, "it takes a session and a lane");
    let mut workload = Workload::load(&args.workload)?;
    workload.namespace.files = args.files;
    if args.no_crossing {
        (workload.renames.across_directories, workload.renames.across_volumes) = (0.0, 0.0);
    }
    workload.validate()?;
    let traffic = |names| {
        let thread = ThreadInfo { seed: args.seed, names, fraction: 1.0, origin_unix_time: 0 };
        ScenarioTraffic::new(Shared::new(&workload), thread)
    };

    // Reading this clock crashes under valgrind.
    let mut replica = Replica::new(args.lanes, if args.callgrind { || 0 } else { processor_ns })?;
    let mut clients = Clients::open(&mut replica, args.sessions);
    volume::spread(&mut clients, &mut replica, traffic(0), args.partitions)?;
    volume::load(&mut clients, &mut replica, &workload)?;
    let rng = SmallRng::seed_from_u64(args.seed);
    let mut world = World { traffic: traffic(1), clients, replica, owed: 0.0, rng };
    world.run(&args, args.warm_up_ms)?;
    if args.callgrind {
        let process = std::process::id().to_string();
        Command::new("callgrind_control").args(["--instr=on", &process]).output()?;
    }
    (world.replica.spent, world.clients.counts) = Default::default();
    world.run(&args, args.measured_ms)?;
    report(&world);
    Ok(())
}

fn report(World { replica, clients, .. }: &World) {
    let (spent, counts) = (&replica.spent, &clients.counts);
    let each = |ns: u64, count: u64| ns as f64 / 1e3 / count.max(1) as f64;
    println!("{counts:?}, {} submitted records", spent.submissions);
    println!("digest {:016x}", replica.digest());
    println!("longest round of a lane: {:.2} ms", spent.longest_ns as f64 / 1e6);
    println!("indexing: {:.3} us an operation", each(spent.index_ns, counts.writes + counts.reads));
    println!("a write: {:.3} us", each(spent.writes_ns, counts.writes));
    println!("a read: {:.3} us", each(spent.reads_ns, counts.reads));
    let mix = each(3 * spent.writes_ns + spent.reads_ns, counts.writes + counts.reads);
    println!("an operation, with three replicas: {mix:.3} us");
}
