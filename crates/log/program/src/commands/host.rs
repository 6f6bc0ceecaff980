use std::ffi::OsString;
use std::fs::{self, File};
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use gridlog_cluster::Config;
use gridlog_cluster::hosts::{host_key, split_address};
use gridlog_log_client::admin;
use gridlog_node::{NodeError, Options};
use gridlog_protocol::{Member, Role};
use gridlog_storage::make_folder;
use tokio::time::{sleep, timeout};

use crate::common::{ConfigPath, block_on, remark};
use crate::machines::Machines;
use crate::residents::{MEMBERSHIP_POLL, Residents};
use crate::supervisor::Supervisor;

/// This file is in the machine's folder from when `--format` begins until the nodes first start.
/// While it is, the command may be repeated, and formats the acceptors that are left.
const UNFINISHED_FORMAT: &str = "format-unfinished";

/// Run every node that the membership places on one machine, also those that are added later
///
/// Each is its own process, with its data in DIR/NAME and its log in DIR/NAME.log. With the setting
/// `share_process` several are one process, and write to the log of the first. One that dies or
/// is stopped is started again, unless it has been removed or moved away. SIGINT or SIGTERM to this command stops
/// them all, and SIGHUP is ignored.
#[derive(clap::Args)]
pub struct Args {
    /// This machine, as the hosts file named it [default: its host name]
    #[arg(long)]
    host: Option<String>,
    /// The folder for its nodes' folders
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Format its acceptors' folders. Only for this machine's first start in the cluster's life
    #[arg(long)]
    format: bool,
    /// Refuse --format. A service passes this, because it runs again after a disk is replaced
    #[arg(long, conflicts_with = "format")]
    never_format: bool,
    /// Have its nodes listen on this IP address, each at its own ports. 0.0.0.0 is every interface
    #[arg(long, value_name = "IP")]
    interface: Option<IpAddr>,
    /// More arguments for each `gridlog node`, such as --insecure
    #[arg(last = true)]
    node_args: Vec<String>,
}

pub fn run(args: Args, path: &ConfigPath, machines: &Machines) -> anyhow::Result<()> {
    let config = path.load()?;
    machines.find(config.machine)?;
    let host = host_name(args.host.as_deref());
    let residents = Residents::new(&config, &host, &args.data);
    // Its nodes may have been moved or replaced while this machine was down. But a machine that has
    // nodes must not wait long, since the others may be waiting for it.
    block_on(async {
        if residents.names().is_empty() {
            residents.refresh().await;
        } else if !args.format {
            _ = timeout(admin::PATIENCE, residents.refresh()).await;
        }
        Ok(())
    })?;
    let names = residents.names();
    ensure!(
        !names.is_empty(),
        "the membership has no node on {host}; give this machine's name with --host, as the hosts \
         file had it. A new machine must reach a running node, and with TLS needs its nodes' certificates"
    );
    let names_a_port =
        |arg: &String| matches!(arg.split('=').next(), Some("--listen" | "--http-listen"));
    ensure!(
        names.len() == 1 || !args.node_args.iter().any(names_a_port),
        "--listen and --http-listen would give every node the same port; use --interface"
    );
    ensure!(
        !gridlog_backup::is_unfinished(&args.data),
        "a restore into {} has not finished; wait for it, or if it was interrupted, run it again",
        args.data.display()
    );
    make_folder(&args.data).with_context(|| format!("cannot make {}", args.data.display()))?;

    if args.format {
        let members = members_on(&config, Some(&host)).unwrap_or_default();
        format_acceptors(&config, &members, &args.data)?;
    }
    end_formatting(&args.data)?;
    let mut node_args = vec![OsString::from("--config"), path.path().into()];
    node_args.extend(args.interface.map(|ip| format!("--interface={ip}").into()));
    node_args.extend(args.node_args.into_iter().map(OsString::from));
    let supervisor = Supervisor::new(args.data.clone(), node_args)?;
    let follow = async {
        loop {
            sleep(MEMBERSHIP_POLL).await;
            residents.refresh().await;
        }
    };
    block_on(async {
        tokio::select! {
            outcome = supervisor.keep_running(&residents) => outcome,
            never = follow => never,
        }
    })
}

fn host_name(given: Option<&str>) -> String {
    let own_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
    given.map_or_else(own_name, String::from)
}

fn format_acceptors(config: &Config, members: &[&Member], data: &Path) -> anyhow::Result<()> {
    let options_of = |member: &&Member| Options::new(&member.name, data.join(&member.name));
    let acceptors = members.iter().filter(|member| member.roles.contains(&Role::Acceptor));
    let acceptors: Vec<_> = acceptors.map(options_of).collect();
    if acceptors.is_empty() {
        remark!("this machine has no acceptor, so --format does nothing; leave it out");
        return Ok(());
    }
    let marker = data.join(UNFINISHED_FORMAT);
    // A machine's nodes start together, so one that has started shows that all have.
    let claimed = members.iter().map(options_of).find(|it| gridlog_node::is_claimed(&it.data));
    if let Some(node) = claimed.filter(|_| !marker.exists()) {
        bail!(
            "will not format: {} shows that this machine has been in a cluster before. \
             Leave out --format, and a node whose folder is empty will copy what it needs. \
             If the cluster has never served, because this machine first ran without \
             --format, delete {} and run this again",
            node.data.display(),
            data.display()
        );
    }
    fs::write(&marker, "").with_context(|| format!("cannot write {}", marker.display()))?;
    for acceptor in acceptors.iter().filter(|it| !gridlog_node::is_claimed(&it.data)) {
        let formatted = super::node::format_node(config, acceptor);
        // This refusal is final, or a retry would format the others once the peers were down.
        if let Err(error) = &formatted
            && let Some(NodeError::HasRun { .. }) = error.downcast_ref()
        {
            end_formatting(data)?;
        }
        formatted?;
    }
    Ok(())
}

/// From now on, `--format` is refused if any of the machine's folders is in use.
fn end_formatting(data: &Path) -> anyhow::Result<()> {
    let marker = data.join(UNFINISHED_FORMAT);
    if marker.exists() {
        let removed = fs::remove_file(&marker).and_then(|()| File::open(data)?.sync_all());
        removed.with_context(|| format!("cannot remove {}", marker.display()))?;
    }
    Ok(())
}

/// The first members that are on `host`, or else on this machine.
pub fn members_on<'a>(config: &'a Config, host: Option<&str>) -> anyhow::Result<Vec<&'a Member>> {
    let host = host_name(host);
    let is_here = |member: &&Member| {
        split_address(&member.address).is_some_and(|(at, _)| host_key(at) == host_key(&host))
    };
    let members: Vec<_> = config.first.nodes.values().filter(is_here).collect();
    ensure!(
        !members.is_empty(),
        "the configuration has no node on {host}; give this machine's name with --host, \
         as the hosts file had it"
    );
    Ok(members)
}
