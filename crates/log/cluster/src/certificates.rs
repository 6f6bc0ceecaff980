//! The certificates that a cluster cannot start without.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use gridlog_transport::tls::{Authority, Grant, Holder, Kind, TlsError, TlsFiles, revoked_in};

use crate::edit::first_free;
use crate::{Config, Tls, audit_file};

pub const DEFAULT_DAYS: u32 = 365;
/// The certificate that a gateway shows unless it is given another.
pub const GATEWAY: &str = "gateway";

pub fn days(count: u32) -> Duration {
    Duration::from_hours(24) * count
}

/// Gives a certificate to the administrator and to each of `nodes`, unless `folder` has one of that
/// name or the name has been revoked. Returns those that it made.
pub fn issue_missing(
    folder: &Path,
    nodes: impl IntoIterator<Item: Into<String>>,
    lifetime: Duration,
) -> Result<Vec<Holder>, TlsError> {
    let nodes = nodes.into_iter().map(|name| Holder { name: name.into(), kind: Kind::Node });
    // A folder that has no `ca.pem` yet has revoked nobody.
    let revoked = revoked_in(folder).unwrap_or_default();
    let missing: Vec<_> = nodes
        .chain([Holder { name: Tls::ADMIN.into(), kind: Kind::Admin }])
        .filter(|holder| !TlsFiles::in_folder(folder, &holder.name).identity.exists())
        .filter(|holder| !revoked.contains(&holder.name))
        .collect();
    // The authority's key may be kept elsewhere, and is needed only if there is work for it.
    if !missing.is_empty() {
        issue(&Authority::open_or_create(folder)?, &missing, lifetime)?;
    }
    Ok(missing)
}

/// Renames the members of a new cluster, and its administrator, if the authority in `folder` has revoked
/// their names. That of a restored cluster's original has, for each node that it removed.
pub fn avoid_revoked_names(config: &mut Config, folder: &Path) -> Result<(), TlsError> {
    if !Authority::is_in(folder) {
        return Ok(());
    }
    let revoked = revoked_in(folder)?;
    let first = Arc::make_mut(&mut config.first);
    let mut taken = BTreeSet::from_iter(first.nodes.values().map(|it| it.name.clone()));
    for member in first.nodes.values_mut().filter(|it| revoked.contains(&it.name)) {
        member.name = first_free(&member.name, |it| revoked.contains(it) || taken.contains(it));
        taken.insert(member.name.clone());
    }
    if let Some(tls) = config.tls.as_mut().filter(|it| revoked.contains(it.client())) {
        tls.client = Some(first_free(Tls::ADMIN, |it| revoked.contains(it)));
    }
    Ok(())
}

/// Makes the certificates of a new cluster. It also records the names that its authority revoked before
/// then, since nothing else in the folder shows that they are not mistyped.
pub fn issue_first(
    tls: &Tls,
    nodes: impl IntoIterator<Item: Into<String>>,
) -> Result<(), TlsError> {
    let (folder, lifetime) = (&tls.dir, days(DEFAULT_DAYS));
    issue_missing(folder, nodes, lifetime)?;
    if !TlsFiles::in_folder(folder, tls.client()).identity.exists() {
        let admin = Holder { name: tls.client().into(), kind: Kind::Admin };
        issue(&Authority::open(folder)?, &[admin], lifetime)?;
    }
    let revoked = revoked_in(folder)?;
    revoked.iter().try_for_each(|name| record(folder, format!("inherit {name} as revoked")))
}

/// Writes a new key and certificate for each holder, and records that in the authority's folder.
pub fn issue(
    authority: &Authority,
    holders: &[Holder],
    lifetime: Duration,
) -> Result<(), TlsError> {
    authority.issue_all(holders, lifetime)?;
    let granted = authority.lifetime(lifetime, SystemTime::now()).div_duration_f64(days(1)) as u32;
    holders.iter().try_for_each(|Holder { name, kind }| {
        let kind = match kind.grant() {
            Some(Grant::All) => format!("{} of all volumes", title(kind)),
            Some(Grant::Only(volumes)) => format!("{} of {volumes:?}", title(kind)),
            None => title(kind).into(),
        };
        record(authority.folder(), format!("issue {name} for {granted} days, as {kind}"))
    })
}

/// What the audit record calls a holder of this kind.
pub fn title(kind: &Kind) -> &'static str {
    match kind {
        Kind::Node => "a node",
        Kind::Admin => "an administrator",
        Kind::Gateway => "a gateway",
        Kind::Client(_) => "a client",
        Kind::Reader(_) => "a read-only client",
        Kind::Backup => "a backup key",
    }
}

/// The [title] of each certificate that the audit record in `folder` shows for this name. Only its holder
/// needs a certificate, so the folder may have no other trace of it.
pub fn titles_issued_to(folder: &Path, name: &str) -> Vec<String> {
    let (records, start) =
        (audit_file::read_all(folder).unwrap_or_default(), format!("issue {name} "));
    let kinds = records.iter().filter_map(|it| it.detail.strip_prefix(&start)?.split_once(", as "));
    kinds.filter_map(|(_, kind)| kind.split(" of ").next()).map(String::from).collect()
}

/// Adds to the audit record in a folder of certificates.
pub fn record(folder: &Path, detail: String) -> Result<(), TlsError> {
    audit_file::append_local(folder, "certs", detail)
        .map_err(|error| TlsError::Write(folder.join(audit_file::NAME), error))
}

/// Fails if `folder` has an authority that could not give a cluster its certificates. It writes nothing.
pub fn check_authority(folder: &Path) -> Result<(), TlsError> {
    if !Authority::is_in(folder) {
        return Ok(());
    }
    // A node's certificate asks the most of an authority, since it is both a client's and a server's.
    Authority::open(folder)?.check(&Holder { name: "trial".into(), kind: Kind::Node })
}
