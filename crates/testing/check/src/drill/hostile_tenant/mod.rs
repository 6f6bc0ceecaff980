//! One tenant sends every kind of request at its worst, while another measures what that costs it.
//!
//! Each attack follows a calm period of the same length. The quiet tenant's latency is reported for
//! both, so that a machine whose speed drifts during the drill can be told from an attack's effect.

mod attacker;
mod attacks;
mod bystanders;
mod connection;
mod memory;
mod split_volumes;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use gridlog_bench::report::LATENCY_LIMIT_MS;
use gridlog_client::{Cluster, Error, Failure, Namespace, Options};
use gridlog_cluster::certificates;
use gridlog_protocol::Position;
use gridlog_transport::tls::{Authority, Grant, Holder, Kind as HolderKind, Tls};
use strum::VariantArray;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use self::attacker::Attacker;
use self::attacks::Attack;
use self::bystanders::{Bystanders, Service};
use self::connection::Tally;
use self::memory::Peak;
use super::probes::{Kind, Probes, Timings};
use super::{TestCluster, ms};
use crate::rig::{Plan, Rig};

const QUIET_CLIENTS: usize = 16;
/// Further clients of the quiet tenant, which count refusals. The others retry them unseen.
const UNRETRIED_CLIENTS: usize = 4;
/// The most connections to one node from the quiet tenant and the drill's own clients.
const HONEST_CONNECTIONS: usize = 64;
/// The attackers get few threads, so that they do not simply take the machine from the cluster.
const ATTACK_THREADS: usize = 2;
/// How long an attacker waits before it calls a node that has closed its connection.
const RECONNECT_PAUSE: Duration = Duration::from_millis(10);
/// How long the cluster is given to finish an attack's requests before the next calm period.
const DRAIN_TIME: Duration = Duration::from_secs(1);
/// From this long after an attack begins, the quiet tenant's p99 should be within the limit.
const REACTION_TIME: Duration = Duration::from_millis(500);
/// A tenant under its share may be refused only in an outage that is longer than this.
const OUTAGE: Duration = Duration::from_secs(1);

/// Have one tenant send every kind of request at its worst, beside a quiet tenant
///
/// The cluster uses TLS. The hostile tenant has a certificate for five volumes, and sends raw frames.
/// The drill reports the quiet tenant's refusals, and its p99 from 500 ms into each attack. It fails
/// if the quiet tenant is refused or its p99 is too long, if one of its requests fails in spite of the
/// library's retries, or if a node uses more memory than its documented bound.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Run only this attack; or several, by repeating this [default: each in turn, then all at once]
    #[arg(long = "attack", value_enum, value_name = "NAME")]
    attacks: Vec<Attack>,
    /// Run the attacks only all at once, and not each in turn
    #[arg(long)]
    together: bool,
    /// How long each attack lasts
    #[arg(long, value_name = "S", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// How many clients the hostile tenant runs
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    attackers: u16,
    /// Fail if an attack keeps the quiet tenant's p99 above this
    #[arg(long, value_name = "MS", default_value_t = 250)]
    within_ms: u32,
    /// For a machine that other work makes noisy: allow any p99, and refusals if service stops for over a second
    #[arg(long, conflicts_with = "within_ms")]
    noisy: bool,
    /// The replicas' memory limit
    #[arg(long, value_name = "MIB", default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..))]
    memory_limit_mib: u64,
    #[command(flatten)]
    cluster: TestCluster,
}

impl Args {
    pub(super) fn run(&self, program: &Path) -> Result<()> {
        let mut plan =
            Plan { memory_limit_mib: Some(self.memory_limit_mib), ..self.cluster.plan() };
        plan.layout.tls = true;
        self.cluster.run(program, &plan, |rig| {
            let phases = self.phases();
            let drill = Drill::prepare(self, rig, phases.len())?;
            let volumes = probe_volumes();
            let (usual, unretried) = volumes.split_at(QUIET_CLIENTS);
            let probes = Probes::start_in(rig, &drill.quiet, usual, &Options::default())?;
            let options = Options { retry_refusals: false, ..Options::default() };
            let unretried = Probes::start_in(rig, &drill.quiet, unretried, &options)?;
            let mut measured = Vec::new();
            for (number, attacks) in phases.iter().enumerate() {
                measured.push(drill.run_phase(rig, number, attacks)?);
            }
            let within_ms = (!self.noisy).then_some(self.within_ms.into());
            report(&measured, &probes.stop(rig), &unretried.stop(rig), within_ms)
        })
    }

