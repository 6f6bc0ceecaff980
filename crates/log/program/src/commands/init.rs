use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, anyhow, ensure};
use gridlog_cluster::{
    CONFIG_FILE, Config, Layout, Lot, Tls, Tolerance, are_in_three_zones, certificates, hosts,
};
use gridlog_protocol::{Membership, Role};

use super::restore::{Backup, Overrides, Use};
use crate::common::{ConfigPath, block_on, say};
use crate::machines::Machines;
use crate::moment::Moment;
use crate::{naming, table};

/// Write the configuration of a cluster on real machines
///
/// Spreads each column of acceptors, each shard's replicas and each other role over the hosts and
/// zones, and says which failures the result tolerates. With --rate or --files and no --hosts, it
/// writes nothing, and lists the machines to buy for three zones.
#[derive(clap::Args)]
#[command(mut_group("Overrides", |group| group.requires("restore")))]
#[command(mut_group("Moment", |group| group.requires("restore")))]
pub struct Args {
    /// A line for each machine: HOST [ZONE] [ROLE,ROLE...]. Roles keep the host for those alone.
    /// The role `sidecar` marks a frontend's host, which gets a batcher for its own clients
    #[arg(long, value_name = "FILE", required_unless_present_any = ["rate", "files"])]
    hosts: Option<PathBuf>,
    /// Size the layout for this many operations a second, of which about a quarter are writes
    #[arg(long, value_name = "OPS", conflicts_with_all = ["plain", "servers"])]
    rate: Option<u64>,
    /// Size the layout for this many files
    #[arg(long, value_name = "N", conflicts_with_all = ["plain", "servers"])]
    files: Option<u64>,
    /// Keep each zone's last N hosts as spares, on which the cluster replaces dead acceptors and replicas
    #[arg(long, value_name = "N", conflicts_with = "plain")]
    spares: Option<u16>,
    /// Where to write the configuration
    #[arg(long, short, value_name = "FILE", default_value = CONFIG_FILE)]
    output: PathBuf,
    /// With TLS: the folder for the new certificates. It may hold an authority of your own, as ca.pem
    /// and ca.key, which must be for this cluster alone [default: certs, beside the configuration]
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// The first port on each host. A node takes two: its own, then one for HTTP
    #[arg(long, value_name = "P", default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The cluster will begin from this backup, with its layout and TLS unless flags say otherwise:
    /// a folder, or s3://BUCKET/PREFIX. It needs --generation
    #[arg(long, value_name = "PLACE", requires = "hosts")]
    restore: Option<String>,
    #[command(flatten)]
    moment: Moment,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    layout: Layout,
}

pub fn run(mut args: Args, own: &ConfigPath, machines: &Machines) -> anyhow::Result<()> {
    if args.restore.is_none() {
        args.layout.machine.get_or_insert(machines.default_id());
    }
    let Some(hosts_path) = args.hosts.clone() else { return list_purchase(args) };
    let (listing, output) = (hosts_path.display(), args.output.display());
    let text = gridlog_text::read(&hosts_path).with_context(|| format!("cannot read {listing}"))?;
    let hosts = hosts::parse(&text).map_err(|fault| anyhow!("{listing}: {fault}"))?;
    let frontends = hosts.iter().filter(|host| host.roles.contains(&Role::Sidecar)).count();
    if frontends > 0 {
        args.layout.sidecars.get_or_insert(frontends.try_into().unwrap_or(u16::MAX));
    }
    let sizing = match (args.rate, args.files) {
        (None, None) => Vec::new(),
        (rate, files) if are_in_three_zones(&hosts) => {
            args.layout.size_for_zones(rate.unwrap_or(0), files.unwrap_or(0))
        }
        (rate, files) => args.layout.size_for(rate.unwrap_or(0), files.unwrap_or(0)),
    };
    ensure!(
        !args.output.exists(),
        "{output} exists, and may be a cluster's only configuration; move it, or choose another --output"
    );
    let plan = |layout: &Layout| {
        let mut config =
            Layout { spares: args.spares, ..layout.clone() }.config_on(&hosts, args.base_port)?;
        choose_certificates(&mut config, &args).map(|()| config)
    };
    match &args.restore {
        None => plan(&args.layout)?.save(&args.output)?,
        Some(place) => block_on(async {
            let backup = Backup::open(place, &args.moment, Use::Restore, own, machines).await?;
            // Only the hosts file says where sidecars run.
            let sidecars = args.layout.sidecars;
            let layout = Layout { sidecars, ..backup.layout(&args.layout, &args.overrides)? };
            save_restored(&backup, &layout, plan(&layout)?, &args).await
        })?,
    }
    let config = Config::load(&args.output)?;
    // Before any output, whose failure would leave a configuration without certificates.
    if let Some(tls) = &config.tls {
        let names = config.first.nodes.values().map(|member| &member.name);
        certificates::issue_first(tls, names)?;
    }
    sizing.iter().try_for_each(|reason| say!("{reason}"))?;
    if !sizing.is_empty() && hosts.len() < config.first.nodes.len() {
        say!("Those figures are for a machine a node. With {} hosts, expect less.", hosts.len())?;
    }
    // Only a program that has the cluster's machine can run its nodes.
    let program = machines.find(config.machine).map_or("YOUR-PROGRAM".into(), |_| naming::name());
    explain(&config, &args.output, args.restore.as_deref(), &program)?;
    explain_tls(&config)
}

