use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, anyhow, ensure};
use gridlog_cluster::{CONFIG_FILE, Config, Layout, Tls, Tolerance, certificates, hosts};
use gridlog_protocol::Membership;

use crate::common::say;

/// Write the configuration of a cluster on real machines
///
/// Spreads each column of acceptors, each shard's replicas and each other role over the hosts and
/// zones, and says which failures the result tolerates.
#[derive(clap::Args)]
pub struct Args {
    /// A line for each machine: HOST [ZONE [ROLE,ROLE...]]. Roles keep the host for those alone
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Where to write the configuration
    #[arg(long, short, value_name = "FILE", default_value = CONFIG_FILE)]
    output: PathBuf,
    /// The first port on each host. A node takes two: its own, then one for HTTP
    #[arg(long, value_name = "P", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    #[command(flatten)]
    layout: Layout,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (listing, output) = (args.hosts.display(), args.output.display());
    let text = fs::read_to_string(&args.hosts).with_context(|| format!("cannot read {listing}"))?;
    let hosts = hosts::parse(&text).map_err(|fault| anyhow!("{listing}: {fault}"))?;
    let config = args.layout.config(|first| hosts::spread(first, &hosts, args.base_port))?;
    ensure!(
        !args.output.exists(),
        "{output} exists, and may be a cluster's only configuration; move it, or choose another --output"
    );
    config.save(&args.output)?;
    explain(&config.first, &args.output)?;
    secure(&Config::load(&args.output)?)
}

fn secure(config: &Config) -> anyhow::Result<()> {
    let Some(Tls { dir, .. }) = &config.tls else {
        return Ok(say!("Without --tls, nodes listen beyond loopback only if given --insecure.")?);
    };
    let names = config.first.nodes.values().map(|member| &member.name);
    certificates::issue_missing(dir, names, certificates::days(certificates::DEFAULT_DAYS))?;
    say!("Each host also needs ca.pem and its own nodes' NAME.pem, from {}.", dir.display())?;
    Ok(say!("Keep ca.key and admin.pem off the hosts.")?)
}

fn explain(first: &Membership, output: &Path) -> io::Result<()> {
    let (grid, output) = (&first.grid, output.display());
    for member in first.nodes.values() {
        say!("{:<16} {:<24} {}", member.name, member.address, member.zone)?;
    }
    say!("\nWrote {output}, with {} nodes.", first.nodes.len())?;
    say!(
        "A write needs {} acceptors of one column. Reads and elections need {} of every column.",
        grid.write_quorum,
        grid.read_quorum()
    )?;
    say!("{}", Tolerance::of(first))?;
    say!("Copy {output} to every host. Then, once only, for each acceptor on its host:")?;
    say!("  gridlog format --config {output} --name NAME --data DIR")?;
    say!("And for every node, now and after any restart:")?;
    say!("  gridlog node --config {output} --name NAME --data DIR")
}