    /// The attacks that run together in each phase.
    fn phases(&self) -> Vec<&[Attack]> {
        match (&self.attacks[..], self.together) {
            ([], true) => vec![Attack::VARIANTS],
            ([], false) => Attack::VARIANTS.chunks(1).chain([Attack::VARIANTS]).collect(),
            (chosen, true) => vec![chosen],
            (chosen, false) => chosen.chunks(1).collect(),
        }
    }
}

fn probe_volumes() -> Vec<String> {
    (0..QUIET_CLIENTS + UNRETRIED_CLIENTS).map(|client| format!("/quiet-{client}")).collect()
}

fn newcomer_volume(phase: usize) -> String {
    format!("/newcomer-{phase}")
}

/// What all phases share.
struct Drill<'a> {
    args: &'a Args,
    quiet: Cluster,
    bystanders: Bystanders,
    attack_runtime: Runtime,
}

/// What was measured in one phase, apart from the quiet tenant's latency.
struct Phase {
    name: String,
    calm: Range<Instant>,
    attack: Range<Instant>,
    tally: Arc<Tally>,
    /// Whether a new client of the quiet tenant could make a volume and a file during the attack.
    newcomer: Result<()>,
    /// How the bystanders fared when calm and when attacked, if they took part.
    bystanders: [Option<Result<Service, Error>>; 2],
    peak: Peak,
}

