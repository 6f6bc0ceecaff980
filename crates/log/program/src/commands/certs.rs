use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use gridlog_cluster::certificates::{self, DEFAULT_DAYS};
use gridlog_cluster::{Config, Tls};
use gridlog_log_client::{Cluster, admin};
use gridlog_node::exposition::tenant_label;
use gridlog_protocol::Membership;
use gridlog_transport::tls::{self, Authority, Grant, Holder, Kind, TlsError, TlsFiles};

use crate::common::{ConfigPath, block_on, eprintln, say};
use crate::removed_keys::revoke_node;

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
    /// How long a certificate is good for
    #[arg(long, global = true, value_name = "N", default_value_t = DEFAULT_DAYS, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
    /// Overwrite the key of a holder that has one. The old certificate stays good until it expires or its name is revoked, unless it has a volume that the new one lacks, also if its file is no longer here. With `revoke`: take a name that has no file here
    #[arg(long, global = true)]
    force: bool,
}

#[derive(clap::Subcommand)]
enum Order {
    /// For a node, such as one that is about to be added
    Node { name: String },
    /// For an operator, who may inspect and change the cluster and use every volume
    Admin { name: String },
    /// For a gateway, which acts for its callers and so may use every volume and session
    Gateway {
        #[arg(default_value = gridlog_cluster::certificates::GATEWAY)]
        name: String,
    },
    /// For `gridlog backup` and `gridlog archive run`, and nothing else. Its holder can copy every volume, and change none
    Backup { name: String },
    /// For a client, which may use only the volumes granted to it
    Client {
        name: String,
        /// A volume to grant; or several, by repeating this. Write one with odd characters as /NAME/
        #[arg(long = "volume", value_name = "NAME", required_unless_present = "all_volumes", value_parser = volume)]
        volumes: Vec<String>,
        /// Grant every volume, and `/`
        #[arg(long, conflicts_with = "volumes")]
        all_volumes: bool,
        /// Let it only read and watch. This needs a name that has never had a key that can write
        #[arg(long)]
        read_only: bool,
    },
    /// Replace every certificate in the folder with a new one that says the same
    Renew,
    /// Withdraw every certificate of a name, for good
    ///
    /// Adds a line to ca.pem. Copy that file to every node, gateway and client, also to those that
    /// are down. Each node and gateway closes the name's connections within two seconds of getting it.
    Revoke { name: String },
    /// Show the label that metrics give to each holder of a certificate in the folder, and its name
    List,
}

fn volume(text: &str) -> Result<String, String> {
    gridlog_cluster::volumes::parse_name(text).map(String::from)
}

pub fn run(args: Args, config: &ConfigPath) -> anyhow::Result<()> {
    let folder = args.dir.map_or_else(|| configured_folder(config), Ok)?;
    let lifetime = certificates::days(args.days);
    let one =
        |name, kind| issue(&folder, Holder { name, kind }, lifetime, args.force).map(|it| vec![it]);
    let made = match args.order {
        None => {
            let membership = members_to_certify(config.load()?, &folder)?;
            let names = membership.nodes.values().map(|member| &member.name);
            let made = certificates::issue_missing(&folder, names, lifetime)?;
            // A removal revokes the name, also if it came before TLS.
            for name in membership.removed_names() {
                if let Err(error) = revoke_node(&folder, &name, Tls::ADMIN) {
                    eprintln!("warning: the removed node {name} is not revoked: {error:#}");
                }
            }
            made
        }
        Some(Order::Node { name }) => one(name, Kind::Node)?,
        Some(Order::Admin { name }) => one(name, Kind::Admin)?,
        Some(Order::Gateway { name }) => one(name, Kind::Gateway)?,
        Some(Order::Backup { name }) => one(name, Kind::Backup)?,
        Some(Order::Client { name, volumes, all_volumes, read_only }) => {
            let grant =
                if all_volumes { Grant::All } else { Grant::Only(volumes.into_iter().collect()) };
            one(name, if read_only { Kind::Reader(grant) } else { Kind::Client(grant) })?
        }
        Some(Order::Renew) => renew(&folder, lifetime)?,
        Some(Order::List) => return list(&folder),
        Some(Order::Revoke { name }) => return revoke(&folder, &name, args.force),
    };
    for holder in &made {
        say!("{}", TlsFiles::in_folder(&folder, &holder.name).identity.display())?;
    }
    let days = if made.is_empty() { args.days } else { days_granted(&folder, args.days)? };
    eprintln!("certificates made: {}, good for {days} days", made.len());
    Ok(())
}

/// A cluster that is being given TLS still runs without it, and may have gained and lost members.
fn members_to_certify(config: Config, folder: &Path) -> anyhow::Result<Arc<Membership>> {
    let first = config.membership();
    // Once there are certificates, an answer without one proves nothing.
    if TlsFiles::in_folder(folder, Tls::ADMIN).identity.exists() {
        return Ok(first);
    }
    let cluster = Cluster::with_tls(&config, None);
    let present = block_on(async { Ok(admin::membership(&cluster).await) })?;
    Ok(present.unwrap_or_else(|_| {
        eprintln!(
            "No node answers, so these are for the first members. Make one for any later member with \
             `gridlog certs node NAME`."
        );
        first
    }))
}

