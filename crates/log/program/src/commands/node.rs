//! `gridlog node` and `gridlog format`

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::IpAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::{env, io};

use anyhow::{anyhow, ensure};
use gridlog_cluster::Config;
use gridlog_cluster::hosts::check_name;
use gridlog_node::{FirstStart, NodeError, Options};

use crate::common::{ConfigPath, remark};
use crate::logging::Logging;
use crate::machines::Machines;

/// Run one node
///
/// This is also how a node comes back after a crash, with its disk, an old one or none: it catches
/// up before it votes or answers. SIGTERM hands over its work and stops it.
///
/// Several names, with commas between them, run in one process, and each keeps its data in DIR/NAME.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Node,
    /// Listen here, while others still call the address in the membership
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The same, for metrics and health checks
    #[arg(long, value_name = "HOST:PORT")]
    http_listen: Option<String>,
    /// Listen on this IP address, at the ports in the membership. 0.0.0.0 is every interface
    #[arg(long, env = "GRIDLOG_INTERFACE", value_name = "IP")]
    interface: Option<IpAddr>,
    /// Give your word that this disk was not restored from an older copy, and that its acceptor has not
    /// run on another disk since
    ///
    /// This is `gridlog vouch`, given at the start: an acceptor then counts in elections before it
    /// has caught up. If the word is false, acknowledged writes can be lost.
    #[arg(long)]
    trust_disk: bool,
    /// Promise that no copy of this folder, and no saved image of this machine, will ever be started
    ///
    /// `gridlog vouch` and --trust-disk then count even without the acceptors that this one last
    /// served with. Give it for one start only. If the word is false, acknowledged writes can be lost.
    #[arg(long)]
    only_copy: bool,
    /// Listen beyond loopback without TLS: anybody who can connect then controls the cluster
    #[arg(long, env = "GRIDLOG_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
    #[command(flatten)]
    logging: Logging,
}

/// Prepare an acceptor's folder for a cluster that has never run
///
/// Do this once, before the acceptor's first start. Never do it to replace a lost disk: start the
/// node with an empty folder, and it catches up. This refuses if a running node or a neighbouring
/// folder shows that the acceptor has run before.
#[derive(clap::Args)]
pub struct FormatArgs {
    #[command(flatten)]
    node: Node,
}

#[derive(clap::Args)]
struct Node {
    /// The node's name in the membership
    #[arg(long)]
    name: String,
    /// The node's own folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

pub fn run(args: Args, config: &ConfigPath, machines: &Machines) -> anyhow::Result<()> {
    let config = config.load()?;
    args.logging.start()?;
    abort_on_panic();
    let names = Vec::from_iter(args.node.name.split(','));
    if let [_, _, ..] = names[..] {
        names.iter().try_for_each(|name| check_name(name)).map_err(|fault| anyhow!(fault))?;
        ensure!(BTreeSet::from_iter(&names).len() == names.len(), "--name has a name twice");
        ensure!(
            args.listen.is_none() && args.http_listen.is_none(),
            "--listen and --http-listen would give every node the same port; use --interface"
        );
    }
    let data = &args.node.data;
    let options = |name: &&str| Options {
        listen: args.listen.clone(),
        http_listen: args.http_listen.clone(),
        interface: args.interface,
        trust_disk: args.trust_disk,
        is_only_copy: args.only_copy,
        insecure: args.insecure,
        fit_allocator: crate::heap::fit_node,
        ..Options::new(*name, if names.len() > 1 { data.join(name) } else { data.clone() })
    };
    let outcome =
        machines.find(config.machine)?.run_node(&config, names.iter().map(options).collect());
    if let Err(
        error @ (NodeError::MustRestart(_) | NodeError::Reverted(_) | NodeError::GivenAShard),
    ) = &outcome
    {
        remark!("{error}");
        let Err(cause) = restart();
        remark!("cannot restart the node: {cause}");
    }
    Ok(outcome?)
}

/// Replaces the process with a new run of the same command. The operator's words on the disk were for
/// one start only, and are left out.
fn restart() -> io::Result<Infallible> {
    let mut command = gridlog_cluster::command_for(&env::current_exe()?);
    let words = ["--trust-disk", "--only-copy"];
    let mut args = env::args_os().filter(|arg| words.iter().all(|word| arg != word));
    command.arg0(args.next().unwrap_or_default()).args(args);
    if gridlog_node::is_stop_requested() {
        return Err(io::Error::other("it has been told to stop"));
    }
    Err(command.exec())
}

pub fn format(FormatArgs { node }: FormatArgs, config: &ConfigPath) -> anyhow::Result<()> {
    format_node(&config.load()?, &Options::new(node.name, node.data))
}

pub fn format_node(config: &Config, options: &Options) -> anyhow::Result<()> {
    let grounds = match gridlog_node::format(config, options)? {
        FirstStart::Late => "its peers confirm that it has never run",
        FirstStart::Assumed => "no running node could confirm that it has never run",
    };
    remark!("formatted {}; {grounds}", options.name);
    Ok(())
}

/// A node must not limp on without one of its threads, whichever profile it was built with.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}