fn list_purchase(args: Args) -> anyhow::Result<()> {
    let (rate, files) = (args.rate.unwrap_or(0), args.files.unwrap_or(0));
    let mut layout = Layout { spares: args.spares, ..args.layout };
    layout.size_for_zones(rate, files).iter().try_for_each(|reason| say!("{reason}"))?;
    let lots = layout.purchase(rate, files)?;
    let row = |&Lot { role, count, cores, memory_gib, disk_gib }: &Lot| {
        let [memory, disk] = [memory_gib, disk_gib].map(|gib| format!("{gib} GiB"));
        [role.into(), count.to_string(), cores.to_string(), memory, disk]
    };
    say!()?;
    table::print(["ROLE", "MACHINES", "CORES", "MEMORY", "SSD"], lots.iter().map(row))?;
    let machines: usize = lots.iter().map(|lot| lot.count).sum();
    let cores: u64 = lots.iter().map(|lot| lot.count as u64 * lot.cores).sum();
    say!(
        "\nThat is {machines} machines with {cores} cores, to be spread evenly over three zones."
    )?;
    say!("Sidecars run on your frontends' machines, and are not counted.")?;
    let Lot { count, cores, memory_gib, .. } = Lot::of_gateways(rate);
    say!(
        "If the frontends use gRPC, as the Go and Python clients do, add {count} gateways with \
         {cores} cores and {memory_gib} GiB each."
    )?;
    Ok(say!(
        "List each as `HOST ZONE ROLE`, and the spares without a role. Then add --hosts FILE --spares {}.",
        args.spares.unwrap_or(1)
    )?)
}

/// Refuses a folder with keys in it, unless they are just an authority that the operator has named.
fn choose_certificates(config: &mut Config, args: &Args) -> anyhow::Result<()> {
    let Some(tls) = &mut config.tls else {
        ensure!(args.certs.is_none(), "--certs is for a cluster that uses TLS; add --tls");
        return Ok(());
    };
    let mut beside = std::path::absolute(&args.output)?;
    beside.pop();
    if let Some(folder) = args.certs.as_ref().map(std::path::absolute).transpose()? {
        tls.dir = folder.strip_prefix(&beside).unwrap_or(&folder).into();
    }
    let folder = beside.join(&tls.dir);
    let entries = match fs::read_dir(&folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        listed => listed.with_context(|| format!("cannot list {}", folder.display()))?,
    };
    for entry in entries {
        let name = entry?.file_name();
        ensure!(
            args.certs.is_some()
                && ["ca.pem", "ca.key", gridlog_cluster::audit_file::NAME]
                    .iter()
                    .any(|it| name == *it),
            "{} has files in it, and another cluster's keys must not open this one; name a new \
             folder with --certs DIR",
            folder.display()
        );
    }
    // Now, since the configuration is written and a generation is used up before any certificate.
    certificates::check_authority(&folder)?;
    Ok(certificates::avoid_revoked_names(config, &folder)?)
}

async fn save_restored(
    backup: &Backup,
    layout: &Layout,
    mut config: Config,
    args: &Args,
) -> anyhow::Result<()> {
    let reservation = backup.inherit((layout, &args.overrides), &mut config).await?;
    // First, so that a file which cannot be written uses up no generation. A file that is left
    // without its record does no harm, since a restore refuses it.
    config.save(&args.output)?;
    if let Err(error) = reservation.record(config.cluster).await {
        fs::remove_file(&args.output)?;
        return Err(error.into());
    }
    backup.announce(&reservation, &config).await;
    Ok(())
}

fn explain_tls(config: &Config) -> anyhow::Result<()> {
    let Some(tls @ Tls { dir, .. }) = &config.tls else {
        return Ok(say!("Without --tls, nodes listen beyond loopback only if given --insecure.")?);
    };
    super::certs::days_granted(dir, certificates::DEFAULT_DAYS)?;
    say!("Each host also needs ca.pem and its own nodes' NAME.pem, from {}.", dir.display())?;
    Ok(say!("Keep ca.key and {}.pem off the hosts.", tls.client())?)
}

fn explain_servers(first: &Membership, lanes: usize) -> io::Result<()> {
    say!(
        "Each replica has {lanes} lanes. If the servers are not like this machine, give their --cores."
    )?;
    if first.replicas_by_shard().len() == 1 {
        say!(
            "Each server is one process that holds all the data. So a crash of its replica ends its \
             acceptor too, and a restart for the acceptor's sake loads the whole shard again."
        )?;
    }
    let spare = first.grid.rows() - first.grid.write_quorum;
    say!(
        "It serves with at most {spare} of its servers down, so a lost zone leaves no room for more \
         faults than that. Each of the others then has more clients: size them for it."
    )
}

fn explain(config: &Config, output: &Path, backup: Option<&str>, program: &str) -> io::Result<()> {
    let first = &config.first;
    let (grid, output) = (&first.grid, output.display());
    for member in first.nodes.values() {
        say!("{:<16} {:<24} {}", member.name, member.address, member.zone)?;
    }
    say!("\nWrote {output}, with {} nodes.", first.nodes.len())?;
    say!(
        "A write needs {} acceptors of one column. Reads and elections need as many, and {} of every column.",
        grid.write_quorum,
        grid.read_quorum()
    )?;
    say!("{}", gridlog_cluster::bad_disks(first))?;
    say!("{}", super::healing::summary(first))?;
    say!("{}", Tolerance::of(first))?;
    if config.tuning.share_process {
        explain_servers(first, config.tuning.lanes.unwrap_or(1))?;
    }
    if let Some(place) = backup {
        say!("Copy {output} to every host, and there run these, the first only once:")?;
        say!("  {program} restore --config {output} --data DIR --from {place}")?;
        return say!("  {program} host --config {output} --data DIR");
    }
    say!("Copy {output} to every host, and there run this, with --format only the first time:")?;
    say!("  {program} host --config {output} --data DIR --format")
}
