//! `gridlog bench floor`: the latency that a set of machines allows before gridlog does any work.
//!
//! The machines form a ring of TCP connections. The first sends small messages on a fixed schedule
//! and times their return, and the others pass on every byte. When a machine's input ends, it appends
//! the share of CPU that its hypervisor withheld meanwhile, so the first can report on all of them.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

const MESSAGE: [u8; 100] = [0; 100];
/// How long a machine waits for its neighbours to start, or for a message.
const TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PERIOD: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Args {
    /// The machines in order, as HOST:PORT. Give the same list on each; five make the usual ring
    #[arg(required = true, num_args = 2.., value_name = "HOST:PORT")]
    ring: Vec<String>,
    /// This machine's place in the list, from 0. The first prints the result
    #[arg(long, value_name = "I")]
    index: usize,
    /// Messages a second
    #[arg(long, value_name = "N", default_value_t = 3000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// How long to measure for
    #[arg(long, value_name = "S", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=3600))]
    seconds: u32,
}

/// The time once round the ring, counted from when each message was due.
#[derive(Serialize)]
pub struct Floor {
    rate: u32,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    /// For each machine, the share of its CPU time that the hypervisor withheld ("steal").
    withheld: Vec<f32>,
}

/// Plays this machine's part. Only the first has a result.
pub fn run(args: &Args) -> Result<Option<Floor>> {
    ensure!(args.index < args.ring.len(), "--index must be below {}", args.ring.len());
    let (from, to) = join(&args.ring[args.index], &args.ring[(args.index + 1) % args.ring.len()])?;
    let result = match args.index {
        0 => measure(from, to, args).map(Some),
        _ => relay(from, to).map(|()| None),
    };
    result.context("the ring broke; run the same command on every machine, each with its --index")
}

/// Returns the connections from the previous machine and to the next.
fn join(own: &str, next: &str) -> Result<(TcpStream, TcpStream)> {
    let listener = listen(own).with_context(|| format!("cannot listen as {own}"))?;
    let to = keep_trying(|| TcpStream::connect(next))
        .with_context(|| format!("cannot reach the next machine, {next}"))?;
    let (from, _) =
        keep_trying(|| listener.accept()).context("the previous machine never connected")?;
    from.set_nonblocking(false)?;
    from.set_read_timeout(Some(TIMEOUT))?;
    to.set_write_timeout(Some(TIMEOUT))?;
    to.set_nodelay(true)?;
    Ok((from, to))
}

/// A machine may not have the address by which others know it, so this listens on all that it has.
fn listen(own: &str) -> Result<TcpListener> {
    let Some(mut address) = own.to_socket_addrs()?.next() else { bail!("it has no address") };
    if own.parse::<SocketAddr>().is_err() || !address.ip().is_loopback() {
        let any = (Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into());
        address.set_ip(if address.is_ipv4() { any.0 } else { any.1 });
    }
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

fn keep_trying<T>(attempt: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match attempt() {
            Err(_) if began.elapsed() < TIMEOUT => thread::sleep(RETRY_PERIOD),
            outcome => return outcome,
        }
    }
}

fn relay(mut from: TcpStream, mut to: TcpStream) -> Result<()> {
    let mut buffer = vec![0; 64 << 10];
    let mut began = None;
    while let length @ 1.. = from.read(&mut buffer)? {
        to.write_all(&buffer[..length])?;
        began.get_or_insert_with(CpuTime::now);
    }
    let withheld = CpuTime::now().withheld_since(began.unwrap_or_default());
    Ok(to.write_all(&withheld.to_le_bytes())?)
}

fn measure(mut from: TcpStream, mut to: TcpStream, args: &Args) -> Result<Floor> {
    let mut message = MESSAGE;
    // One lap that is not timed shows that every machine has joined.
    to.write_all(&MESSAGE)?;
    from.read_exact(&mut message)?;

    let (rate, count) = (args.rate, args.rate * args.seconds);
    let (began, cpu) = (Instant::now(), CpuTime::now());
    let due = move |index: u32| began + Duration::from_secs(index.into()) / rate;
    thread::spawn(move || {
        for index in 0..count {
            thread::sleep(due(index).saturating_duration_since(Instant::now()));
            to.write_all(&MESSAGE)?;
        }
        to.shutdown(Shutdown::Write)
    });
    let lap = |index| from.read_exact(&mut message).map(|()| due(index).elapsed());
    let mut laps = (0..count).map(lap).collect::<io::Result<Vec<_>>>()?;
    laps.sort_unstable();

    let mut withheld = vec![CpuTime::now().withheld_since(cpu)];
    for _ in 1..args.ring.len() {
        let mut share = [0; 4];
        from.read_exact(&mut share)?;
        withheld.push(f32::from_le_bytes(share));
    }
    let ms_at = |percent: usize| laps[(laps.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    Ok(Floor { rate, p50_ms: ms_at(50), p99_ms: ms_at(99), max_ms: ms_at(100), withheld })
}

/// Clock ticks of all cores since the machine started.
#[derive(Clone, Copy, Default)]
struct CpuTime {
    total: u64,
    stolen: u64,
}

impl CpuTime {
    fn now() -> CpuTime {
        CpuTime::parse(&fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    /// The first line has eight counts that add up to the whole, of which the last is the steal.
    fn parse(stat: &str) -> CpuTime {
        let counts = stat.split_whitespace().skip(1).take(8).map(|it| it.parse().unwrap_or(0));
        CpuTime { total: counts.clone().sum(), stolen: counts.last().unwrap_or(0) }
    }

    fn withheld_since(self, earlier: CpuTime) -> f32 {
        let total = self.total.saturating_sub(earlier.total).max(1);
        self.stolen.saturating_sub(earlier.stolen) as f32 / total as f32
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Floor { rate, p50_ms, p99_ms, max_ms, withheld } = self;
        write!(f, "A ring of {} machines at {rate}/s: ", withheld.len())?;
        writeln!(f, "p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, max {max_ms:.2} ms")?;
        write!(f, "CPU withheld from each:")?;
        withheld.iter().try_for_each(|share| write!(f, " {:.1}%", share * 100.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_withheld_share_is_steal_over_all_time_without_guests() {
        let before = CpuTime::parse("cpu  100 0 50 800 10 0 0 40 7 7\ncpu0 1 1 1 1 1 1 1 1 1 1");
        let after = CpuTime::parse("cpu  130 0 60 835 10 0 0 65 99 99\ncpu0 2 2 2 2 2 2 2 2 2 2");
        assert_eq!(after.withheld_since(before), 0.25);
    }

    #[test]
    fn a_ring_times_every_message_and_reports_on_every_machine() {
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let link = |listener: &TcpListener| {
            let to = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            (to, listener.accept().unwrap().0)
        };
        let [(to_1, at_1), (to_2, at_2), (to_0, at_0)] = listeners.each_ref().map(link);
        thread::spawn(|| relay(at_1, to_2));
        thread::spawn(|| relay(at_2, to_0));
        let args = Args { ring: vec![String::new(); 3], index: 0, rate: 200, seconds: 1 };
        let floor = measure(at_0, to_1, &args).unwrap();
        assert!(0.0 < floor.p50_ms && floor.p50_ms <= floor.p99_ms);
        assert_eq!(floor.withheld.len(), 3);
        assert!(floor.withheld.iter().all(|share| (0.0..=1.0).contains(share)));
    }
}
