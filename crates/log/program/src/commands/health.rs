//! `gridlog health`, and how other commands print its troubles.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use gridlog_log_client::admin::health::{
    Health, Severity, StopVerdict, Trouble, some_of, untested_without,
};
use gridlog_log_client::{Cluster, admin};
use gridlog_protocol::membership::{Domain, zone_key};
use gridlog_protocol::{Membership, NodeId};
use tokio::time::sleep;

use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::operator::POLL;

/// How long `--may-stop` tests links and disks. A cut link or a hung disk shows in a fifth of this.
const TESTING: Duration = Duration::from_secs(30);

/// Say whether the cluster is well, and name each trouble with its remedy
///
/// Exits 0 if all is well, 1 if the cluster serves but needs attention, and 2 if some requests
/// cannot be served, data is at risk or the nodes cannot be asked. docs/health.md lists the
/// troubles.
#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Say instead whether these nodes, hosts or zones can be stopped now, and started again, without
    /// an outage or an operator. Exits 0 if so, 1 if writes would stop once the log is full, and
    /// otherwise 2
    #[arg(long, value_name = "NAME", num_args = 1..)]
    may_stop: Vec<String>,
}

/// An ordinary error would exit 1, which here says that the cluster serves.
pub fn run(args: Args, config: &ConfigPath) -> ! {
    let judged = match args.may_stop.is_empty() {
        true => judge_and_print(args, config),
        false => judge_stop_and_print(args, config),
    };
    let severity = judged.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        Severity::Critical
    });
    std::process::exit(severity as i32)
}

fn judge_and_print(args: Args, config: &ConfigPath) -> anyhow::Result<Severity> {
    let cluster = config.cluster()?;
    let survey = block_on(async { Ok(admin::status(&cluster).await?) })?;
    let health = match config.load()?.tls {
        Some(tls) => Health::with_keys(&survey, &tls.dir, SystemTime::now())?,
        None => Health::of(&survey, SystemTime::now()),
    };
    let text = match args.json {
        true => serde_json::to_string(&health)?,
        false => describe(&health, usize::MAX),
    };
    // The exit status is the answer, even for a caller that reads no output.
    _ = say!("{text}");
    Ok(health.severity)
}

fn judge_stop_and_print(args: Args, config: &ConfigPath) -> anyhow::Result<Severity> {
    let verdict = block_on(judge_stop(&args.may_stop, config))?;
    let text = match (args.json, verdict.severity) {
        (true, _) => serde_json::to_string(&verdict)?,
        (false, Severity::Ok) => format!("Safe to stop: {}.", verdict.detail),
        (false, _) => format!("Not safe to stop: {}.", verdict.detail),
    };
    _ = say!("{text}");
    Ok(verdict.severity)
}

/// Allows a stop only once the links and disks that it counts on have worked since it was asked for.
async fn judge_stop(names: &[String], config: &ConfigPath) -> anyhow::Result<StopVerdict> {
    let (cluster, asked) = (config.cluster()?, Instant::now());
    loop {
        let age = asked.elapsed();
        let survey = admin::status(&cluster).await?;
        let stopped = nodes_named(names, &survey)?;
        let verdict = StopVerdict::of(&survey, &stopped);
        let untested = untested_without(&survey, &stopped, age);
        let Some(untested) = untested.filter(|_| verdict.severity < Severity::Critical) else {
            if verdict.severity < Severity::Critical
                && !keeps_a_seed(&cluster, &survey, &stopped).await
            {
                let detail = "a client that starts would find no node at the addresses in \
                              cluster.toml; add other servers to `seeds` in every copy";
                return Ok(StopVerdict { severity: Severity::Critical, detail: detail.into() });
            }
            return Ok(verdict);
        };
        ensure!(age < TESTING, "the other nodes' links and disks were not seen to work in time");
        admin::greet(&cluster, &survey.membership, untested.links).await;
        sleep(POLL).await;
    }
}

/// Whether some address in the caller's file would still lead to the cluster. One that no member has may
/// be another name for several servers, so it counts if it answers now.
async fn keeps_a_seed(
    cluster: &Cluster,
    survey: &admin::Survey,
    stopped: &BTreeSet<NodeId>,
) -> bool {
    let seeds = &cluster.directory().seeds;
    let mut staying = survey.up().filter(|(id, it, _)| it.is_trusted() && !stopped.contains(id));
    let is_unknown = |seed: &&String| survey.nodes.values().all(|it| it.member.address != **seed);
    let unknown = seeds.iter().filter(is_unknown).cloned().collect();
    staying.any(|(_, member, _)| seeds.contains(&member.address))
        || !admin::memberships_at(cluster, unknown).await.is_empty()
}

/// A name stands for the node that has it, and for all that may fail with such a host or zone.
/// A node whose zone is in doubt counts in both.
fn nodes_named(names: &[String], survey: &admin::Survey) -> anyhow::Result<BTreeSet<NodeId>> {
    let (membership, mut by_file) = (&survey.membership, Membership::clone(&survey.membership));
    for (node, zone) in survey.zones_in_doubt() {
        by_file.nodes.entry(node).and_modify(|it| it.zone = zone.into());
    }
    let (sets, mut all) = ([membership.fault_sets(), by_file.fault_sets()], BTreeSet::new());
    for name in names {
        let places = sets.iter().flat_map(|it| it.iter()).filter(|set| match set.domain {
            Domain::Zone => zone_key(&set.name) == zone_key(name),
            _ => membership.machine_key(&set.name) == membership.machine_key(name),
        });
        let nodes = places.flat_map(|set| set.nodes.iter().copied());
        let named = Vec::from_iter(nodes.chain(membership.id_of(name)));
        ensure!(
            !name.is_empty() && !named.is_empty(),
            "there is no node named {name}, nor such a host or zone; `gridlog status --json` lists them"
        );
        all.extend(named);
    }
    Ok(all)
}

/// The summary, and then at most `most` troubles. Those of one kind share a remedy, which follows
/// the last of them.
pub fn describe(health: &Health, most: usize) -> String {
    let (shown, more) = health.troubles.split_at(most.min(health.troubles.len()));
    let mut lines = vec![format!("{}.", health.summary)];
    for alike in shown.chunk_by(|one, other| one.kind == other.kind) {
        lines.extend(alike.iter().map(headline));
        lines.push(format!("    {}", alike[0].remedy));
    }
    if !more.is_empty() {
        lines.push(format!("and {} more; see them with `gridlog health`", more.len()));
    }
    lines.join("\n")
}

/// A trouble in one line, without its remedy.
pub fn headline(Trouble { severity, subjects, detail, .. }: &Trouble) -> String {
    format!("{severity}: {}: {detail}", some_of(subjects))
}