/// How many of the `wanted` days the authority in `folder` gives a certificate. Warns if it is fewer.
pub fn days_granted(folder: &Path, wanted: u32) -> anyhow::Result<u32> {
    let lifetime = Authority::open(folder)?.lifetime(certificates::days(wanted), SystemTime::now());
    let days = lifetime.div_duration_f64(certificates::days(1)) as u32;
    if days < wanted {
        eprintln!(
            "warning: the new certificates are good for only {days} days, since none outlasts the \
             authority in {}",
            folder.join("ca.pem").display()
        );
    }
    Ok(days)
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

fn issue(folder: &Path, holder: Holder, lifetime: Duration, force: bool) -> anyhow::Result<Holder> {
    let authority = Authority::open_or_create(folder)?;
    ensure!(!tls::revoked_in(folder)?.contains(&holder.name), TlsError::Revoked(holder.name));
    let clashes =
        |other: &Holder| other.name == holder.name && other.principal() != holder.principal();
    let titles = certificates::titles_issued_to(folder, &holder.name);
    let is_other_kind = |title: &String| title != certificates::title(&holder.kind);
    ensure!(
        !authority.holders()?.iter().any(clashes) && !titles.iter().any(is_other_kind),
        "{} already has a certificate of another kind; choose another name",
        holder.name
    );
    let files = TlsFiles::in_folder(folder, &holder.name);
    // No holder may take the authority's name, which `issue` explains.
    ensure!(
        force || !files.identity.exists() || files.identity == files.authorities,
        "{} holds a key already; choose another name, or overwrite it with --force",
        files.identity.display()
    );
    authority.check(&holder)?;
    let former = tls::holder_in(&files.identity);
    let is_known = former.is_some() || !titles.is_empty();
    ensure!(
        is_known || !force || !matches!(holder.kind, Kind::Reader(_)),
        "this folder does not show that the former key of {0} is read-only, and one that can write \
         would stay good. Give the holder a new name and revoke {0}, or leave out --force if {0} is new",
        holder.name
    );
    if tls::record_grant(folder, &holder, force || is_known)? {
        let steps = match (former.as_ref().and_then(|it| it.kind.grant()), holder.kind.grant()) {
            (Some(old), Some(new)) if !old.covers(new) => {
                "Copy ca.pem to every node and gateway, and then give the holder its new file"
            }
            (Some(_), _) => {
                "Give the holder its new file, and then copy ca.pem to every node and gateway"
            }
            (None, _) => "Give the holder its new file, and copy ca.pem to every node and gateway",
        };
        let (file, name) = (files.authorities.display(), &holder.name);
        eprintln!("{file} now ends every certificate of {name} that has another volume. {steps}");
    }
    certificates::issue(&authority, std::slice::from_ref(&holder), lifetime)?;
    Ok(holder)
}

fn renew(folder: &Path, lifetime: Duration) -> anyhow::Result<Vec<Holder>> {
    let authority = Authority::open(folder)?;
    let holders = authority.holders()?;
    holders.iter().try_for_each(|holder| authority.check(holder))?;
    if let Some(stray) = authority.strays()?.first() {
        anyhow::bail!(
            "{} cannot be read as a certificate of that name from an authority in ca.pem, so it \
             would be left to expire. Make it again with --force, or move it out of the folder. \
             Nothing has been renewed",
            stray.display()
        );
    }
    certificates::issue(&authority, &holders, lifetime)?;
    Ok(holders)
}

/// The holder of each certificate in the folder, whatever its file is called.
fn holders_in(folder: &Path) -> anyhow::Result<Vec<Holder>> {
    let entries = folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?;
    let mut holders = Vec::from_iter(entries.flatten().filter_map(|it| tls::holder_in(&it.path())));
    holders.sort_by(|one, other| one.name.cmp(&other.name));
    holders.dedup_by_key(|holder| holder.principal());
    Ok(holders)
}

fn list(folder: &Path) -> anyhow::Result<()> {
    for holder in holders_in(folder)? {
        say!("{} {}", tenant_label(holder.principal()), holder.name.escape_debug())?;
    }
    Ok(())
}

fn revoke(folder: &Path, name: &str, force: bool) -> anyhow::Result<()> {
    let TlsFiles { authorities, identity } = TlsFiles::in_folder(folder, name);
    ensure!(identity != authorities, TlsError::BadName(name.into()));
    // A mistyped name would leave the stolen key working, and the operator sure that it does not.
    let files = [identity, folder.join(name), name.into(), format!("{name}.pem").into()];
    let names_a_file = name.contains('/') || name.ends_with(".pem");
    match files.iter().find_map(|it| tls::holder_in(it)).filter(|_| !force || names_a_file) {
        Some(holder) => ensure!(
            holder.name == name,
            "that file holds the certificate of {0}, and keys are revoked by name; give `{0}` in \
             place of `{name}`",
            holder.name
        ),
        None => ensure!(
            force
                || tls::revoked_in(folder)?.contains(name)
                || holders_in(folder)?.iter().any(|it| it.name == name),
            "no certificate in {} is named {name}; check the name, or revoke it all the same with --force",
            folder.display()
        ),
    }
    let others = tls::revoked_along_with(name).join(" and ");
    ensure!(
        force || others.is_empty(),
        "that would revoke {others} too; give --force to accept that"
    );
    let is_new = tls::revoke(folder, name)?;
    say!("{}", authorities.display())?;
    eprintln!("{name} {}", if is_new { "is revoked" } else { "was revoked already" });
    eprintln!("copy this file to every node, gateway and client, also to those that are down");
    if is_new {
        certificates::record(folder, format!("revoke {name}"))?;
    }
    Ok(())
}