impl<'a> Drill<'a> {
    fn prepare(args: &'a Args, rig: &Rig, phases: usize) -> Result<Drill<'a>> {
        let quiet_volumes = probe_volumes().into_iter().chain((0..phases).map(newcomer_volume));
        let quiet_tls = issue_certificate(rig, "quiet", quiet_volumes)?;
        let quiet = Cluster::with_tls(rig.nodes.config(), Some(quiet_tls));
        rig.runtime.block_on(async {
            let files = rig.cluster.client().into();
            attacker::create_files(&files).await?;
            split_volumes::create_files(&files).await
        })?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let attack_runtime = builder.worker_threads(ATTACK_THREADS).enable_all().build()?;
        Ok(Drill { args, quiet, bystanders: Bystanders::prepare(rig)?, attack_runtime })
    }

    fn run_phase(&self, rig: &mut Rig, number: usize, attacks: &[Attack]) -> Result<Phase> {
        let name = match attacks {
            [attack] => attack.to_string(),
            _ => "all at once".into(),
        };
        eprintln!("attack: {name}");
        let attacker = prepare_attacker(rig, number, attacks)?;
        sleep(DRAIN_TIME);
        let length = Duration::from_secs(self.args.seconds);
        let began = Instant::now();
        let when_calm = self.let_time_pass(rig, attacks, length);
        let calm = began..Instant::now();

        let began = Instant::now();
        let mut attackers = self.start_attackers(attacks, &attacker);
        let bystanders = [when_calm, self.let_time_pass(rig, attacks, length)];
        let newcomer = rig.runtime.block_on(self.use_new_client(&newcomer_volume(number)));
        self.attack_runtime.block_on(attackers.shutdown());
        let attack = began..Instant::now();

        sleep(DRAIN_TIME);
        rig.survey()?;
        let connections: usize = self.deal(attacks).map(Attack::connections).sum();
        let peak = memory::take_worst_peak(rig, connections + HONEST_CONNECTIONS)?;
        Ok(Phase { name, calm, attack, tally: attacker.tally, newcomer, bystanders, peak })
    }

    /// The bystanders run only beside paced attacks, so that their load distorts no other result.
    fn let_time_pass(
        &self,
        rig: &Rig,
        attacks: &[Attack],
        length: Duration,
    ) -> Option<Result<Service, Error>> {
        if attacks.iter().all(|attack| attack.is_paced()) {
            return Some(rig.runtime.block_on(self.bystanders.measure(length)));
        }
        sleep(length);
        None
    }

    /// The attack of each attacker. Every attack gets at least one.
    fn deal(&self, attacks: &[Attack]) -> impl Iterator<Item = Attack> {
        let is_extra = |it: Attack| it.is_paced() || (it.is_extra() && attacks.len() > 1);
        let (extras, floods): (Vec<Attack>, Vec<Attack>) =
            attacks.iter().partition(|&&attack| is_extra(attack));
        let flooders = floods.len().max(self.args.attackers.into());
        floods.into_iter().cycle().take(flooders).chain(extras)
    }

    /// Starts attackers that are copies of `first`.
    fn start_attackers(&self, attacks: &[Attack], first: &Attacker) -> JoinSet<()> {
        let mut attackers = JoinSet::new();
        for (index, attack) in self.deal(attacks).enumerate() {
            let attacker = Attacker { index, ..first.clone() };
            attackers.spawn_on(keep_attacking(attack, attacker), self.attack_runtime.handle());
        }
        attackers
    }

    /// Connects, opens a session, and adds to the state: all that a full table would prevent.
    async fn use_new_client(&self, volume: &str) -> Result<()> {
        let files = Namespace::from(self.quiet.client());
        files.mkdir(volume).await?;
        files.create(&format!("{volume}/file"), 0).await?;
        Ok(())
    }
}

/// Each phase has a certificate of its own. Otherwise an attack that used up the hostile tenant's
/// sessions or stored results would leave the later attacks harmless.
fn prepare_attacker(rig: &Rig, phase: usize, attacks: &[Attack]) -> Result<Attacker> {
    let volumes = attacker::VOLUMES.into_iter().chain(split_volumes::VOLUMES).map(String::from);
    let tls = issue_certificate(rig, &format!("hostile-{phase}"), volumes)?;
    let mut feed_start = Position(0);
    if attacks.iter().any(|attack| attack.reads_the_feed()) {
        let filling = async { attacker::fill_feed(&rig.cluster.client().into()).await };
        feed_start = rig.runtime.block_on(filling).context("cannot fill the change feed")?;
    }
    let membership = rig.nodes.membership().clone();
    Ok(Attacker { index: 0, tls, membership, feed_start, tally: Arc::default() })
}

fn issue_certificate(
    rig: &Rig,
    name: &str,
    volumes: impl IntoIterator<Item = String>,
) -> Result<Tls> {
    let folder = &rig.nodes.config().tls.as_ref().context("the cluster has no TLS")?.dir;
    let names = volumes.into_iter().map(|path| path.trim_start_matches('/').to_owned());
    let holder =
        Holder { name: name.into(), kind: HolderKind::Client(Grant::Only(names.collect())) };
    Ok(Tls::load(Authority::open(folder)?.issue(&holder, certificates::days(1))?)?)
}

/// Being cut off is an expected outcome of an attack, so the attacker starts again.
async fn keep_attacking(attack: Attack, attacker: Attacker) {
    loop {
        _ = attack.run(&attacker).await;
        tokio::time::sleep(RECONNECT_PAUSE).await;
    }
}

/// What one attack cost the quiet tenant.
struct Harm {
    refusals: usize,
    p99_ms: f64,
    /// The longest that any of its clients went without an answer.
    longest_gap: Duration,
}

impl Harm {
    /// Without `within_ms` the machine is noisy. A long p99 is then no fault, and neither is a refusal
    /// if the machine may have caused an outage. Being slow is no ground for refusing a quiet tenant.
    fn faults(&self, within_ms: Option<f64>) -> impl Iterator<Item = String> + use<> {
        let Harm { refusals, p99_ms, longest_gap } = *self;
        let is_excused = within_ms.is_none() && longest_gap > OUTAGE;
        let refused = (refusals > 0 && !is_excused)
            .then(|| format!("{refusals} quiet requests were refused"));
        let slow = within_ms.is_some_and(|most| p99_ms > most);
        refused
            .into_iter()
            .chain(slow.then(|| format!("the quiet tenant's p99 was {p99_ms:.1} ms")))
    }
}

fn report(
    phases: &[Phase],
    quiet: &Timings,
    unretried: &Timings,
    within_ms: Option<f64>,
) -> Result<()> {
    println!(
        "| Attack | Sent | Answered | Refused | Quiet write p99, calm | attacked \
         | Quiet read p99, calm | attacked | Quiet: refused | Nearest to its memory bound |"
    );
    println!("| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |");
    phases.iter().for_each(|phase| println!("{}", phase.row(quiet, unretried)));
    let slow = phases.iter().filter(|phase| phase.attacked_p99(quiet) > LATENCY_LIMIT_MS).count();
    let refusing = phases.iter().filter(|phase| phase.refusals(unretried) > 0).count();
    println!(
        "\nOf {} attacks, {refusing} got the quiet tenant refused, and {slow} kept its p99 above \
         {LATENCY_LIMIT_MS} ms after the first {REACTION_TIME:?}.",
        phases.len()
    );
    phases.iter().for_each(Phase::print_bystanders);
    let mut faults: Vec<_> = phases.iter().flat_map(|phase| phase.faults(quiet)).collect();
    for phase in phases {
        let gaps = [Kind::Write, Kind::Read].map(|kind| quiet.longest_gap(kind, &phase.attack));
        let (refusals, p99_ms) = (phase.refusals(unretried), phase.attacked_p99(quiet));
        let harm = Harm { refusals, p99_ms, longest_gap: gaps[0].max(gaps[1]) };
        faults.extend(harm.faults(within_ms).map(|fault| format!("{}: {fault}", phase.name)));
    }
    ensure!(faults.is_empty(), "the hostile tenant did harm:\n  {}", faults.join("\n  "));
    Ok(())
}

impl Phase {
    /// The quiet tenant's p99 in milliseconds, when calm and from `REACTION_TIME` into the attack.
    fn p99s(&self, kind: Kind, quiet: &Timings) -> [f64; 2] {
        let attacked = self.attack.start + REACTION_TIME..self.attack.end;
        [&self.calm, &attacked].map(|span| ms(quiet.latency(kind, 0.99, span)))
    }

