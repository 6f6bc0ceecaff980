//! Takes one node of each role through each fault.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result};
use clap::ValueEnum;
use gridlog_client::Options;
use gridlog_protocol::{NodeId, Role};
use strum::VariantArray;

use super::probes::{Kind, Probes};
use super::{Stage, Traffic, ms};
use crate::rig::Rig;
use crate::rig::network::{End, Impairment};

/// Enough that every batcher and unbatcher of a small cluster has some.
const PROBES: usize = 16;
const BEFORE: Duration = Duration::from_millis(600);
/// Latency should be back to normal this long after a fault begins.
const SETTLING: Duration = Duration::from_secs(1);
const SETTLED: Duration = Duration::from_secs(1);
const AFTER: Duration = Duration::from_millis(800);

/// Kill, freeze, cut off and slow a node of each role in turn, and time the recovery
///
/// Each row is the worst that any of 16 clients saw: the longest wait for a write and for a read;
/// the median latency before the fault, and from 1 s to 2 s into it; and the longest wait as the
/// node came back. All traffic passes through a relay, which adds to the latency.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only nodes with these roles, such as leader,proxy [default: all]
    #[arg(long, value_delimiter = ',', value_name = "ROLES")]
    role: Vec<Role>,
    /// Only these faults [default: all]
    #[arg(long, value_delimiter = ',', value_name = "FAULTS")]
    fault: Vec<Fault>,
    /// Operations a second, beside those that are timed
    #[arg(long, value_name = "OPS", default_value_t = 50_000, value_parser = 1..)]
    rate: i64,
    #[command(flatten)]
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Fault {
    Killed,
    Frozen,
    /// Nothing reaches it or leaves it
    CutOff,
    /// Nothing reaches it
    Deaf,
    /// Nothing leaves it
    Mute,
    /// As cut-off, but its clients still reach it
    Stranded,
    /// As deaf, but its clients still reach it
    StrandedDeaf,
    /// As mute, but its clients still reach it
    StrandedMute,
    /// All that reaches it or leaves it is 20 ms late
    #[value(name = "slow-20")]
    Slow20,
    /// All that reaches it or leaves it is 200 ms late
    #[value(name = "slow-200")]
    Slow200,
}

impl Args {
    pub(super) fn run(&self, program: &Path) -> Result<()> {
        let roles = if self.role.is_empty() { Role::VARIANTS } else { &self.role };
        let faults = if self.fault.is_empty() { Fault::value_variants() } else { &self.fault };
        self.stage.perform(program, true, |rig, traffic| {
            println!("| Role | Fault | Write gap | Read gap | Write | Read | Gap on return |");
            println!("| --- | --- | --: | --: | --- | --- | --: |");
            for &role in roles {
                for &fault in faults.iter().filter(|fault| fault.applies_to(role)) {
                    println!("{}", self.row(role, fault, rig, traffic)?);
                    rig.recover()?;
                }
            }
            Ok(())
        })
    }

    fn row(&self, role: Role, fault: Fault, rig: &mut Rig, load: &mut Traffic) -> Result<String> {
        let leader = rig.wait_for("a leader", |survey| survey.leader())?;
        let victim = match role {
            Role::Leader => leader,
            _ => rig.nodes.membership().with_role(role).next().context("no node has that role")?,
        };
        let probes = Probes::start(rig, PROBES, &Options::default())?;
        let offer = (self.rate as f64, BEFORE + SETTLING + SETTLED + AFTER);
        let (_, (struck, healed)) = load.offer(rig, offer, |rig| {
            sleep(BEFORE);
            let struck = Instant::now();
            fault.strike(victim, rig);
            sleep(SETTLING + SETTLED);
            let healed = Instant::now();
            rig.heal().map(|()| (struck, healed))
        })?;
        let timings = probes.stop(rig);

        let gap = |kind, span| ms(timings.longest_gap(kind, &span));
        let latency = |kind| {
            let median = |span| ms(timings.worst_latency(kind, 0.5, &span));
            let (before, after) = (struck - BEFORE..struck, struck + SETTLING..healed);
            format!("{:.1} → {:.1} ms", median(before), median(after))
        };
        let back = healed..Instant::now();
        Ok(format!(
            "| {role} | {} | {:.0} ms | {:.0} ms | {} | {} | {:.0} ms |",
            fault.to_possible_value().expect("no fault is hidden").get_name(),
            gap(Kind::Write, struck..healed),
            gap(Kind::Read, struck..healed),
            latency(Kind::Write),
            latency(Kind::Read),
            gap(Kind::Write, back.clone()).max(gap(Kind::Read, back)),
        ))
    }
}

impl Fault {
    fn spares_clients(self) -> bool {
        matches!(self, Fault::Stranded | Fault::StrandedDeaf | Fault::StrandedMute)
    }

    fn applies_to(self, role: Role) -> bool {
        !self.spares_clients() || matches!(role, Role::Batcher | Role::Unbatcher)
    }

    fn strike(self, victim: NodeId, rig: &mut Rig) {
        let membership = rig.nodes.membership().clone();
        let nodes = membership.nodes.keys().map(|&node| End::Node(node));
        let others = nodes.chain((!self.spares_clients()).then_some(End::Clients));
        let inward = others.clone().map(|other| (other, End::Node(victim)));
        let outward = others.map(|other| (End::Node(victim), other));
        let cut = |(from, to)| rig.network.cut(from, to);
        let slow = |ms| Impairment { latency: Duration::from_millis(ms), ..Impairment::default() };
        match self {
            Fault::Killed => rig.nodes.kill(membership.name_of(victim)),
            Fault::Frozen => rig.nodes.pause(membership.name_of(victim)),
            Fault::CutOff | Fault::Stranded => inward.chain(outward).for_each(cut),
            Fault::Deaf | Fault::StrandedDeaf => inward.for_each(cut),
            Fault::Mute | Fault::StrandedMute => outward.for_each(cut),
            Fault::Slow20 => rig.network.impair(victim, slow(20)),
            Fault::Slow200 => rig.network.impair(victim, slow(200)),
        }
    }
}
