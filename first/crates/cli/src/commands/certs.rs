use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use gridlog_cluster::certificates::{self, DEFAULT_DAYS};
use gridlog_transport::tls::{Authority, Grant, Holder, Kind, TlsFiles};

use crate::common::{ConfigPath, say};

/// Make and renew certificates for mutual TLS
///
/// On its own, makes whichever of these are missing: an authority, a certificate for each node in
/// the configuration, and one named `admin`. A holder needs ca.pem and its own NAME.pem, which
/// includes its key. ca.key is needed only here. Nodes and clients take up a renewed file without
/// a restart.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Option<Order>,
    /// The folder of certificates [default: the one in the configuration's [tls] table]
    #[arg(long, global = true, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// How long a certificate is good for. None can be revoked, so shorter is safer
    #[arg(long, global = true, value_name = "N", default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
}

#[derive(clap::Subcommand)]
enum Order {
    /// For a node, such as one that is about to be added
    Node { name: String },
    /// For an operator, who may inspect and change the cluster and use every volume
    Admin { name: String },
    /// For a client, which may use only the volumes granted to it
    Client {
        name: String,
        /// A volume to grant; or several, by repeating this
        #[arg(long = "volume", value_name = "NAME", required_unless_present = "all_volumes", value_parser = volume)]
        volumes: Vec<String>,
        /// Grant every volume, and `/`
        #[arg(long, conflicts_with = "volumes")]
        all_volumes: bool,
    },
    /// Replace every certificate in the folder with a new one that says the same
    Renew,
}

fn volume(text: &str) -> Result<String, &'static str> {
    let name = text.strip_prefix('/').unwrap_or(text);
    let is_name = !name.is_empty() && !name.contains('/');
    is_name.then(|| name.to_owned()).ok_or("give the name of a volume, such as acme")
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let folder = args.dir.map_or_else(|| configured_folder(config), Ok)?;
    let lifetime = certificates::days(args.days);
    let one = |name, kind| issue(&folder, Holder { name, kind }, lifetime).map(|it| vec![it]);
    let made = match args.order {
        None => {
            let first = config.load()?.first;
            let names = first.nodes.values().map(|member| &member.name);
            certificates::issue_missing(&folder, names, lifetime)?
        }
        Some(Order::Node { name }) => one(name, Kind::Node)?,
        Some(Order::Admin { name }) => one(name, Kind::Admin)?,
        Some(Order::Client { name, all_volumes: true, .. }) => one(name, Kind::Client(Grant::All))?,
        Some(Order::Client { name, volumes, .. }) => {
            one(name, Kind::Client(Grant::Only(volumes.into_iter().collect())))?
        }
        Some(Order::Renew) => renew(&folder, lifetime)?,
    };
    for holder in &made {
        say!("{}", TlsFiles::in_folder(&folder, &holder.name).identity.display())?;
    }
    eprintln!("certificates made: {}, good for {} days", made.len(), args.days);
    Ok(())
}

fn configured_folder(config: &ConfigPath) -> anyhow::Result<PathBuf> {
    let tls = config.load()?.tls.with_context(|| {
        let path = config.path();
        format!(
            "{} has no [tls] table; add one with dir = \"certs\", or give --dir",
            path.display()
        )
    })?;
    Ok(tls.dir)
}

fn issue(folder: &Path, holder: Holder, lifetime: Duration) -> anyhow::Result<Holder> {
    let authority = Authority::open_or_create(folder)?;
    let clashes =
        |other: &Holder| other.name == holder.name && other.principal() != holder.principal();
    ensure!(
        !authority.holders()?.iter().any(clashes),
        "{} already has a certificate of another kind; choose another name",
        holder.name
    );
    authority.issue(&holder, lifetime)?;
    Ok(holder)
}

fn renew(folder: &Path, lifetime: Duration) -> anyhow::Result<Vec<Holder>> {
    let authority = Authority::open(folder)?;
    let holders = authority.holders()?;
    holders.iter().try_for_each(|holder| authority.issue(holder, lifetime).map(drop))?;
    Ok(holders)
}