    /// The p99 of writes or of reads under attack, whichever is longer.
    fn attacked_p99(&self, quiet: &Timings) -> f64 {
        self.p99s(Kind::Write, quiet)[1].max(self.p99s(Kind::Read, quiet)[1])
    }

    /// How many requests of the quiet tenant were refused, from the attack's first moment.
    fn refusals(&self, unretried: &Timings) -> usize {
        let refusal = Some(Error::Failed(Failure::Overloaded).to_string());
        let outcomes = [Kind::Write, Kind::Read].map(|kind| unretried.outcomes(kind, &self.attack));
        outcomes.iter().filter_map(|counts| counts.get(&refusal)).sum()
    }

    fn row(&self, quiet: &Timings, unretried: &Timings) -> String {
        let ([write_calm, write], [read_calm, read]) =
            (self.p99s(Kind::Write, quiet), self.p99s(Kind::Read, quiet));
        format!(
            "| {} | {} MiB | {} | {} | {write_calm:.1} ms | {write:.1} ms | {read_calm:.1} ms \
             | {read:.1} ms | {} | {}: {} of {} MiB |",
            self.name,
            self.tally.sent_bytes.load(Relaxed) >> 20,
            self.tally.answered.load(Relaxed),
            self.tally.refused.load(Relaxed),
            self.refusals(unretried),
            self.peak.node,
            self.peak.bytes >> 20,
            self.peak.bound_bytes >> 20,
        )
    }

    fn print_bystanders(&self) {
        if let [Some(Ok(calm)), Some(Ok(attacked))] = &self.bystanders {
            println!("\n{}:\n  When calm, {calm}.\n  When attacked, {attacked}.", self.name);
        }
    }

    fn faults(&self, quiet: &Timings) -> Vec<String> {
        let (Phase { name, peak, .. }, mut faults) = (self, Vec::new());
        let span = self.calm.start..self.attack.end + DRAIN_TIME * 2;
        for (error, count) in
            [Kind::Write, Kind::Read].iter().flat_map(|&it| quiet.outcomes(it, &span))
        {
            faults
                .extend(error.map(|error| format!("{name}: {count} quiet requests got: {error}")));
        }
        if let Err(error) = &self.newcomer {
            faults.push(format!("{name}: a new client got: {error}"));
        }
        for error in self.bystanders.iter().flatten().filter_map(|it| it.as_ref().err()) {
            faults.push(format!("{name}: a bystander got: {error}"));
        }
        if peak.bytes > peak.bound_bytes {
            faults.push(format!("{name}: {} used {} MiB", peak.node, peak.bytes >> 20));
        }
        faults
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_noisy_machine_only_an_outage_excuses_a_refusal() {
        let count = |refusals, gap_ms, within_ms| {
            let longest_gap = Duration::from_millis(gap_ms);
            Harm { refusals, p99_ms: 700.0, longest_gap }.faults(within_ms).count()
        };
        assert_eq!([count(0, 900, None), count(1, 900, None), count(1, 1100, None)], [0, 1, 0]);
        assert_eq!([count(0, 900, Some(250.0)), count(1, 1100, Some(800.0))], [1, 1]);
    }
}
